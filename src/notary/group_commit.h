// A notary's entries in memory, the changes that its disk still lacks, and the answers that wait for those.
// No I/O. One thread uses it, and has one batch on its way to the disk at a time.
#pragma once

#include <functional>

#include "base/error.h"
#include "notary/holdings.h"

namespace ccr::notary {

inline constexpr Duration kLazySyncDelay = 80ms;  // leaves the sync itself a fifth of W3's 100 ms

class GroupCommit {
 public:
  // Called once: at once, or from on_saved(). A request with an empty one causes no sync of its own.
  using Answer = std::function<void(Result<protocol::Signature>)>;

  explicit GroupCommit(Entries entries);  // they count as unsynced until the first batch is saved

  const Entries& entries() const { return entries_; }

  void sign(const protocol::SignRequest& request, Answer answer, Time now);
  void take_note(const protocol::NoteRequest& request, Answer answer, Time now);
  void promise(const protocol::PromiseRequest& request, Answer answer, Time now);
  void mark_deleted(protocol::WorkloadId workload, Answer answer, Time now);

  Time next_batch_at() const { return is_saving_ ? Time::max() : due_; }
  Entries take_batch();                  // for Store::save; also before it is due, and then it may be empty
  void on_saved(const Result<>& saved);  // success covers every earlier batch too

 private:
  struct Waiting {
    uint64_t batch = 0;
    protocol::Signature signature;
    Answer answer;
  };

  void note_change(protocol::WorkloadId workload, bool has_new_record, Time now);
  void answer_when_synced(protocol::WorkloadId workload, protocol::Signature signature, Answer answer);

  Entries entries_;
  std::map<protocol::WorkloadId, bool> changed_;       // since the last batch; true if the record has
  std::map<protocol::WorkloadId, uint64_t> unsynced_;  // the batch for which its answers wait
  std::vector<Waiting> waiting_;
  uint64_t open_batch_ = 1;
  Time due_ = Time::min();
  bool is_saving_ = false;
};

}  // namespace ccr::notary
