#include "archive/sources.h"

namespace ccr::archive {
namespace {

using protocol::Index;
using protocol::Member;
using protocol::Position;
using protocol::Record;

constexpr Duration kFormerWitnessLife = 30s;

// A take-over enlists the archive as it makes the workload, so that has kept its log from its very start.
bool is_kept_from_start(const Record& record, const std::string& url) {
  const auto note = std::ranges::find(record.archives, url, &protocol::ArchiveNote::url);
  return note != record.archives.end() && note->has_begun && generation_of(record) == 0;
}

}  // namespace

void Sources::follow(const Record& record) {
  if (std::exchange(generation_, generation_of(record)) != generation_of(record)) sources_.clear();
  const Time now = witnesses_.now();
  std::vector<Member> witnesses = record.witnesses();
  std::ranges::partition(witnesses, [&](const Member& one) { return one.host != record.primary.host; });
  for (const Member& witness : witnesses) {
    const auto known =
        std::ranges::find(sources_, witness.id, [](const Source& one) { return one.member.id; });
    if (known == sources_.end()) {
      sources_.push_back({witness, now});
    } else {
      known->member = witness;
    }
  }
  for (Source& source : sources_) {
    if (record.names(source.member.id)) source.needed = now;
  }
  sources_.remove_if([&](const Source& one) { return now - one.needed > kFormerWitnessLife; });
  sources_.sort([&](const Source& one, const Source& other) {
    return record.has_replica(one.member.id) && !record.has_replica(other.member.id);
  });
}

bool Sources::find_former_witnesses(const Record& record, Result<>& doubt) {
  const auto [witnesses, is_complete] = witnesses_.find_former(record);
  if (!is_complete) doubt = is_complete;
  const size_t known = sources_.size();
  for (const Member& witness : witnesses) {
    const auto is_it = [&](const Source& one) { return one.member.id == witness.id; };
    if (std::ranges::none_of(sources_, is_it)) sources_.push_back({witness, witnesses_.now()});
  }
  return sources_.size() > known;
}

Result<> Sources::outwait(const Result<>& doubt) {
  if (doubt) return {};
  doubted_since_ = doubted_since_.value_or(witnesses_.now());
  if (witnesses_.now() - *doubted_since_ >= patience_) return {};
  return fail("it looks for log that no witness of the record has: {}", doubt.error().message);
}

void Sources::end_search() {
  doubted_since_.reset();
  witnesses_.end_search();
}

// A former witness may be all that a Mender has, so it keeps its image.
Result<Batch> Sources::read(const Record& record, const Member& witness, const Position& after,
                            Index stored) {
  const Stored kept{stored, record.names(witness.id) ? based_ : std::nullopt};
  Batch batch = CCR_TRY(witnesses_.read_log(witness, after, kept, {}));
  if (batch.witness.generation != generation_)
    return fail("the witness on {} is on the other side of a forced recovery", witness.host);
  return batch;
}

// No witness hears of a primary's last release before a halt. But the halt's floor covers that, and no
// successor drops what is under a floor (W2).
std::optional<Batch> Sources::read_to_floor(const Member& witness, const Record& record,
                                            const Position& after, Index stored) {
  if (record.halted.empty() || record.floor.index <= after.index) return std::nullopt;
  Result<Batch> batch = witnesses_.read_log(witness, after, {stored}, record.floor.index);
  if (!batch || batch->entries.empty() || batch->entries.back().position.term != record.floor.term)
    return std::nullopt;
  return std::move(*batch);
}

Result<std::optional<Batch>> Sources::read_after(const Record& record, const Position& position,
                                                 Index stored) {
  follow(record);
  gap_.reset();
  std::optional<Batch> batch = CCR_TRY(read_from_any(record, position, stored));
  if (batch) end_search();
  return batch;
}

Result<std::optional<Batch>> Sources::read_from_any(const Record& record, const Position& position,
                                                    Index stored) {
  Result<> doubt;  // that the log is lost
  std::optional<Batch> quiet;
  std::optional<WitnessState> resumption;  // of those that cannot continue, the one whose log begins next
  protocol::CopyId next_witness = 0;
  std::vector<Member> former;
  Error obstacle{"it has no witness that is in sync"};
  ptrdiff_t undecided = std::ranges::count(record.members(), protocol::Role::kWitness, &Member::role);
  for (auto source = sources_.begin(); source != sources_.end(); ++source) {
    const protocol::CopyId id = source->member.id;
    Result<Batch> batch = read(record, source->member, position, stored);
    if (!batch) {
      obstacle = batch.error();
      if (!record.names(id))
        doubt = tl::unexpected(obstacle);  // its host may be restarting, or its disk be full for a moment
    } else if (!batch->witness.can_continue) {
      undecided -= record.names(id) ? 1 : 0;
      const auto distance = [&](const WitnessState& one) {
        return std::pair(one.checkpoint.index <= position.index, one.checkpoint.index);
      };
      if (!resumption || distance(batch->witness) < distance(*resumption)) {
        resumption = batch->witness;
        next_witness = resumption->checkpoint.index > position.index ? id : 0;
      }
    } else if (!batch->entries.empty() || (record.has_replica(id) && batch->witness.is_following)) {
      source->needed = witnesses_.now();
      sources_.splice(sources_.begin(), sources_, source);
      return std::move(*batch);
    } else if (record.has_replica(id)) {
      if (std::optional<Batch> last = read_to_floor(source->member, record, position, stored)) return last;
      quiet = std::move(*batch);
    } else {
      former.push_back(source->member);
    }
  }
  if (quiet) return quiet;
  if (!resumption) return tl::unexpected(obstacle);
  Result<std::optional<Batch>> bridged =
      read_up_to(witnesses_, record, former, *resumption, position, stored);
  if (bridged && *bridged) return bridged;
  if (!bridged) doubt = tl::unexpected(bridged.error());
  if (find_former_witnesses(record, doubt)) return read_from_any(record, position, stored);
  Result<> is_settled = outwait(doubt);
  if (undecided > 0) return tl::unexpected(obstacle);
  CCR_TRY(is_settled);
  gap_ = {position.index, next_witness};
  return std::nullopt;
}

Result<std::pair<Member, WitnessState>> Sources::find_oldest(
    const std::function<bool(protocol::CopyId)>& counts, Result<>& doubt) {
  Result<std::pair<Member, WitnessState>> oldest = fail("it has no witness that is in sync");
  for (const Source& source : sources_) {
    if (!counts(source.member.id)) continue;
    const Result<WitnessState> state = witnesses_.state(source.member);
    if (!state) doubt = tl::unexpected(state.error());
    if (!state && !oldest) oldest = tl::unexpected(state.error());
    if (state && (!oldest || state->checkpoint.index < oldest->second.checkpoint.index))
      oldest = std::pair(source.member, *state);
  }
  return oldest;
}

Result<Batch> Sources::read_oldest(const Record& record) {
  follow(record);
  const std::optional<Gap> gap = std::exchange(gap_, std::nullopt);
  Result<> doubt;
  const auto counts = [&](protocol::CopyId id) {
    return record.has_replica(id) || (gap && id == gap->next_witness);
  };
  auto oldest = CCR_TRY(find_oldest(counts, doubt));
  if (!gap && oldest.second.has_merged_traffic && is_kept_from_start(record, url_)) {
    find_former_witnesses(record, doubt);
    oldest = CCR_TRY(find_oldest([](protocol::CopyId) { return true; }, doubt));
    if (oldest.second.has_merged_traffic) CCR_TRY(outwait(doubt));
  }
  const Position& checkpoint = oldest.second.checkpoint;
  // Only a host's memory has a prelude, which may not last until the rest of the gap is in reach.
  if (Result<Prelude> prelude = gap ? find_prelude(witnesses_, record, checkpoint) : Prelude();
      prelude && !prelude->entries.empty() && prelude->before.index > gap->after) {
    end_search();
    return Batch{oldest.second, std::move(prelude->entries), prelude->before};
  }
  Batch batch = CCR_TRY(read(record, oldest.first, checkpoint, checkpoint.index));
  if (batch.witness.checkpoint != checkpoint)
    return fail("the witness on {} has just merged its log", oldest.first.host);
  if (!record.names(oldest.first.id))
    batch.before = checkpoint;  // others may have any number of later entries
  end_search();
  return batch;
}

}  // namespace ccr::archive
