#include "host/witness_room.h"

#include "control/spare_room.h"
#include "directory/etcd.h"
#include "notary/roster.h"

namespace ccr::host {
namespace {

using directory::HostInfo;

constexpr Duration kUsualMaxAge = 1s;
constexpr Duration kForgetAfter = 10min;

}  // namespace

// The standby's host usually has the room, so the workloads' own hosts are read first.
void WitnessRoom::check(std::vector<control::CopyReport>& copies, Time deadline) {
  std::vector<control::CopyReport*> in_doubt;
  std::set<std::string> names;
  for (control::CopyReport& copy : copies) {
    if (!copy.primary || copy.primary->state != control::State::kProtected) continue;
    in_doubt.push_back(&copy);
    for (const protocol::Member& member : copy.record.members()) names.insert(member.host);
  }
  for (const bool adds_nearby : {false, true}) {
    if (in_doubt.empty()) return;
    const std::vector<HostInfo> listed = hosts(names, adds_nearby, deadline);
    std::erase_if(in_doubt, [&](control::CopyReport* copy) {
      std::optional<std::string> reason =
          control::why_short_of_room(listed, copy->record, census_.resident_bytes(copy->member.id),
                                     services_.notaries.roster().shared_disks(copy->record));
      if (reason && adds_nearby) {
        copy->primary->state = control::State::kUnprotected;
        copy->primary->reason = *reason;
      }
      return !reason;
    });
  }
}

std::vector<HostInfo> WitnessRoom::hosts(const std::set<std::string>& names, bool adds_nearby,
                                         Time deadline) {
  const Time oldest = Clock::now() - services_.directory.etcd().stretch(kUsualMaxAge);
  const auto is_idle = [&] { return !board_->is_reading; };
  std::unique_lock lock(board_->mutex);
  const bool may_read = board_->has_read.wait_until(lock, deadline, is_idle);
  std::vector<std::string> stale;
  std::ranges::copy_if(names, std::back_inserter(stale), [&](const std::string& name) {
    const auto found = board_->named.find(name);
    return found == board_->named.end() || found->second.read < oldest;
  });
  const bool reads_nearby = adds_nearby && board_->nearby_read < oldest;
  if (may_read && (!stale.empty() || reads_nearby)) {
    board_->is_reading = true;
    lock.unlock();
    services_.workers.start([board = board_, &directory = services_.directory, stale,
                             reads_nearby] { read(*board, directory, stale, reads_nearby); },
                            copy::Workers::Thread::kReused);
    lock.lock();
    board_->has_read.wait_until(lock, deadline, is_idle);
  }

  std::vector<HostInfo> known;
  for (const auto& [name, entry] : board_->named) {
    if (entry.host && names.contains(name)) known.push_back(*entry.host);
  }
  std::ranges::copy_if(board_->nearby, std::back_inserter(known),
                       [&](const HostInfo& host) { return adds_nearby && !names.contains(host.name); });
  return known;
}

void WitnessRoom::read(Board& board, directory::Directory& directory, const std::vector<std::string>& names,
                       bool reads_nearby) {
  const Time began = Clock::now();
  const Result<std::vector<HostInfo>> named = directory.hosts_named(names);
  const Result<std::vector<HostInfo>> nearby =
      reads_nearby ? directory.hosts_nearby() : fail("not asked for");
  const std::lock_guard lock(board.mutex);
  std::erase_if(board.named, [&](const auto& one) { return began - one.second.read > kForgetAfter; });
  if (named) {
    for (const std::string& name : names) board.named[name] = {.read = began};
    for (const HostInfo& host : *named) board.named[host.name].host = host;
  }
  if (nearby) {
    board.nearby = *nearby;
    board.nearby_read = began;
  }
  board.is_reading = false;
  board.has_read.notify_all();
}

}  // namespace ccr::host
