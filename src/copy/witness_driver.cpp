#include "copy/witness_driver.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include "copy/transfers.h"
#include "resync/receiver.h"
#include "witness/renewal.h"

namespace ccr::copy {
namespace {

constexpr uint64_t kInodesForTakeover = 8;

Result<> fetch_image(Services& services, const protocol::Member& self, const protocol::Member& primary,
                     PageNumber page_count, witness::Renewal& renewal) {
  ::pthread_setname_np(::pthread_self(), "renewal");
  net::BlockingLink link =
      CCR_TRY(dial_copy(services, primary, {{"purpose", kRenewalPurpose}, {"witness", self.id}}));
  const std::stop_callback on_stop(services.workers.stop_token(), link.canceller());
  const std::stop_callback on_recall(renewal.stop_token(), link.canceller());
  const auto grant = [&](size_t bytes) {
    return primary.host == self.host ? kLocalWindowBytes : services.link.grant_resync(bytes);
  };
  CCR_TRY(resync::receive(link, renewal, page_count, grant));
  return {};
}

}  // namespace

void WitnessDriver::on_message(protocol::Lane lane, const protocol::Message& message, Time now) {
  ReplicaDriver::on_message(lane, message, now);
  if (lane == protocol::Lane::kData) disk_.on_entries_offered(now);
  if (const auto* beat = std::get_if<protocol::Heartbeat>(&message))
    keep_log_until_read(beat->record_version);
  if (const auto* append = std::get_if<protocol::Append>(&message)) {
    keep_log_until_read(append->heartbeat.record_version);
    keep_log_if_heir(append->entry);
  }
}

// An upgrade's witness gets entries that no old witness ever may: the last ones before the swap, and those
// that convert the image, which have no time. It merges nothing before it has them all.
void WitnessDriver::keep_log_if_heir(const protocol::Entry& entry) {
  constexpr uint64_t kReader = 0;  // no version of a record
  const protocol::Record& record = node_->record();
  if (is_heir_ || (record.version != 0 && record.archives.empty()) || record.names(member_.id)) return;
  is_heir_ = record.spec.conversion != spec_.conversion || entry.annotation().unix_time == 0ns;
  if (is_heir_) disk_.store()->keep_log(kReader, 0);
}

// A new witness counts from a swap that it reads only later. No merge may take what is released meanwhile
// (A3). Before that swap no archiver knows of it, so a hold could make it wait for good.
void WitnessDriver::keep_log_until_read(uint64_t record_version) {
  const protocol::Record& record = node_->record();
  while (!unread_versions_.empty() && *unread_versions_.begin() <= record.version)
    disk_.store()->keep_log(unread_versions_.extract(unread_versions_.begin()).value(), UINT64_MAX);
  if (record_version <= record.version || record.archives.empty() || record.names(member_.id)) return;
  const protocol::Replica* replica = node_->replica();
  if (replica != nullptr && replica->holding() && unread_versions_.insert(record_version).second)
    disk_.store()->keep_log(record_version, replica->holding()->applied);
}

void WitnessDriver::prepare(protocol::Replica& replica, Time now) {
  disk_.set_replaceable(replica.is_following(now));
  if (replica.is_following(now)) restore_obstacle_.clear();
}

protocol::Refusal::Damage WitnessDriver::damage_of(const Error& failure) const {
  return witness::is_loss(failure) ? protocol::Refusal::Damage::kLost : protocol::Refusal::Damage::kNone;
}

Time WitnessDriver::tidy(Time now) {
  const Time due = disk_.work(now);
  ask_for_renewal();
  return std::min(due, await_room(now));
}

// A store's error is final, so its witness starts again from its files, as after a crash (R8). If its disk
// has filled, it first waits for room, or for its primary to end.
Time WitnessDriver::await_room(Time now) {
  if (disk_.stored()) return Time::max();
  if (next_room_check_ && now < *next_room_check_) return *next_room_check_;
  if (next_room_check_ && (!disk_.awaits_room(now) || services_.disk_has(kLeastFreeDisk)))
    must_reopen_ = true;
  return next_room_check_.emplace(now + kAwaitRoomInterval);
}

// A witness can go on for long in the room that its log has. But a takeover needs a new file.
bool WitnessDriver::is_disk_full(Time now) {
  if (now >= next_disk_check_) {
    next_disk_check_ = now + kAwaitRoomInterval / 2;
    disk_is_full_ = !services_.disk_has(kMiB, kInodesForTakeover);
  }
  return disk_is_full_;
}

void WitnessDriver::ask_for_renewal() {
  std::shared_ptr<witness::Renewal> renewal = disk_.store()->take_renewal();
  if (!renewal || !node_->record().has_notaries()) return;
  services_.workers.try_start([&services = services_, renewal = std::move(renewal), spec = spec_,
                               self = member_,
                               primary = node_->record().primary](const Result<>& thread) mutable {
    const std::shared_ptr<witness::Renewal> sink = std::move(renewal);
    const Result<> fetched =
        thread ? fetch_image(services, self, primary, spec.image_bytes / kPageSize, *sink) : thread;
    if (fetched) return;
    if (fetched.error().kind == Error::Kind::kWindowIsBusy) sink->put_off();
    spdlog::debug("{}: no fresh image from {}: {}", spec.name, primary.host, fetched.error().message);
  });
}

void WitnessDriver::report(control::CopyReport& report, Time now) const {
  if (report.problem.empty()) report.problem = restore_obstacle_;
  if (const std::string delay = disk_.describe_delay(now); !delay.empty())
    report.problem += (report.problem.empty() ? "" : "; ") + delay;
}

}  // namespace ccr::copy
