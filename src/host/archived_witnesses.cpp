#include "host/archived_witnesses.h"

#include "control/client.h"

namespace ccr::host {
namespace {

constexpr uint64_t kRoomPerByte = 3;  // so that its successor can grow and merge

}  // namespace

void ArchivedWitnesses::note(protocol::CopyId witness, uint64_t conversion, uint64_t disk_bytes) {
  const std::scoped_lock lock(mutex_);
  witnesses_[witness] = {conversion, disk_bytes};
}

bool ArchivedWitnesses::contains(protocol::CopyId witness) {
  const std::scoped_lock lock(mutex_);
  return witnesses_.contains(witness);
}

bool ArchivedWitnesses::is_awaited(protocol::CopyId witness, const protocol::Record& record) {
  std::unique_lock lock(mutex_);
  const auto found = witnesses_.find(witness);
  if (found == witnesses_.end() || found->second.conversion == record.spec.conversion) return false;
  const uint64_t disk_bytes = found->second.disk_bytes;
  lock.unlock();
  if (record.archives.empty() || !services_.disk_has(kRoomPerByte * disk_bytes + kGiB)) return false;
  const Result<control::HostReport> report =
      control::Client(services_.security, record.primary.address, services_.workers.stop_token())
          .report(record.spec.id);
  return report && std::ranges::any_of(report->copies, [](const control::CopyReport& copy) {
           return copy.primary &&
                  !std::ranges::all_of(copy.primary->archives, &control::ArchiveReport::has_last_upgrade);
         });
}

}  // namespace ccr::host
