#include "host/custody.h"

#include <spdlog/spdlog.h>

#include "base/thread.h"
#include "control/client.h"
#include "host/services.h"
#include "protocol/record/outdone.h"
#include "protocol/replication/deletion.h"
#include "witness/manifest.h"
#include "witness/salvage.h"
#include "witness/scrub.h"

namespace ccr::host {
namespace {

using protocol::Fate;
using protocol::Lookup;
using protocol::Record;

constexpr Duration kLeastRest = 1s;
constexpr int kRestPerWork = 10;  // checking a large copy again and again takes a tenth of the disk at most
constexpr Duration kLongestRest = 1min;
constexpr int kErrorsOfALoss = 3;

// 0 unless the folder has a name that ccr gives.
protocol::CopyId id_in_name(const Path& folder) {
  const protocol::CopyId id = std::strtoull(folder.filename().c_str(), nullptr, 16);
  return folder.filename() == folder_name(id) ? id : 0;
}

bool is_own(const Path& folder, protocol::CopyId id) {
  if (id == 0) return false;
  const Result<witness::Manifest> manifest = witness::Manifest::load({folder});
  return !manifest || manifest->member.id == id;
}

bool is_gone(const Path& path) {
  std::error_code error;
  return !std::filesystem::exists(path, error) && !error;
}

// One whose guest is suspended is down, and still keeps its copies.
bool has_lease(const control::PrimaryReport& primary) {
  return primary.state == control::State::kDown ? primary.in_sync : primary.state != control::State::kHolding;
}

}  // namespace

// A record does not prove that its witnesses are whole, nor that etcd is up to date. Its primary's lease
// does.
bool is_serving(Services& services, const Record& record) {
  if (!names_successors(record) || record.primary.id == 0) return false;
  const Result<control::HostReport> report =
      control::Client(services.security, record.primary.address, services.workers.stop_token())
          .report(record.spec.id);
  return report && std::ranges::any_of(report->copies, [&](const control::CopyReport& copy) {
           return copy.member.id == record.primary.id && rank_of(copy.record) == rank_of(record) &&
                  copy.primary && has_lease(*copy.primary);
         });
}

void Custody::start() {
  std::vector<std::jthread> openers;
  for (const Path& folder : find_folders(services_.witness_folder(), true)) {
    const auto open = [this, folder] { reopen(folder); };
    if (Result<std::jthread> opener = start_thread(open)) {
      openers.push_back(std::move(*opener));
    } else {
      open();
    }
  }
  openers.clear();
  for (const Path& folder : find_folders(services_.bridges_folder(), true))
    services_.workers.start([this, folder] { reopen(folder); });
  next_search_ = Clock::now() + kLeastRest;
}

bool Custody::reopen(const Path& folder, const std::optional<Error>& failure) {
  if (failure) count_error(id_in_name(folder), *failure);
  return take(folder, {.report = {.problem = failure ? failure->message : ""},
                       .was_damaged = failure && witness::is_damage(*failure)});
}

void Custody::retire(const Path& folder, const Record& known) {
  take(folder, {Standing::kRetired, {.record = known}});
}

void Custody::abandon(const Path& folder) { take(folder, {Standing::kNeverWhole}); }

bool Custody::would_delete(protocol::CopyId copy, const Record& known) {
  Ward ward{.report = {.id = copy, .record = known}};
  return judge(services_.witness_path(copy), ward).value_or(Verdict::kUnknown) >= Verdict::kPassedOver;
}

std::vector<control::UnusableCopy> Custody::unusable() {
  const std::lock_guard lock(mutex_);
  std::vector<control::UnusableCopy> found;
  for (const auto& [folder, ward] : wards_) {
    if (!ward.report.problem.empty()) found.push_back(ward.report);
  }
  return found;
}

bool Custody::has_lost(protocol::CopyId witness) {
  const Path folder = services_.witness_path(witness);
  if (is_gone(folder)) return true;
  const std::lock_guard lock(mutex_);
  const auto found = wards_.find(folder);
  return found != wards_.end() && found->second.is_lost;
}

// A restore takes this word in place of the witness's, and one error of a disk says nothing of its contents.
bool Custody::shows_loss(protocol::CopyId witness, const Error& error) {
  if (!witness::is_loss(error)) return false;
  const std::lock_guard lock(mutex_);
  const auto found = errors_.find(witness);
  return !witness::is_disk_error(error) || (found != errors_.end() && found->second.count >= kErrorsOfALoss);
}

void Custody::count_error(protocol::CopyId witness, const Error& error) {
  if (!witness::is_disk_error(error)) return;
  const Time now = Clock::now();
  const std::lock_guard lock(mutex_);
  std::erase_if(errors_, [&](const auto& one) { return now - one.second.last > 2 * kLongestRest; });
  errors_[witness] = {errors_[witness].count + 1, now};
}

bool Custody::take(const Path& folder, Ward ward) {
  ward.report.id = id_in_name(folder);
  ward.report.host = services_.options.name;
  ward.report.path = folder;
  {
    const std::lock_guard lock(mutex_);
    if (!wards_.try_emplace(folder, std::move(ward)).second) return false;
  }
  return tend(folder);
}

bool Custody::tend(const Path& folder) {
  std::unique_lock lock(mutex_);
  Ward ward = wards_.at(folder);
  lock.unlock();
  const bool is_settled = is_gone(folder) || try_to_settle(folder, ward);
  ward.next_try = std::max(ward.next_try, Clock::now() + kLeastRest);
  ward.busy = false;
  lock.lock();
  if (is_settled) {
    wards_.erase(folder);
  } else {
    wards_[folder] = std::move(ward);
  }
  return is_settled;
}

// Returns whether the folder is now deleted, or a running copy's.
bool Custody::try_to_settle(const Path& folder, Ward& ward) {
  if (!ward.report.record) ward.report.record = witness::identify(folder, ward.report.id);
  if (!is_own(folder, ward.report.id)) {
    ward.report.problem = "its name is not its id, so ccr neither uses nor deletes it";
    return false;
  }
  // The first try must not wait for etcd: the host is starting, or its copy is needed at once.
  if (ward.standing == Standing::kWanted && ward.next_try == Time{}) return try_to_open(folder, ward);

  const Verdict verdict = judge(folder, ward).value_or(Verdict::kUnknown);
  if (verdict == Verdict::kPassedOver) {
    ward.is_lost = true;
    ward.report.problem =
        "a forced recovery went on without it, and it may hold later replies; remove it if they are not "
        "needed";
    return false;
  }
  if (verdict == Verdict::kStopped) {
    ward.report.problem = fmt::format(
        "etcd says that {} was deleted, but this cluster's secret did not sign that; remove it if that was "
        "meant",
        ward.report.record->spec.name);
    return false;
  }
  if (verdict < Verdict::kDeleted) {
    ward.standing = Standing::kWanted;  // `ccr recover --force` can use it, named or not
    return try_to_open(folder, ward);
  }
  if (const Result<> destroyed = witness::Store::destroy(folder); !destroyed) {
    if (destroyed.error().code != EBUSY) ward.report.problem = destroyed.error().message;
    return false;
  }
  spdlog::info("removed {}: {}", folder.string(),
               verdict == Verdict::kDeleted      ? "its workload was deleted"
               : verdict == Verdict::kSuperseded ? "newer witnesses are recorded, and work"
                                                 : "it was never whole");
  return true;
}

bool Custody::try_to_open(const Path& folder, Ward& ward) {
  if (services_.workers.stop_token().stop_requested()) return false;
  const Time began = Clock::now();
  const Result<> opened = services_.open_copy(folder, ward.was_damaged);
  if (opened) return true;
  const Error& error = opened.error();
  if (error.code == EBUSY && !ward.report.problem.empty()) return false;  // it says less than the last error
  ward.next_try = Clock::now() + std::min((Clock::now() - began) * kRestPerWork, kLongestRest);
  ward.was_damaged |= witness::is_damage(error);
  count_error(ward.report.id, error);
  ward.is_lost = shows_loss(ward.report.id, error);
  if (std::exchange(ward.report.problem, error.message) != error.message)
    spdlog::warn("cannot use the copy in {}, which is kept: {}", folder.string(), error.message);
  return false;
}

Result<Custody::Verdict> Custody::judge(const Path& folder, Ward& ward) {
  if (ward.standing == Standing::kNeverWhole) return Verdict::kNeverWhole;
  std::optional<Record>& known = ward.report.record;
  if (!known) {
    for (const Lookup& stored : CCR_TRY(services_.directory.list())) {
      if (stored.record.names(ward.report.id)) known = Record{.spec = stored.record.spec, .version = 0};
    }
    const witness::Folder files{folder};
    if (!known)
      return is_gone(files.manifest()) && is_gone(files.record()) ? Verdict::kNeverWhole : Verdict::kKeep;
  }
  const Lookup stored = CCR_TRY(services_.directory.lookup(known->spec.name, known->spec.id));
  if (stored.state == Lookup::State::kDeleted)
    return CCR_TRY(services_.directory.is_deleted_with_secret(known->spec.id)) ? Verdict::kDeleted
                                                                               : Verdict::kStopped;
  const Lookup lookup = CCR_TRY(services_.notaries.seal(stored, *known));
  if (lookup.state == Lookup::State::kDeleted) return Verdict::kDeleted;  // a notary has checked the secret
  if (lookup.state != Lookup::State::kFound || rank_of(lookup.record) < rank_of(*known))
    return Verdict::kUnknown;
  if (lookup.record.names(ward.report.id)) {
    if (passes_over(lookup.record, *known, ward.report.id)) return Verdict::kPassedOver;
    known->generation = lookup.record.generation;
    if (lookup.record.has_notaries()) known = lookup.record;
    return Verdict::kNamed;
  }
  const Fate fate = fate_of(protocol::Deposit::of_copy(ward.report.id, *known), lookup,
                            is_serving(services_, lookup.record));
  if (fate == Fate::kPassedOver) return Verdict::kPassedOver;
  if (are_forks(*known, lookup.record)) return Verdict::kKeep;  // it cannot object while it does not open
  const bool may_go = lookup.is_latest && services_.archived_witnesses.may_go(ward.report.id, lookup.record,
                                                                              fate == Fate::kSuperseded);
  return may_go ? Verdict::kSuperseded : Verdict::kKeep;
}

// Later, only those that an operator has put here. A Store locks its folder, but not from the first moment.
std::vector<Path> Custody::find_folders(const Path& parent, bool at_start) {
  std::vector<Path> folders = list_directory(parent).value_or(std::vector<Path>());
  std::erase_if(folders, [&](const Path& path) {
    const witness::Folder folder{path};
    return !at_start && (is_gone(folder.manifest()) || !folder.lock(0s));
  });
  return folders;
}

bool Custody::needs_watch() {
  const std::lock_guard lock(mutex_);
  return !wards_.empty() || Clock::now() >= next_search_;
}

void Custody::watch() {
  const Time now = Clock::now();
  std::vector<Path> found;
  if (now >= next_search_) {
    next_search_ = now + kLeastRest;
    const std::vector<Path> before = std::exchange(sighted_, find_folders(services_.witness_folder(), false));
    std::ranges::move(find_folders(services_.bridges_folder(), false), std::back_inserter(sighted_));
    std::ranges::sort(sighted_);
    std::ranges::set_intersection(before, sighted_, std::back_inserter(found));
    remove_unused_programs();
  }
  const std::lock_guard lock(mutex_);
  for (const Path& folder : found) {
    if (!wards_.contains(folder)) services_.workers.start([this, folder] { reopen(folder); });
  }
  for (auto& [folder, ward] : wards_) {
    if (now >= ward.next_try && !std::exchange(ward.busy, true))
      services_.workers.start([this, path = folder] { tend(path); });
  }
}

// By the disk, since a folder is nobody's while it passes from a copy to a ward. Nothing if one may need any.
std::optional<std::set<std::string>> Custody::programs_of_folders() const {
  std::set<std::string> needed;
  for (const Path& parent : {services_.witness_folder(), services_.bridges_folder()}) {
    const Result<std::vector<Path>> folders = list_directory(parent);
    if (!folders) return std::nullopt;
    for (const Path& folder : *folders) {
      const Result<witness::Manifest> manifest = witness::Manifest::load({folder});
      const std::optional<Record> record = witness::identify(folder, id_in_name(folder));
      if (manifest) needed.insert(manifest->spec.program_hash);  // the record's is another after an upgrade
      if (record) needed.insert(record->spec.program_hash);
      if (!record && id_in_name(folder) != 0) return std::nullopt;
    }
  }
  return needed;
}

// A host with no copy keeps the program of a workload that exists: the others' may be damaged.
void Custody::remove_unused_programs() {
  Programs& programs = services_.programs;
  if (programs.idle().empty() || !services_.directory.has_turn_to_read_all()) return;
  const Result<std::vector<Lookup>> stored = services_.directory.list();
  if (!stored) return;
  std::optional<std::set<std::string>> needed = programs_of_folders();
  if (!needed) return;
  for (const Lookup& lookup : *stored) needed->insert(lookup.record.spec.program_hash);
  for (const Path& program : programs.idle()) {
    if (needed->contains(program.filename())) {
      programs.touch(program.filename());
    } else if (witness::remove_file(program)) {
      spdlog::info("removed {}: no workload runs it", program.string());
    }
  }
}

}  // namespace ccr::host
