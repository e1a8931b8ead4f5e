#include "tests/archive/sim_site.h"

#include "base/hash.h"
#include "protocol/streams/streams.h"

namespace ccr::archive {

using protocol::Index;
using protocol::Member;
using protocol::Position;

SimSite::SimSite() {
  is_up_.fill(true);
  record_.replicas.resize(2);
  replace_witness(0);
  replace_witness(1);
}

Position SimSite::position(Index index) const {
  return index == 0 ? Position() : entries_.at(index - 1).position;
}

void SimSite::replace_witness(size_t which) {
  const protocol::CopyId id = ++last_id_;
  size_t host = id % kHosts;
  for (size_t tries = 0; tries < kHosts && !is_up_.at(host); ++tries) host = (host + 1) % kHosts;
  is_up_.at(host) = true;
  const Member member{id, protocol::Role::kWitness, fmt::format("host{}", host)};
  disks_[id] = {member, host, record_.spec.conversion, end(), end()};
  record_.replicas.at(which) = member;
  ++record_.version;
}

void SimSite::reply() {
  for (size_t which = 0; which < record_.replicas.size(); ++which) {
    if (!reach(record_.replicas[which])) replace_witness(which);
  }
  const Index index = end() + 1;
  Bytes events;
  append_event(events, {EventKind::kData, ConnectionId{1} << kSlotShift, as_bytes(std::to_string(index))});
  const Bytes streams =
      protocol::Streams::encode({{.gateway = 9, .slot = 1, .output = Blob(std::move(events))}});
  entries_.push_back(
      protocol::Entry::after(position(end()), record_.term, true, {}, streams, {time_of(index) * 1us, {}}));
  conversions_.push_back(record_.spec.conversion);
  for (const Member& witness : record_.replicas) disks_.at(witness.id).end = index;
}

void SimSite::resize() {
  ++record_.spec.conversion;
  ++record_.term;
  replace_witness(0);
  replace_witness(1);
  reply();
}

void SimSite::wipe(size_t host) {
  std::erase_if(disks_, [&](const auto& one) { return one.second.host == host; });
}

void SimSite::merge(bool heeds_holds) {
  for (auto& [id, disk] : disks_) {
    const Index held = heeds_holds ? std::min(disk.log_kept_after, disk.image_kept_after) : disk.end;
    if (is_up_.at(disk.host) && disk.end > 0)
      disk.checkpoint = std::max(disk.checkpoint, std::min(held, disk.end - 1));
  }
}

void SimSite::delete_former(Index archived) {
  std::erase_if(disks_, [&](const auto& one) {
    const auto& [id, disk] = one;
    return !record_.names(id) && is_up_.at(disk.host) && archived > disk.end;
  });
}

Result<SimSite::Disk*> SimSite::reach(const Member& witness) {
  const auto found = disks_.find(witness.id);
  if (found == disks_.end()) return fail("it is gone");
  if (!is_up_.at(found->second.host)) return fail("{} does not answer", witness.host);
  return &found->second;
}

// One that was replaced has not heard of its last entry's release.
Result<WitnessState> SimSite::state(const Member& witness) {
  const Disk& disk = *CCR_TRY(reach(witness));
  const bool is_named = record_.names(witness.id);
  return WitnessState{.checkpoint = position(disk.checkpoint),
                      .has_merged_traffic = disk.checkpoint > 0,
                      .released = is_named || disk.end == disk.checkpoint ? disk.end : disk.end - 1,
                      .conversion = disk.conversion,
                      .version = record_.version,
                      .is_following = is_named,
                      .was_recorded = true,
                      .now = time_of(end()) + 1};
}

Result<Batch> SimSite::read_log(const Member& witness, const Position& after, const Stored& stored,
                                std::optional<Index> through) {
  constexpr size_t kMostEntries = 3;
  Batch batch{CCR_TRY(state(witness)), {}};
  Disk& disk = disks_.at(witness.id);
  disk.log_kept_after = std::max(disk.log_kept_after, stored.through);
  if (stored.based == disk.conversion)
    disk.image_kept_after = std::max(disk.image_kept_after, stored.through);
  batch.witness.can_continue = after.index >= disk.checkpoint;
  const Index last = std::min(through.value_or(batch.witness.released), disk.end);
  for (Index index = after.index; batch.witness.can_continue && index < last; ++index) {
    if (batch.entries.size() < kMostEntries) batch.entries.push_back(entries_.at(index));
  }
  return batch;
}

Result<> SimSite::read_image(const Member& witness, bool as_stored,
                             const std::function<Result<>(backup::FileReader&)>& read) {
  const Disk& disk = *CCR_TRY(reach(witness));
  backup::Head head;
  head.description.spec = {.image_bytes = kBlockSize,
                           .program_hash = sha256_hex({}),
                           .argv = {"toy"},
                           .conversion = disk.conversion};
  head.description.position = position(as_stored ? disk.checkpoint : disk.end);
  Bytes file;
  backup::FileWriter writer([&](ByteView bytes) -> Result<> {
    append(file, bytes);
    return {};
  });
  CCR_TRY(writer.write_head(head));
  CCR_TRY(writer.finish());
  backup::FileReader reader([rest = ByteView(file)](std::span<uint8_t> to) mutable -> Result<size_t> {
    const size_t count = std::min(to.size(), rest.size());
    std::copy_n(rest.begin(), count, to.begin());
    rest = rest.subspan(count);
    return count;
  });
  return read(reader);
}

Witnesses::Former SimSite::find_former(const protocol::Record& record) {
  Former former;
  for (const auto& [id, disk] : disks_) {
    if (!record.names(id) && is_up_.at(disk.host)) former.witnesses.push_back(disk.member);
  }
  if (std::ranges::count(is_up_, false) > 0) former.is_complete = fail("a host is absent");
  return former;
}

}  // namespace ccr::archive
