#include "archive/sources.h"

#include "control/client.h"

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

// Those that were replaced stay until the archive has their log. A registration shows them a little late.
Result<bool> Sources::find_former_witnesses(const Record& record) {
  std::set<std::string> addresses;
  for (const Member& member : record.members()) addresses.insert(member.address);
  for (const directory::HostInfo& host : CCR_TRY(site_.directory.hosts())) {
    if (std::ranges::count(host.spares, record.spec.id, &directory::Spare::workload) > 0)
      addresses.insert(host.address);
  }
  const size_t known = sources_.size();
  for (const std::string& address : addresses) {
    const Result<control::HostReport> report =
        control::Client(site_.security, address).report(record.spec.id);
    if (!report) continue;
    for (const control::CopyReport& copy : report->copies) {
      const auto is_it = [&](const Source& one) { return one.feed.member().id == copy.member.id; };
      if (copy.member.role != protocol::Role::kWitness || record.names(copy.member.id) ||
          std::ranges::any_of(sources_, is_it))
        continue;
      Feed feed(site_.security, copy.member, url_);
      if (feed.state().value_or(WitnessState()).was_recorded)
        sources_.push_back({std::move(feed), Clock::now()});
    }
  }
  return sources_.size() > known;
}

Result<Batch> Sources::read(Source& source, const Position& after, Index stored) const {
  Batch batch = CCR_TRY(source.feed.read_log(after, stored));
  if (batch.witness.generation != generation_)
    return fail("the witness on {} is on the other side of a forced recovery", source.feed.member().host);
  return batch;
}

// A former witness may never hear that its last entries were released, and later ones may be on no witness at
// all. But their checksums lead to the checkpoint of the next.
std::optional<Batch> Sources::read_up_to(const WitnessState& next, const Record& record,
                                         const std::vector<Source*>& former, const Position& position,
                                         Index stored) const {
  Prelude prelude{next.checkpoint};
  for (const Member& member : record.members()) {
    if (prelude.entries.empty())
      prelude = Feed(site_.security, member, url_).prelude(next.checkpoint).value_or(prelude);
  }
  std::vector<protocol::Entry>& entries = prelude.entries;
  const auto first =
      std::ranges::find_if(entries, [&](const protocol::Entry& one) { return one.follows(position); });
  if (first != entries.end()) return Batch{next, {first, entries.end()}};
  for (Source* source : former) {
    Result<Batch> batch = source->feed.read_log(position, stored, prelude.before.index);
    if (batch && !batch->entries.empty() && batch->entries.back().position == prelude.before)
      return std::move(*batch);
  }
  return std::nullopt;
}

Result<std::optional<Batch>> Sources::read_after(const Record& record, const Position& position,
                                                 Index stored) {
  follow(record);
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
      undecided += record.names(id) ? 0 : 1;  // its host may be restarting, or its disk be full for a moment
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
  if (std::optional<Batch> batch = read_up_to(*resumption, record, former, position, stored)) return batch;
  if (undecided > 0) return tl::unexpected(obstacle);
  if (CCR_TRY(find_former_witnesses(record))) return read_after(record, position, stored);
  past_gap_ = next_witness;
  return std::nullopt;
}

Result<Batch> Sources::read_oldest(const Record& record) {
  follow(record);
  Result<std::pair<Source*, Position>> oldest = fail("it has no witness that is in sync");
  const protocol::CopyId past_gap = std::exchange(past_gap_, 0);
  for (Source& source : sources_) {
    if (const protocol::CopyId id = source.feed.member().id; !record.has_replica(id) && id != past_gap)
      continue;
    const Result<WitnessState> state = source.feed.state();
    if (!state && !oldest) oldest = tl::unexpected(state.error());
    if (state && (!oldest || state->checkpoint.index < oldest->second.index))
      oldest = std::pair(&source, state->checkpoint);
  }
  const auto [source, checkpoint] = CCR_TRY(oldest);
  Batch batch = CCR_TRY(read(*source, checkpoint, checkpoint.index));
  if (batch.witness.checkpoint != checkpoint)
    return fail("the witness on {} has just merged its log", source->feed.member().host);
  return batch;
}

}  // namespace ccr::archive
