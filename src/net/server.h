// Accepts links on a thread of its own, and hands over those whose dialer knows the secret.
//
// Handshakes never block, have a deadline and are limited in number, so a slow or foreign peer delays
// no other.
#pragma once

#include <functional>
#include <memory>
#include "base/json.h"

#include "net/address.h"
#include "net/frame.h"
#include "net/security.h"

namespace ccr::net {

class Connection;

// A dialer that waits for the answer to its hello. Move it to any thread, and there refuse it or give it
// to Link::accept or BlockingLink::accept. Dropping it just closes the connection.
class Incoming {
 public:
  Incoming(std::unique_ptr<Connection> connection, Version version);
  Incoming(Incoming&&) noexcept;
  Incoming& operator=(Incoming&&) noexcept;
  ~Incoming();

  void refuse(std::string_view reason);  // never blocks

 private:
  friend class Link;
  friend class BlockingLink;
  std::unique_ptr<Connection> accept();

  std::unique_ptr<Connection> connection_;
  Version version_;
};

class Server {
 public:
  // Runs on the server's thread, and must not block. A nlohmann::json exception from it, such as for a
  // missing field, closes that connection only.
  using OnHello = std::function<void(const nlohmann::json& hello, Incoming incoming)>;

  // Port 0 takes a free port. A dialer with the read-only secret goes to `on_reader`, or is refused.
  static Result<std::unique_ptr<Server>> start(const Address& address, const Security& security,
                                               OnHello on_hello, OnHello on_reader = {});
  virtual ~Server() = default;  // on return, on_hello has run for the last time

  virtual const Address& address() const = 0;  // with the real port
};

}  // namespace ccr::net
