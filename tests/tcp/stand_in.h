// Stands in for a guest and its replication, above a Service. The simulator and the tests on the real kernel
// share it. What the guest does depends on the port.
#pragma once

#include <deque>

#include "protocol/tcp/service.h"

namespace ccr::protocol::tcp {

enum GuestPort : uint16_t {
  kEchoPort = 9000,  // and it closes after the peer. So do dials
  kShortPort,        // it closes after it has echoed kShortBytes
  kResetPort,        // it resets then
  kSinkPort,         // it echoes only the first kShortBytes, shuts down, and takes the rest
  kSleepyPort,       // it echoes, but consumes nothing while it is asleep
  kClosedPort,
};
inline constexpr uint64_t kShortBytes = 3000;

// The byte of a test's stream.
inline uint8_t byte_at(uint64_t stream, uint64_t offset) {
  return ((stream * 0x1234567 + offset) * 0x9e3779b97f4a7c15 ^ offset << 48) >> 56;
}

struct TestEntry {
  Bytes encode() const;
  static TestEntry decode(ByteView bytes);

  Changes changes;
  Bytes output;  // events
};

struct TestCheckpoint {
  void apply(const TestEntry& entry);

  Table table;
  ByteRun output;  // since the last mark
};

class StandIn final : public Listener {
 public:
  void inherit(Service& service, const TestCheckpoint& checkpoint);
  void dial(const Ip& ip, uint16_t port);
  void set_asleep(bool is_asleep) { is_asleep_ = is_asleep; }

  bool has_work() const;
  TestEntry close_epoch(Time now);
  void release_epoch(Time now);  // the oldest
  size_t epochs_in_flight() const { return in_flight_.size(); }

  void on_opened(Connection& /*connection*/) override {}
  void on_ready(Connection& connection) override;

 private:
  bool may_consume(const Connection& connection) const;
  void run_guest(Connection& connection, Bytes& input);
  void deliver(ByteView events);

  Service* service_ = nullptr;
  std::map<ConnectionId, Bytes> ready_;  // with what was read, and is not yet consumed
  Bytes output_;
  std::deque<Bytes> in_flight_;
  uint64_t released_ = 0;  // epochs
  uint64_t position_ = 0;  // of the output
  bool is_asleep_ = false;
};

}  // namespace ccr::protocol::tcp
