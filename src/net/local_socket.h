// JSON messages and descriptors between two processes of one user, over an abstract Unix socket. Calls block
// until their deadline.
#pragma once

#include <span>
#include <vector>
#include "base/json.h"

#include "base/error.h"
#include "base/fd.h"
#include "base/time.h"

namespace ccr::net {

Result<Fd> listen_locally(const std::string& name);  // for an Acceptor

class LocalSocket {
 public:
  explicit LocalSocket(Fd socket) : socket_(std::move(socket)) {}
  static Result<LocalSocket> connect(const std::string& name);

  Result<> check_same_user() const;
  Result<> send(const nlohmann::json& message, Time deadline, std::span<const int> descriptors = {});
  // An object. Its descriptors are appended to `descriptors`.
  Result<nlohmann::json> receive(Time deadline, std::vector<Fd>* descriptors = nullptr);

 private:
  Result<> send_packet(std::string_view text, std::span<const int> descriptors, Time deadline);
  Result<> await(short events, Time deadline) const;

  Fd socket_;
};

// Tells systemd, if that runs this process, by the protocol of sd_notify(3).
Result<> notify_service_manager(std::string_view assignment);

}  // namespace ccr::net
