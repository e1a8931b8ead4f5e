// Packets over the wires of two machines, and one direction of a TCP connection made of them. It has what
// liveness depends on: a window that waits for acknowledgements, which queue too; repeats; and a time limit.
#pragma once

#include <deque>
#include <map>

#include "tests/sim/machine.h"

namespace ccr::sim {

inline constexpr Duration kLinkTimeout = 2s;

bool has_wires_between(const Machine& from, const Machine& to);  // with a rate, either way
void send_packet(Machine& from, Machine& to, size_t payload_bytes, Action arrived, const Action& dropped);

class Tcp {
 public:
  Tcp(World& world, Machine& from, Machine& to, Action timed_out)
      : world_(world), from_(from), to_(to), timed_out_(std::move(timed_out)) {}

  void send(uint64_t bytes, Action delivered);  // in order
  void stop() { stopped_ = true; }              // what is on the wires still arrives
  uint64_t arrived_packets() const { return arrived_packets_; }
  uint64_t arrived_bytes() const { return received_; }
  uint64_t early_packets() const { return early_packets_; }  // that followed a lost one

 private:
  static constexpr uint64_t kSegmentBytes = 8 * kKiB;

  void fill_window();
  void launch(uint64_t begin, uint64_t end);
  void on_drop(uint64_t begin, uint64_t end);
  void on_segment(uint64_t begin, uint64_t end);
  void on_acknowledgement(uint64_t received);
  void watch();

  World& world_;
  Machine& from_;
  Machine& to_;
  Action timed_out_;
  bool stopped_ = false;

  // Offsets in the stream.
  uint64_t written_ = 0;
  uint64_t launched_ = 0;
  uint64_t received_ = 0;
  uint64_t acknowledged_ = 0;
  uint64_t halved_through_ = 0;
  std::deque<std::pair<uint64_t, Action>> messages_;  // by their ends
  std::map<uint64_t, uint64_t> early_;

  uint64_t window_bytes_ = 4 * kSegmentBytes;
  Time progressed_{};
  bool watching_ = false;
  uint64_t arrived_packets_ = 0;
  uint64_t early_packets_ = 0;
};

}  // namespace ccr::sim
