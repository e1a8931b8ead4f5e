// A gateway may be all that remembers a forced recovery, or a record without notaries, that etcd has lost.
// Only a write to etcd then stops the copies of the older record. Any thread may call.
#pragma once

#include <map>
#include <mutex>

#include "directory/directory.h"
#include "protocol/record/legacy.h"
#include "protocol/record/outdone.h"

namespace ccr::gateway {

class Objections {
 public:
  void add(const protocol::Record& known) {
    const std::lock_guard lock(mutex_);
    known_[known.spec.id] = known;
  }

  // Blocks. A stream asks again for as long as etcd is wrong.
  void raise(directory::Directory& directory) {
    std::unique_lock lock(mutex_);
    const auto due = std::exchange(known_, {});
    lock.unlock();
    for (const auto& [workload, known] : due) {
      const Result<protocol::Lookup> stored = directory.lookup(known.spec.name, workload);
      if (!stored) return;
      if (stored->state == protocol::Lookup::State::kMissing && known.has_notaries() &&
          generation_of(known) != 0)
        std::ignore =
            directory.put_back_lost(known);  // before `ccr recover` finds only the hosts that missed it
      if (stored->state != protocol::Lookup::State::kFound) continue;
      const std::optional<protocol::Record> better =
          overrules(known, stored->record) ? known : objection(known, stored->record);
      if (better) std::ignore = directory.swap(*better, stored->revision);
    }
  }

 private:
  std::mutex mutex_;
  std::map<protocol::WorkloadId, protocol::Record> known_;
};

}  // namespace ccr::gateway
