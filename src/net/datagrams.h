// Small messages that must not wait for a TCP connection to recover: one UDP packet each, signed with the
// cluster's secret. They are not encrypted, and may be lost, repeated or overtaken. Any thread may call.
//
// A packet is "CCRD", the first 16 bytes of HMAC-SHA256(key, message), and the message. The key is
// HMAC-SHA256(secret, "ccr datagram key"). Any other packet is ignored.
#pragma once

#include <functional>
#include <stop_token>

#include "base/fd.h"
#include "base/time.h"
#include "net/address.h"
#include "net/security.h"

namespace ccr::net {

class Datagrams {
 public:
  static constexpr size_t kMaxSize = 256;

  static Result<Datagrams> open(const Address& address, const Security& security);  // port 0 takes a free one

  Address address() const;
  void send(const Address& to, ByteView message) const;  // never blocks
  // Passes on each message that is rightly signed, with the time at which the kernel had it, until the stop.
  // Nothing is received afterwards.
  void receive(const std::function<void(ByteView, Time)>& on_message, const std::stop_token& stop) const;

 private:
  Datagrams(Fd socket, Security security);

  std::shared_ptr<const Fd> socket_;
  Security security_;
};

}  // namespace ccr::net
