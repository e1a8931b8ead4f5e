// A link for requests and bulk copies, whose calls wait. One thread at a time uses it, and no Loop.
//
// Error::code is ECONNREFUSED if nothing listens, EACCES if the hello was refused (the message is the
// peer's reason), ECONNRESET if the peer closed, ETIMEDOUT, ECANCELED, or else EPROTO. After an error the
// link is of no more use.
#pragma once

#include <initializer_list>
#include <memory>

#include "base/time.h"
#include "net/server.h"

namespace ccr::net {

class BlockingLink {
 public:
  // Returns once the hello is accepted, or after `timeout`, which also becomes the link's timeout.
  static Result<BlockingLink> dial(const Security& security, const Address& address,
                                   const nlohmann::json& hello, Duration timeout);
  static BlockingLink accept(Incoming incoming, Duration timeout = 10s);  // never blocks

  BlockingLink(BlockingLink&&) noexcept;
  BlockingLink& operator=(BlockingLink&&) noexcept;
  ~BlockingLink();

  Result<> send(std::initializer_list<ByteView> parts);  // one frame of at most kMaxFrameSize bytes
  Result<ByteView> receive();                            // lasts until the next receive of any kind

  Result<> send_json(const nlohmann::json& value);
  Result<nlohmann::json> receive_json();

  Result<> send_large(ByteView bytes);  // any size, as many frames
  Result<Bytes> receive_large(size_t max_size);

  void set_timeout(Duration timeout);  // how long a call may wait with no progress
  uint64_t sent_bytes() const;         // TLS's own included
  Version version() const;

  // Any thread: fails the call in progress, and all later ones. What canceller() returns does the same,
  // and stays safe after the link has moved or gone.
  void cancel() const;
  std::function<void()> canceller() const;

 private:
  class State;
  explicit BlockingLink(std::shared_ptr<State> state);

  std::shared_ptr<State> state_;
};

}  // namespace ccr::net
