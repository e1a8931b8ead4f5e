#include "archive/stretch.h"

#include "archive/log_reader.h"

namespace ccr::archive {

using protocol::Entry;
using protocol::Index;
using protocol::Member;
using protocol::Position;
using protocol::Record;

FoundWitnesses find_witnesses(Witnesses& witnesses, const Record& record) {
  auto [members, is_complete] = witnesses.find_former(record);
  FoundWitnesses all{.is_complete = is_complete};
  for (const Member& member : record.members()) {
    if (member.role == protocol::Role::kWitness) members.push_back(member);
  }
  for (const Member& member : members) {
    const Result<WitnessState> state = witnesses.state(member);
    if (state && state->generation == generation_of(record)) all.found.push_back({member, *state});
    if (!state && all.is_complete) all.is_complete = tl::unexpected(state.error());
    all.lacks_member |= !state && record.names(member.id);
  }
  std::ranges::sort(all.found, {}, [](const FoundWitness& one) { return one.state.checkpoint.index; });
  return all;
}

Index StretchSource::end() const {
  return std::max(gap_.first.before.index, gap_.best ? gap_.best->usable_from : 0);
}

WitnessState StretchSource::state_at_end() const {
  return {.checkpoint = gap_.first.before,
          .conversion = gap_.first.conversion,
          .generation = gap_.first.generation};
}

// No witness's word may make a Shipper read past the end.
Result<Batch> StretchSource::cut(Batch batch) const {
  const Position& end = gap_.first.before;
  std::erase_if(batch.entries, [&](const Entry& entry) { return entry.position.index > end.index; });
  if (!batch.entries.empty()) {
    const Position& last = batch.entries.back().position;
    if (last.index == end.index && last != end) return archive_.misfit(log_name(gap_.first.number));
  }
  batch.witness.released = 0;
  return batch;
}

Result<std::optional<Batch>> StretchSource::read_after(const Record& record, const Position& position,
                                                       Index /*stored*/) {
  stored_ = position.index;
  if (position.index >= gap_.first.before.index) return read_past_gap(position);
  std::optional<Batch> batch = CCR_TRY(read_gap(record, position));
  if (batch) return cut(std::move(*batch));
  CCR_TRY(Result<>(known_.is_complete));
  return std::nullopt;
}

Result<std::optional<Batch>> StretchSource::read_gap(const Record& record, const Position& position) {
  Result<std::optional<Batch>> nothing;
  std::vector<Member> ended;
  std::vector<WitnessState> later;
  for (const auto& [member, state] : known_.found) {
    if (state.checkpoint.index > position.index) {
      if (state.checkpoint.index < gap_.first.before.index) later.push_back(state);
      continue;
    }
    Result<Batch> batch = witnesses_.read_log(member, position, {}, {});
    if (batch && !batch->entries.empty()) return std::move(*batch);
    if (batch && batch->witness.can_continue) ended.push_back(member);
    if (!batch) nothing = tl::unexpected(batch.error());
  }
  later.push_back(state_at_end());
  for (const WitnessState& next : later) {
    Result<std::optional<Batch>> batch = read_up_to(witnesses_, record, ended, next, position, 0);
    if (batch && *batch) return batch;
    if (!batch) nothing = std::move(batch);
  }
  return nothing;
}

Result<Batch> StretchSource::read_past_gap(const Position& position) const {
  const auto has_next = [&](const LogHeader& header) { return header.after.index > position.index; };
  auto found = archive_.search(gap_.first.number, gap_.last.number, has_next).past;
  const LogObject object = CCR_TRY(std::move(found).value_or(archive_.misfit(log_name(gap_.last.number))));
  Batch batch{state_at_end(), {}};
  size_t bytes = 0;
  CCR_TRY(for_each_entry(archive_, object, [&](const Entry& entry) -> Result<> {
    if (entry.position.index <= position.index || entry.position.index > end() || bytes > kBatchBytes)
      return {};
    bytes += entry.size();
    batch.entries.push_back(entry);
    return {};
  }));
  if (batch.entries.empty() || !batch.entries.front().follows(position))
    return archive_.misfit(log_name(object.header.number));
  return batch;
}

// It begins at the last image from before the gap. Only if no host has one does a later one do.
Result<Batch> StretchSource::read_oldest(const Record& /*record*/) {
  const bool is_own = gap_.before.workload == gap_.first.workload;
  const FoundWitness* chosen = nullptr;
  bool is_in_time = false;
  for (const FoundWitness& witness : known_.found) {
    const Index index = witness.state.checkpoint.index;
    if (index >= gap_.first.before.index || (stored_ && index <= *stored_)) continue;
    const bool is_early = is_own ? index <= gap_.before.after.index : !witness.state.has_merged_traffic;
    if (chosen == nullptr || is_early) chosen = &witness;
    is_in_time |= is_early;
  }
  if (!is_in_time) CCR_TRY(Result<>(known_.is_complete));
  if (chosen == nullptr) return tl::unexpected(Error{"no host has that log", ENODATA});
  const Position& checkpoint = chosen->state.checkpoint;
  Batch batch = CCR_TRY(witnesses_.read_log(chosen->member, checkpoint, {}, {}));
  if (batch.witness.checkpoint != checkpoint)
    return fail("the witness on {} has just merged its log", chosen->member.host);
  batch.before = checkpoint;  // its image is of no moment that is known
  return cut(std::move(batch));
}

}  // namespace ccr::archive
