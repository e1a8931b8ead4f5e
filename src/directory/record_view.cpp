#include "directory/record_view.h"

#include "base/hash.h"
#include "directory/etcd.h"
#include "directory/keys.h"

namespace ccr::directory {

using protocol::WorkloadId;

void RecordView::put(const KeyValue& entry) {
  const uint64_t digest = checksum(as_bytes(entry.value));
  if (const auto known = stored_.find(entry.key); known != stored_.end() && known->second.digest == digest) {
    known->second.revision = entry.revision;
    return;
  }
  erase(entry.key);
  Result<protocol::Record> record = decode_record(entry);
  const WorkloadId id = record ? record->spec.id : 0;
  stored_[entry.key] = {id, digest, entry.revision};
  if (!record) return spdlog::warn("{}", record.error().message);
  vanished_.erase(id);
  changed_[entry.key] = std::move(*record);
}

void RecordView::put_unread(const KeyValue& entry) {
  erase(entry.key);
  stored_[entry.key] = {.revision = entry.revision};
}

void RecordView::erase(const std::string& key) {
  changed_.erase(key);
  if (const auto gone = stored_.extract(key); gone && gone.mapped().id != 0)
    vanished_[gone.mapped().id] = true;
}

void RecordView::keep_only(const Range& all) {
  std::vector<std::string> gone;
  for (const auto& [key, entry] : stored_) {
    if (!std::ranges::binary_search(all.entries, key, {}, &KeyValue::key)) gone.push_back(key);
  }
  for (const std::string& key : gone) erase(key);
}

void RecordView::ask_again_about_vanished() {
  for (auto& [id, is_due] : vanished_) is_due = true;
}

Result<WorkloadChanges> RecordView::take_changes(Etcd& etcd) {
  WorkloadChanges changes{.removed = CCR_TRY(find_deleted(etcd))};
  for (auto& [id, is_due] : vanished_) is_due = false;
  for (const WorkloadId id : changes.removed) vanished_.erase(id);
  for (auto& [key, record] : std::exchange(changed_, {})) changes.changed.push_back(std::move(record));
  return changes;
}

bool RecordView::has_seen(const KeyValue& entry) const {
  const auto known = stored_.find(entry.key);
  return known != stored_.end() && known->second.revision >= entry.revision;
}

Result<std::vector<WorkloadId>> RecordView::find_deleted(Etcd& etcd) const {
  constexpr size_t kIdsPerTransaction = 50;  // etcd allows 128 reads
  std::vector<WorkloadId> due;
  for (const auto& [id, is_due] : vanished_) {
    if (is_due) due.push_back(id);
  }
  std::vector<WorkloadId> deleted;
  for (size_t first = 0; first < due.size(); first += kIdsPerTransaction) {
    const std::span ids = std::span(due).subspan(first, std::min(kIdsPerTransaction, due.size() - first));
    std::vector<Json> reads;
    for (const WorkloadId id : ids)
      reads.insert(reads.end(), {txn::get(keys::tombstone(id)), txn::get(keys::set_aside(id))});
    const TxnResult result = CCR_TRY(etcd.read(std::move(reads)));
    for (size_t index = 0; index < ids.size(); ++index) {
      if (result.ranges[2 * index].first() != nullptr || result.ranges[2 * index + 1].first() != nullptr)
        deleted.push_back(ids[index]);
    }
  }
  return deleted;
}

}  // namespace ccr::directory
