#include "net/blocking_link.h"

#include <poll.h>

#include <atomic>
#include <future>

#include "base/peer_errors.h"
#include "base/wire.h"
#include "codec/compress.h"
#include "net/connection.h"
#include "net/large_parts.h"
#include "net/ramp.h"
#include "net/socket.h"

namespace ccr::net {
namespace {

// A host's report repeats a record for each copy, and shrinks to a tenth. No JSON text begins with this byte.
constexpr uint8_t kCompressedJson = 0;
constexpr uint8_t kLargeJson = 1;  // a frame by itself, which a transfer of the compressed text follows
constexpr size_t kMaxJsonSize = 256 * kMiB;  // a report of 500 copies with the longest arguments has 64 MiB
constexpr size_t kLeastJsonToCompress = kKiB;
constexpr Version kFirstWithCompressedJson = 5;

constexpr size_t kLargeChunk = 256 * kKiB;
constexpr Duration kRampStep = 250us;

Error error_of(const Closed& why) {
  using enum Closed::Cause;
  static const std::map<Closed::Cause, int> codes = {{kRefused, ECONNREFUSED},     {kRejected, EACCES},
                                                     {kPeerClosed, ECONNRESET},    {kTimeout, ETIMEDOUT},
                                                     {kWrongSecret, EKEYREJECTED}, {kError, EPROTO}};
  const int code = codes.at(why.cause);
  return why.cause == kRejected ? error_from_peer(why.message, code) : Error{why.message, code};
}

Result<SocketAddress> resolve_by(const Address& address, Time deadline) {
  const auto promise = std::make_shared<std::promise<Result<SocketAddress>>>();
  auto future = promise->get_future();
  resolve_in_background(address,
                        [promise](const Result<SocketAddress>& found) { promise->set_value(found); });
  if (future.wait_until(deadline) == std::future_status::ready) return future.get();
  return tl::unexpected(Error{"the name did not resolve in time", ETIMEDOUT});
}

tl::unexpected<Closed> timed_out() {
  return closed_by(Closed::Cause::kTimeout, "timed out waiting for the peer");
}

Time after(Duration timeout) { return Clock::now() + std::min<Duration>(timeout, 24h); }

}  // namespace

class BlockingLink::State {
 public:
  explicit State(std::unique_ptr<Connection> connection) : connection_(std::move(connection)) {}

  // Returns once the hello is accepted. A frame that came with the answer is kept for receive().
  Outcome<> open(const Address& address, Time deadline) {
    CCR_TRY(connection_->connect(resolve_by(address, deadline)));
    while (connection_->version() == 0) {
      CCR_TRY(read(deadline));
      early_frame_ = CCR_TRY(connection_->next_frame());
    }
    return {};
  }

  Outcome<> send(std::initializer_list<ByteView> parts) {
    connection_->queue(parts);
    for (Time deadline = after(timeout_);;) {
      const size_t room = ramp_.room(connection_->socket(), Clock::now());
      if (connection_->flush(room) > 0) deadline = after(timeout_);
      if (!connection_->wants_to_send()) break;
      CCR_TRY(ramp_.is_over() ? wait(POLLOUT, deadline) : wait_for_ramp(deadline));
    }
    if (connection_->send_failure()) return tl::unexpected(*connection_->send_failure());
    return {};
  }

  Outcome<ByteView> receive() {
    std::optional<ByteView> frame = std::exchange(early_frame_, std::nullopt);
    if (!frame) frame = CCR_TRY(connection_->next_frame());
    while (!frame) {
      CCR_TRY(read(after(timeout_)));
      frame = CCR_TRY(connection_->next_frame());
    }
    return *frame;
  }

  void set_timeout(Duration timeout) {
    timeout_ = timeout;
    give_up_unanswered(connection_->socket(), std::max(timeout, kUnansweredTimeout));
  }

  void cancel() {
    cancelled_ = true;
    ::shutdown(connection_->socket(), SHUT_RDWR);
  }

  template <typename T>
  Result<T> report(const Outcome<T>& outcome) const {
    if (cancelled_) return tl::unexpected(Error{"cancelled", ECANCELED});
    return outcome.map_error(error_of);
  }

  const Connection& connection() const { return *connection_; }

 private:
  Outcome<> read(Time deadline) {
    connection_->flush();
    if (CCR_TRY(connection_->read())) return {};
    return wait(connection_->wants_to_send() ? POLLIN | POLLOUT : POLLIN, deadline);
  }

  Outcome<> wait(int events, Time deadline) const {
    const auto left = std::chrono::ceil<std::chrono::milliseconds>(deadline - Clock::now());
    pollfd request{.fd = connection_->socket(), .events = static_cast<short>(events)};
    if (left > 0ms && ::poll(&request, 1, static_cast<int>(left.count())) != 0) return {};
    return timed_out();
  }

  // No event tells of an acknowledgement.
  Outcome<> wait_for_ramp(Time deadline) const {
    pollfd request{.fd = connection_->socket()};
    const timespec step{.tv_nsec = kRampStep / 1ns};
    if (::ppoll(&request, 1, &step, nullptr) > 0) connection_->flush();  // which finds what went wrong
    if (Clock::now() < deadline) return {};
    return timed_out();
  }

  const std::unique_ptr<Connection> connection_;
  Ramp ramp_;
  std::optional<ByteView> early_frame_;
  Duration timeout_{};
  std::atomic<bool> cancelled_ = false;
};

BlockingLink::BlockingLink(std::shared_ptr<State> state) : state_(std::move(state)) {}
BlockingLink::BlockingLink(BlockingLink&&) noexcept = default;
BlockingLink& BlockingLink::operator=(BlockingLink&&) noexcept = default;
BlockingLink::~BlockingLink() = default;

Result<BlockingLink> BlockingLink::dial(const Security& security, const Address& address,
                                        const nlohmann::json& hello, Duration timeout) {
  auto state = std::make_shared<State>(std::make_unique<Connection>(security, hello));
  if (const Outcome<> opened = state->open(address, after(timeout)); !opened) {
    return tl::unexpected(error_of(opened.error().naming(address.text())));
  }
  state->set_timeout(timeout);
  return BlockingLink(std::move(state));
}

BlockingLink BlockingLink::accept(Incoming incoming, Duration timeout) {
  std::unique_ptr<Connection> connection = incoming.accept();
  connection->flush();
  BlockingLink link(std::make_shared<State>(std::move(connection)));
  link.set_timeout(timeout);
  return link;
}

Result<> BlockingLink::send(std::initializer_list<ByteView> parts) {
  return state_->report(state_->send(parts));
}

Result<ByteView> BlockingLink::receive() { return state_->report(state_->receive()); }

Result<> BlockingLink::send_json(const nlohmann::json& value) {
  const std::string text = encode_json(value);
  if (text.size() > kMaxFrameSize) {
    Bytes compressed;
    codec::compress(as_bytes(text), compressed);
    return send({Bytes{kLargeJson}}).and_then([&] { return send_large(compressed); });
  }
  if (text.size() < kLeastJsonToCompress || version() < kFirstWithCompressedJson)
    return send({as_bytes(text)});
  Bytes frame{kCompressedJson};
  codec::compress(as_bytes(text), frame);
  return send({frame.size() < text.size() ? ByteView(frame) : as_bytes(text)});
}

Result<nlohmann::json> BlockingLink::receive_json() {
  const ByteView frame = CCR_TRY(receive());
  if (frame.empty() || frame.front() > kLargeJson) return decode_json(frame);
  Bytes text;
  if (frame.front() == kLargeJson) {
    const Bytes compressed = CCR_TRY(receive_large(kMaxJsonSize));
    return codec::decompress(compressed, kMaxJsonSize, text).and_then(decode_json);
  }
  return codec::decompress(frame.subspan(1), kMaxFrameSize, text).and_then(decode_json);
}

Result<> BlockingLink::send_large(ByteView bytes) { return net::send_large(*this, {&bytes, 1}); }

Result<> send_large(BlockingLink& link, std::span<const ByteView> parts) {
  uint64_t size = 0;
  for (const ByteView part : parts) size += part.size();
  Bytes header;
  Writer(header).fixed(size);
  CCR_TRY(link.send({header}));
  for (const ByteView part : parts) {
    for (size_t at = 0; at < part.size(); at += kLargeChunk)
      CCR_TRY(link.send({part.subspan(at, std::min(kLargeChunk, part.size() - at))}));
  }
  return {};
}

Result<Bytes> BlockingLink::receive_large(size_t max_size) {
  Reader header(CCR_TRY(receive()));
  const auto size = header.fixed<uint64_t>();
  if (!header.finished()) return fail("a transfer does not start with its size");
  if (size > max_size) return fail("a transfer has {} bytes, and the limit is {}", size, max_size);
  Bytes bytes;
  bytes.reserve(size);
  while (bytes.size() < size) {
    const ByteView chunk = CCR_TRY(receive());
    if (chunk.empty() || chunk.size() > size - bytes.size())
      return fail("a transfer does not match its size");
    append(bytes, chunk);
  }
  return bytes;
}

void BlockingLink::set_timeout(Duration timeout) { state_->set_timeout(timeout); }
uint64_t BlockingLink::sent_bytes() const { return state_->connection().sent_bytes(); }
Version BlockingLink::version() const { return state_->connection().version(); }
void BlockingLink::cancel() const { state_->cancel(); }

std::function<void()> BlockingLink::canceller() const {
  return [weak = std::weak_ptr(state_)] {
    if (const auto state = weak.lock()) state->cancel();
  };
}

}  // namespace ccr::net
