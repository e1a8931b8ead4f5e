#include "archive/sources.h"

namespace ccr::archive {
namespace {

using protocol::Index;
using protocol::Member;
using protocol::Position;
using protocol::Record;

constexpr Duration kFormerWitnessLife = 30s;

// No witness hears of a primary's last release before a halt. But the halt's floor covers that, and no
// successor drops what is under a floor (W2).
std::optional<Batch> read_to_floor(Feed& feed, const Record& record, const Position& after, Index stored) {
  if (record.halted.empty() || record.floor.index <= after.index) return std::nullopt;
  Result<Batch> batch = feed.read_log(after, stored, record.floor.index);
  if (!batch || batch->entries.empty() || batch->entries.back().position.term != record.floor.term)
    return std::nullopt;
  return std::move(*batch);
}

// The first entries after `position`, if that witness's log goes on from there to `end`.
Result<std::optional<Batch>> read_if_it_leads_to(Feed& feed, const Position& end, const Position& position,
                                                 Index stored) {
  std::optional<Batch> first;
  Position reached = position;
  while (reached.index < end.index) {
    Batch batch = CCR_TRY(feed.read_log(reached, stored, end.index));
    if (batch.entries.empty()) break;
    reached = batch.entries.back().position;
    if (!first) first = std::move(batch);
  }
  if (reached != end) return std::nullopt;
  return first;
}

// A take-over enlists the archive as it makes the workload, so that has kept its log from its very start.
bool is_kept_from_start(const Record& record, const std::string& url) {
  const auto note = std::ranges::find(record.archives, url, &protocol::ArchiveNote::url);
  return note != record.archives.end() && note->has_begun && generation_of(record) == 0;
}

}  // namespace

void Sources::follow(const Record& record) {
  if (std::exchange(generation_, generation_of(record)) != generation_of(record)) sources_.clear();
  const Time now = Clock::now();
  std::vector<Member> witnesses = record.witnesses();
  std::ranges::partition(witnesses, [&](const Member& one) { return one.host != record.primary.host; });
  for (const Member& witness : witnesses) {
    const auto known =
        std::ranges::find(sources_, witness.id, [](const Source& one) { return one.feed.member().id; });
    if (known == sources_.end()) {
      sources_.push_back({Feed(site_.security, witness, url_), now});
    } else if (known->feed.member().address != witness.address) {
      known->feed = Feed(site_.security, witness, url_);
    }
  }
  for (Source& source : sources_) {
    if (record.names(source.feed.member().id)) source.needed = now;
  }
  sources_.remove_if([&](const Source& one) { return now - one.needed > kFormerWitnessLife; });
  sources_.sort([&](const Source& one, const Source& other) {
    return record.has_replica(one.feed.member().id) && !record.has_replica(other.feed.member().id);
  });
}

Result<bool> Sources::find_former_witnesses(const Record& record, Result<>& doubt) {
  if (!search_) search_.emplace(site_, url_);
  const auto [witnesses, is_complete] = CCR_TRY(search_->look(record));
  if (!is_complete) doubt = is_complete;
  const size_t known = sources_.size();
  for (const Member& witness : witnesses) {
    const auto is_it = [&](const Source& one) { return one.feed.member().id == witness.id; };
    if (std::ranges::none_of(sources_, is_it))
      sources_.push_back({Feed(site_.security, witness, url_), Clock::now()});
  }
  return sources_.size() > known;
}

Result<> Sources::outwait(const Result<>& doubt, bool is_pressed) {
  return in_doubt_ == InDoubt::kAcceptGap ? Result<>() : search_->outwait(doubt, is_pressed);
}

Result<Batch> Sources::read(Source& source, const Position& after, Index stored) const {
  Batch batch = CCR_TRY(source.feed.read_log(after, stored));
  if (batch.witness.generation != generation_)
    return fail("the witness on {} is on the other side of a forced recovery", source.feed.member().host);
  return batch;
}

// A former witness may never hear that its last entries were released, and later ones may be on no witness at
// all. But their checksums lead to the checkpoint of the next.
Result<std::optional<Batch>> Sources::read_up_to(const WitnessState& next, const Record& record,
                                                 const std::vector<Source*>& former, const Position& position,
                                                 Index stored) const {
  Result<std::optional<Batch>> nothing;
  Prelude prelude{next.checkpoint};
  for (const Member& member : record.members()) {
    if (!prelude.entries.empty()) break;
    Result<Prelude> answer = Feed(site_.security, member, url_).prelude(next.checkpoint);
    if (answer) prelude = std::move(*answer);
    if (!answer) nothing = tl::unexpected(answer.error());
  }
  std::vector<protocol::Entry>& entries = prelude.entries;
  const auto first =
      std::ranges::find_if(entries, [&](const protocol::Entry& one) { return one.follows(position); });
  if (first != entries.end()) return Batch{next, {first, entries.end()}};
  for (Source* source : former) {
    Result<std::optional<Batch>> batch = read_if_it_leads_to(source->feed, prelude.before, position, stored);
    if (batch && *batch) return batch;
    if (!batch) nothing = std::move(batch);
  }
  return nothing;
}

Result<std::optional<Batch>> Sources::read_after(const Record& record, const Position& position,
                                                 Index stored) {
  follow(record);
  past_gap_.reset();
  std::optional<Batch> batch = CCR_TRY(read_from_any(record, position, stored));
  if (batch) search_.reset();
  return batch;
}

Result<std::optional<Batch>> Sources::read_from_any(const Record& record, const Position& position,
                                                    Index stored) {
  Result<> doubt;  // that the log is lost
  bool is_pressed = false;
  std::optional<Batch> quiet;
  std::optional<WitnessState> resumption;  // of those that cannot continue, the one whose log begins next
  protocol::CopyId next_witness = 0;
  std::vector<Source*> former;
  Error obstacle{"it has no witness that is in sync"};
  ptrdiff_t undecided = std::ranges::count(record.members(), protocol::Role::kWitness, &Member::role);
  for (auto source = sources_.begin(); source != sources_.end(); ++source) {
    const protocol::CopyId id = source->feed.member().id;
    Result<Batch> batch = read(*source, position, stored);
    if (!batch) {
      obstacle = batch.error();
      if (!record.names(id))
        doubt = tl::unexpected(obstacle);  // its host may be restarting, or its disk be full for a moment
    } else if (!batch->witness.can_continue) {
      undecided -= record.names(id) ? 1 : 0;
      is_pressed |= record.names(id) && batch->witness.is_pressed;
      const auto distance = [&](const WitnessState& one) {
        return std::pair(one.checkpoint.index <= position.index, one.checkpoint.index);
      };
      if (!resumption || distance(batch->witness) < distance(*resumption)) {
        resumption = batch->witness;
        next_witness = resumption->checkpoint.index > position.index ? id : 0;
      }
    } else if (!batch->entries.empty() || (record.has_replica(id) && batch->witness.is_following)) {
      source->needed = Clock::now();
      sources_.splice(sources_.begin(), sources_, source);
      return std::move(*batch);
    } else if (record.has_replica(id)) {
      if (std::optional<Batch> last = read_to_floor(source->feed, record, position, stored)) return last;
      quiet = std::move(*batch);
    } else {
      former.push_back(&*source);
    }
  }
  if (quiet) return quiet;
  if (!resumption) return tl::unexpected(obstacle);
  Result<std::optional<Batch>> bridged = read_up_to(*resumption, record, former, position, stored);
  if (bridged && *bridged) return bridged;
  if (!bridged) doubt = tl::unexpected(bridged.error());
  if (CCR_TRY(find_former_witnesses(record, doubt))) return read_from_any(record, position, stored);
  Result<> is_settled = outwait(doubt, is_pressed);
  if (undecided > 0) return tl::unexpected(obstacle);
  CCR_TRY(is_settled);
  past_gap_ = next_witness;
  return std::nullopt;
}

Result<std::pair<Sources::Source*, WitnessState>> Sources::find_oldest(
    const std::function<bool(protocol::CopyId)>& counts, Result<>& doubt) {
  Result<std::pair<Source*, WitnessState>> oldest = fail("it has no witness that is in sync");
  for (Source& source : sources_) {
    if (!counts(source.feed.member().id)) continue;
    const Result<WitnessState> state = source.feed.state();
    if (!state) doubt = tl::unexpected(state.error());
    if (!state && !oldest) oldest = tl::unexpected(state.error());
    if (state && (!oldest || state->checkpoint.index < oldest->second.checkpoint.index))
      oldest = std::pair(&source, *state);
  }
  return oldest;
}

Result<Batch> Sources::read_oldest(const Record& record) {
  follow(record);
  const std::optional<protocol::CopyId> past_gap = std::exchange(past_gap_, std::nullopt);
  Result<> doubt;
  auto oldest = CCR_TRY(
      find_oldest([&](protocol::CopyId id) { return record.has_replica(id) || id == past_gap; }, doubt));
  if (!past_gap && oldest.second.has_merged_traffic && is_kept_from_start(record, url_)) {
    const Result<Batch> from_start = read(*oldest.first, Position(), 0);
    CCR_TRY(find_former_witnesses(record, doubt));
    oldest = CCR_TRY(find_oldest([](protocol::CopyId) { return true; }, doubt));
    if (oldest.second.has_merged_traffic)
      CCR_TRY(outwait(doubt, from_start && from_start->witness.is_pressed));
  }
  const Position& checkpoint = oldest.second.checkpoint;
  Batch batch = CCR_TRY(read(*oldest.first, checkpoint, checkpoint.index));
  if (batch.witness.checkpoint != checkpoint)
    return fail("the witness on {} has just merged its log", oldest.first->feed.member().host);
  search_.reset();
  return batch;
}

}  // namespace ccr::archive
