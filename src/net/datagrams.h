// Small messages that must not wait for a TCP connection to recover: one UDP packet each, signed with the
// cluster's secret. They are not encrypted, and may be lost, repeated or overtaken. Any thread may call.
#pragma once

#include <functional>
#include <stop_token>

#include "base/fd.h"
#include "net/address.h"
#include "net/security.h"

namespace ccr::net {

class Datagrams {
 public:
  static constexpr size_t kMaxSize = 256;

  static Result<Datagrams> open(const Address& address, const Security& security);  // port 0 takes a free one

  Address address() const;
  void send(const Address& to, ByteView message) const;  // never blocks
  // Passes on each message that is rightly signed, until the stop. Nothing is received afterwards.
  void receive(const std::function<void(ByteView)>& on_message, const std::stop_token& stop) const;

 private:
  Datagrams(Fd socket, Security security);

  std::shared_ptr<const Fd> socket_;
  Security security_;
};

}  // namespace ccr::net
