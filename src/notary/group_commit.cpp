#include "notary/group_commit.h"

#include <utility>

namespace ccr::notary {
namespace {

using protocol::NotaryEntry;
using protocol::Signature;
using protocol::WorkloadId;

constexpr size_t kMaxWaiting = 16'384;

}  // namespace

GroupCommit::GroupCommit(Entries entries) : entries_(std::move(entries)) {
  for (const auto& [workload, entry] : entries_) unsynced_[workload] = open_batch_;
}

// No answer waits for the news of a seal: whoever misses it collects the signatures again.
void GroupCommit::sign(const protocol::SignRequest& request, Answer answer, Time now) {
  const WorkloadId workload = request.record.spec.id;
  NotaryEntry& entry = entries_[workload];
  const NotaryEntry before = entry;
  Signature signature = entry.sign(request);
  const bool has_new_record = entry.record != before.record;
  if (entry != before) note_change(workload, has_new_record, now);
  if (has_new_record) unsynced_[workload] = open_batch_;
  answer_when_synced(workload, std::move(signature), std::move(answer));
}

void GroupCommit::take_note(const protocol::NoteRequest& request, Answer answer, Time now) {
  NotaryEntry& entry = entries_[request.workload];
  const std::pair before(entry.note_generation, entry.note);
  Signature signature = entry.take_note(request);
  if (std::pair(entry.note_generation, entry.note) != before) {
    note_change(request.workload, false, now);
    unsynced_[request.workload] = open_batch_;
  }
  answer_when_synced(request.workload, std::move(signature), std::move(answer));
}

void GroupCommit::promise(const protocol::PromiseRequest& request, Answer answer, Time now) {
  Signature signature = entries_[request.workload].promise(request);
  note_change(request.workload, false, now);
  unsynced_[request.workload] = open_batch_;
  answer_when_synced(request.workload, std::move(signature), std::move(answer));
}

void GroupCommit::mark_deleted(WorkloadId workload, Answer answer, Time now) {
  if (NotaryEntry& entry = entries_[workload]; !entry.is_deleted) {
    entry = {.is_deleted = true};
    note_change(workload, false, now);
    unsynced_[workload] = open_batch_;
  }
  answer_when_synced(workload, {Signature::Verdict::kDeleted}, std::move(answer));
}

void GroupCommit::note_change(WorkloadId workload, bool has_new_record, Time now) {
  changed_[workload] |= has_new_record;
  due_ = std::min(due_, now + kLazySyncDelay);
}

void GroupCommit::answer_when_synced(WorkloadId workload, Signature signature, Answer answer) {
  if (!answer) return;
  const auto unsynced = unsynced_.find(workload);
  if (unsynced == unsynced_.end()) return answer(std::move(signature));
  if (waiting_.size() >= kMaxWaiting) return answer(fail("too many requests wait for its disk"));
  const bool is_on_its_way = is_saving_ && unsynced->second < open_batch_;
  if (!is_on_its_way) due_ = Time::min();
  waiting_.push_back({unsynced->second, std::move(signature), std::move(answer)});
}

Entries GroupCommit::take_batch() {
  CCR_CHECK(!is_saving_);
  Entries batch;
  for (const auto& [workload, has_new_record] : std::exchange(changed_, {})) {
    NotaryEntry& entry = entries_.at(workload);
    std::optional<protocol::Record> left_out;
    if (!has_new_record) left_out.swap(entry.record);
    batch[workload] = entry;
    if (!has_new_record) left_out.swap(entry.record);
  }
  ++open_batch_;
  due_ = Time::max();
  is_saving_ = true;
  return batch;
}

void GroupCommit::on_saved(const Result<>& saved) {
  is_saving_ = false;
  if (saved) std::erase_if(unsynced_, [&](const auto& one) { return one.second < open_batch_; });
  for (Waiting& one : std::exchange(waiting_, {})) {
    if (one.batch == open_batch_) {
      waiting_.push_back(std::move(one));
    } else {
      one.answer(saved.map([&] { return std::move(one.signature); }));
    }
  }
}

}  // namespace ccr::notary
