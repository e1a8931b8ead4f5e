// A gateway's counters. A workload's thread writes its own, and any thread may read.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "base/time.h"

namespace ccr::gateway {

// A number with one writer, so that adding takes no locked instruction.
class Counter {
 public:
  void add(uint64_t amount = 1) { set(get() + amount); }
  void set(uint64_t value) { value_.store(value, std::memory_order_relaxed); }
  uint64_t get() const { return value_.load(std::memory_order_relaxed); }

 private:
  std::atomic<uint64_t> value_ = 0;
};

struct WorkloadCounters {
  std::string workload;

  // Present values.
  Counter listening;  // 0 or 1
  Counter dials;      // 0 until it first listens or inherits clients, and then 1
  Counter connected;  // to the primary: 0 or 1
  Counter term;
  Counter connections;
  Counter unreleased_bytes;  // input that is kept in case of a failover
  Counter unsent_bytes;      // output that waits for clients to read
  Counter reply_p99_us;
  std::atomic<Time> waiting_since =
      Time::max();  // of the oldest input, so that it ages while the thread hangs
  std::atomic<Time> connected_at = Clock::now();  // when it last was, so that this ages too

  // Totals.
  Counter accepted;
  Counter refused;  // for want of descriptors or a PROXY header
  Counter input_bytes;
  Counter output_bytes;
  Counter slow_disconnects;
  Counter resets;       // times that all clients were dropped
  Counter loop_stalls;  // turns of the loop that took over 10 ms

  // For longer than a failover takes, or a stream rests.
  bool misses_primary(Time now) const { return now - connected_at.load() > 3s; }
};

class Metrics {
 public:
  using Workloads = std::vector<std::shared_ptr<const WorkloadCounters>>;

  Workloads workloads() const {
    const std::lock_guard lock(mutex_);
    return workloads_;
  }
  void set_workloads(Workloads workloads) {
    const std::lock_guard lock(mutex_);
    workloads_ = std::move(workloads);
  }

  std::string cut_off() const {  // why a load balancer should choose another gateway, or empty
    const std::lock_guard lock(mutex_);
    return cut_off_;
  }
  void set_cut_off(std::string reason) {
    const std::lock_guard lock(mutex_);
    cut_off_ = std::move(reason);
  }

  Counter registered;                         // in etcd: 0 or 1
  Counter draining;                           // 0 or 1
  std::atomic<Time> last_turn = Time::min();  // of the loop that opens and closes ports

 private:
  mutable std::mutex mutex_;
  Workloads workloads_;
  std::string cut_off_;
};

}  // namespace ccr::gateway
