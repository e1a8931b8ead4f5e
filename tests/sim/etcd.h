// One workload's keys in etcd. A request that times out may still apply, much later or never.
#pragma once

#include "tests/sim/endpoint.h"

namespace ccr::sim {

inline constexpr Duration kTimeToKnow = 50ms;  // nobody can know of a fault sooner

class Etcd {
 public:
  using Reply = std::function<void(const Result<Lookup>&)>;

  Etcd(World& world, std::function<void(const Record&)> on_change)
      : machine(world, "etcd"), world_(world), on_change_(std::move(on_change)) {}

  void put(const Record& record);
  void lose_everything();
  void restore(const Lookup& backup);
  Lookup snapshot() const;  // a backup whose restore is seen, unlike one of data folders
  void lookup(Process& client, Reply reply);
  void swap(Process& client, const Record& record, int64_t expected_revision, Reply reply);
  void put_back(Process& client, const Record& record, int64_t expected_revision, Reply reply);
  void raise_floor(Process& client, uint64_t generation, uint64_t progress);
  const Lookup& state() const { return state_; }  // once lost, it still shows the last record to the observer
  bool is_behind() const { return forgotten_ != 0; }
  bool has_forgotten(const Record& record) const { return std::ranges::count(undone_, record) > 0; }
  bool is_lost() const { return state_.state == Lookup::State::kMissing; }

  Machine machine;
  int unheard_swaps = 0;         // that applied, and whose makers went deaf too late to know of it
  Duration slowness{};           // of every answer
  int troubles = 0;              // while not 0, half of all requests time out
  bool has_rival_claim = false;  // to the address that a succession needs
  int refused_swaps = 0;         // for that
  Duration swap_delay{};         // added to the way back of a swap's answer

 private:
  void request(Process& client, const Action& effect, Reply reply);

  World& world_;
  std::function<void(const Record&)> on_change_;
  std::map<const Process*, Time> last_answered_;
  Lookup state_;
  std::vector<Record> undone_;    // what it held at each loss or restore
  std::vector<Record> upgraded_;  // any of these may be put back over a legacy record
  uint64_t forgotten_ = 0;        // the last version before a restore, until a later one is written
};

}  // namespace ccr::sim
