// A guest whose every reply names its whole history. It counts each connection's requests, runs a timer, and
// cuts some epochs into several chunks. Given a route, it keeps one connection dialled. Deltas are XORs, so
// one that is missed or applied twice shows.
#pragma once

#include <array>

#include "tests/sim/observer.h"

namespace ccr::sim {

struct Request {
  enum class Effect : uint64_t { kNone, kCrash, kHang };
  uint64_t number = 0;  // on its connection, from 1
  Effect effect = Effect::kNone;
};

struct Reply {
  uint64_t number = 0;  // of the request, or 0 from the timer
  Step step = 0;
};

// At an address, since TCP may cut a longer one anywhere. The number is modulo kByteNumbers.
inline constexpr uint64_t kByteNumbers = 64;
inline uint8_t byte_of(const Request& request) {
  return request.number % kByteNumbers + static_cast<uint64_t>(request.effect) * kByteNumbers;
}

template <typename T>
ByteView bytes_of(const T& value) {
  return {reinterpret_cast<const uint8_t*>(&value), sizeof value};
}

struct Image {
  struct Connection {
    ConnectionId id = 0;
    uint64_t requests = 0;
  };
  Step step = 0;
  std::array<Connection, 32> connections{};
  uint64_t seal = 0;  // the sum of the rest, at the end of each epoch
  uint64_t dials = 0;

  uint64_t sum() const;
  void apply(ByteView pages);
};

class ToyGuest {
 public:
  struct Chunk {
    Bytes pages;
    Bytes output;
    bool ends_epoch = false;
    uint64_t events_consumed = 0;
  };

  // Each chunk is padded to weigh `ballast` bytes more, and each epoch `event_bytes` for each of its events.
  ToyGuest(Random& random, Observer& observer, const Image& image, size_t ballast, size_t event_bytes,
           size_t ring_events)
      : random_(random),
        observer_(observer),
        image_(image),
        ballast_(ballast),
        event_bytes_(event_bytes),
        ring_events_(ring_events) {}

  bool push(const Event& event);
  void take_bytes() { takes_bytes_ = true; }  // a request is then one byte
  void fire_timer() { timer_due_ = true; }
  void doom() { doomed_ = true; }  // its next callback crashes, whatever it is
  bool has_work() const { return !crash_ && (timer_due_ || !inbox_.empty() || !chunks_.empty()); }
  size_t waiting_events() const { return inbox_.size(); }
  std::vector<ConnectionId> open_connections() const;
  std::optional<Chunk> run(uint64_t most_events);
  const std::optional<GuestCrash>& crash() const { return crash_; }
  bool hangs() const { return hangs_; }

 private:
  struct Queued {
    EventKind kind;
    ConnectionId connection;
    Bytes data;
  };
  void run_epoch(uint64_t most_events);
  void handle(const Queued& event);
  void handle(const Queued& event, const Request& request);
  void on_timer();
  void keep_dialled();
  void close(ConnectionId id);
  Image::Connection* find(ConnectionId id);
  void cut_into_chunks(const Image& before, uint64_t consumed_before);

  Random& random_;
  Observer& observer_;
  Image image_;
  size_t ballast_;
  size_t event_bytes_;
  size_t ring_events_;
  std::deque<Queued> inbox_;
  uint64_t consumed_ = 0;
  ConnectionId route_ = 0;
  Bytes output_;
  std::deque<Chunk> chunks_;
  bool takes_bytes_ = false;
  bool timer_due_ = false;
  bool doomed_ = false;
  bool hangs_ = false;
  std::optional<GuestCrash> crash_;
};

}  // namespace ccr::sim
