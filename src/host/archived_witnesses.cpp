#include "host/archived_witnesses.h"

#include "archive/records.h"
#include "base/hash.h"
#include "control/client.h"
#include "witness/stored_files.h"

namespace ccr::host {
namespace {

constexpr uint64_t kRoomPerByte = 3;  // so that its successor can grow and merge
constexpr uint64_t kLeastRoom = 256 * kMiB;

}  // namespace

ArchivedWitnesses::Witness& ArchivedWitnesses::add(protocol::CopyId witness, witness::Store& store) {
  Witness& known = witnesses_[witness];
  known.disk_bytes = store.disk_bytes();
  return known;
}

void ArchivedWitnesses::on_record(protocol::CopyId witness, witness::Store& store,
                                  const protocol::Record& record) {
  std::unique_lock lock(mutex_);
  if (record.archives.empty() || (!record.names(witness) && !witnesses_.contains(witness))) return;
  Witness& known = add(witness, store);
  known.replaced =
      record.names(witness) ? std::nullopt : std::optional(known.replaced.value_or(Clock::now()));
  if (known.replaced) return;
  lock.unlock();
  const Result<witness::StoredFiles> files = store.files();
  for (const protocol::ArchiveNote& archive : record.archives) {
    if (files) keep_log(witness, store, archive.url, generation_of(record), files->checkpoint().index);
  }
}

void ArchivedWitnesses::keep_log(protocol::CopyId witness, witness::Store& store, const std::string& url,
                                 protocol::GenerationId generation, protocol::Index stored) {
  const std::scoped_lock lock(mutex_);
  add(witness, store);
  store.keep_log(checksum(as_bytes(url), generation), stored);  // a forced recovery may go back
}

bool ArchivedWitnesses::contains(protocol::CopyId witness) {
  const std::scoped_lock lock(mutex_);
  return witnesses_.contains(witness);
}

bool ArchivedWitnesses::is_awaited(protocol::CopyId witness, const protocol::Record& record) {
  std::unique_lock lock(mutex_);
  const auto found = witnesses_.find(witness);
  if (found == witnesses_.end() || record.archives.empty()) return false;
  const Time replaced = found->second.replaced.value_or(Clock::now());
  const uint64_t disk_bytes = found->second.disk_bytes;
  lock.unlock();
  if (!services_.disk_has(kRoomPerByte * disk_bytes + kLeastRoom)) return false;
  const Duration age = Clock::now() - replaced;
  const Result<control::HostReport> report =
      control::Client(services_.security, record.primary.address, services_.workers.stop_token())
          .report(record.spec.id);
  for (const control::CopyReport& copy : report ? report->copies : std::vector<control::CopyReport>()) {
    if (copy.primary) return archive::first_behind(*copy.primary, age) != nullptr;
  }
  return services_.directory.is_deleted(record.spec.id) != true;
}

}  // namespace ccr::host
