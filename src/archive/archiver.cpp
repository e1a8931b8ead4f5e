#include "archive/archiver.h"

#include <spdlog/spdlog.h>

#include "archive/contacts.h"
#include "archive/remote_witnesses.h"
#include "base/hash.h"
#include "base/stop.h"
#include "base/thread.h"

namespace ccr::archive {
namespace {

using protocol::Lookup;
using protocol::Member;
using protocol::Record;

constexpr Duration kObjectInterval = 250ms;  // the lag, against the requests
constexpr Duration kMarkDelay = 200ms;       // until a quiet witness has its last release on its disk
constexpr Duration kReportInterval = 1s;
constexpr Duration kLookupInterval = 3s;

tl::unexpected<Error> is_a_strangers(const Archive& archive) {
  return fail("{} has the history of another workload of that name; choose another URL", archive.url());
}

// A `create` that fails before anybody is served gives its claim back, which it cannot once a run has
// followed that.
Result<bool> may_be_undone(const Site& site, const Progress& known) {
  if (known.has_served || known.record.is_suspended() || known.record.term > 1 ||
      !known.record.halted.empty())
    return false;
  const protocol::Spec& spec = known.record.spec;
  return !known.record.is_full() ||
         std::ranges::any_of(CCR_TRY(site.directory.gateways()), [&](const directory::GatewayInfo& gateway) {
           return gateway.is_meant_for(spec) && std::ranges::count(gateway.serving, spec.id) == 0;
         });
}

}  // namespace

Archiver::Archiver(const Site& site, Archive archive, const Record& record, const Options& options)
    : site_(site), archive_(std::move(archive)), spec_(record.spec), options_(options), progress_(record) {}

Result<> Archiver::run(const std::stop_token& stop) {
  if (!progress().record.has_notaries()) return fail("an archive needs ccr 0.5 on every host and gateway");
  Result<> usable = archive_.last_to_follow().and_then([&](const LogObject& last) -> Result<> {
    if (standing_of(progress().record, last.header) == Standing::kStranger) return is_a_strangers(archive_);
    if (last.header.number == 0) CCR_TRY(check_may_begin(progress().record, archive_.url()));
    if (standing_of(progress().record, last.header) == Standing::kReplaced) return {};  // it need only halt
    return archive_.check_conditional_writes();
  });
  // `--keep` may make room in a store that is full.
  if (!usable && !std::set{EAGAIN, ENOSPC, EDQUOT}.contains(usable.error().code)) return usable;
  spdlog::info("{}: archiving to {}", spec_.name, archive_.url());
  const std::jthread watcher = CCR_TRY(start_thread([this](const std::stop_token& end) { watch(end); }));
  const std::jthread teller =
      CCR_TRY(start_thread([this](const std::stop_token& end) { keep_primary_told(end); }));
  const std::jthread auditor =
      CCR_TRY(start_thread([this](const std::stop_token& end) { bases_.keep_auditing(end); }));
  const std::jthread bases =
      CCR_TRY(start_thread([this](const std::stop_token& end) { bases_.keep_bases(end); }));
  return ship(stop);
}

Result<Shipper::Step> Archiver::ship_once(Shipper& shipper, Sources& sources, Time now) {
  CCR_TRY(shipper.refresh(now));
  const Progress known = progress();
  const LogHeader& last = shipper.last();
  if (last.number < known.last.number) return fail("{} has lost its newest objects", archive_.url());
  if (last.owner == spec_.id && last.workload != spec_.id && CCR_TRY(may_be_undone(site_, known)))
    return Shipper::Step{.wants_record = true};
  sources.set_based(known.based(last));
  const Shipper::Step step = CCR_TRY(shipper.step(known.record, now, known.whole_until));
  if (last.owner == spec_.id && contacts_in(known.record) != stored_contacts_) {
    CCR_TRY(store_contacts(archive_, known.record));
    stored_contacts_ = contacts_in(known.record);
  }
  if (last.number == known.last.number) return step;
  if (last.run == last.number && last.number > 1 && last.cause == RunCause::kGap)
    spdlog::warn("{}: its archive has a gap, since no witness in reach had kept the log", spec_.name);
  if (step.standing == Standing::kReplaced && last.claims != known.last.claims)
    spdlog::warn("{}: another site has claimed {}", spec_.name, archive_.url());
  return step;
}

Result<> Archiver::ship(const std::stop_token& stop) {
  RemoteWitnesses witnesses(site_, archive_.url());
  Sources sources(witnesses, archive_.url());
  Shipper shipper(archive_, sources, options_.passes_marks);
  const Time phase{
      Duration(random_id() % kObjectInterval.count())};  // so that a rack's reads do not come together
  bool was_listed = false;
  for (Time next = Clock::now(); !is_deleted_;) {
    const bool is_last = !sleep_unless_stopped(next - Clock::now(), stop);
    if (is_last) std::this_thread::sleep_for(kMarkDelay);
    const Time began = Clock::now();
    const Result<Shipper::Step> step = ship_once(shipper, sources, began);
    progress_.update([&](Progress& progress) {
      progress.age_us = shipper.age_us(began);
      progress.on_step(shipper.last(), step, began);
    });
    const Standing standing = step ? step->standing : Standing::kOwner;
    if (standing == Standing::kStranger) return is_a_strangers(archive_);
    // After `--forget`, the next archiver may begin anew.
    was_listed |= has_enlisted_;  // and the record is from after that
    const bool is_listed = is_enlisted(progress().record, archive_.url());
    was_listed |= is_listed;
    if (!step && step.error().code == ENOENT && was_listed && !is_listed) return tl::unexpected(step.error());
    const Result<> outcome =
        standing == Standing::kReplaced ? give_way(shipper.last().claims) : step.map([](const auto&) {});
    if (standing == Standing::kReplaced && outcome) return {};
    progress_.note_problem(&Progress::log_problem, outcome);
    if (is_last) return outcome ? shipper.seal() : Result<>();
    next = step && step->has_more ? began : began + kObjectInterval - (began - phase) % kObjectInterval;
  }
  spdlog::info("{}: it is deleted, and its archive stays", spec_.name);
  return shipper.seal();
}

Result<> Archiver::give_way(uint64_t claims) {
  if (halted_for_ != claims) CCR_TRY(suspend(site_, spec_, archive_.url(), Cause::kClaim));
  halted_for_ = claims;
  CCR_TRY(check_stopped(site_, spec_));
  const std::string text = "halted, since another site has taken it over through " + archive_.url();
  spdlog::warn("{}: {}", spec_.name, text);
  std::ignore =
      site_.directory.add_event({.workload = spec_.name, .text = text});  // `ccr status` says so too
  return {};
}

// It needs no etcd, so a primary hears of a claim while that is down too.
void Archiver::keep_primary_told(const std::stop_token& stop) {
  std::optional<Feed> feed;
  uint64_t steps = 0;
  while (progress_.wait([&](const Progress& now) { return now.steps != steps; }, kReportInterval, stop)) {
    const Progress known = progress();
    steps = known.steps;
    if (const ArchiverState state = known.state(Clock::now()); state.is_replaced) {
      for (const Member& member :
           known.record.members())  // any of them may be all that a restore starts from
        std::ignore = Feed(site_.security, member, archive_.url()).report(state);
    }
    if (known.record.primary.id == 0) {
      progress_.update([](Progress& progress) { progress.primary_problem = "it has no primary"; });
      continue;
    }
    if (!feed || feed->member() != known.record.primary)
      feed.emplace(site_.security, known.record.primary, archive_.url());
    const Time asked = Clock::now();
    const Result<std::optional<PrimaryState>> answer = feed->primary_state();
    progress_.update([&](Progress& progress) {
      progress.primary_problem = answer ? "" : answer.error().message;
      if (answer)
        progress.on_primary(answer->value_or(PrimaryState{.generation = generation_of(known.record)}), asked);
    });
    std::ignore = feed->report(progress().state(Clock::now()));  // or it reports the silence
  }
}

// Without etcd it goes on with the record that it has.
void Archiver::watch(const std::stop_token& stop) {
  std::map<protocol::CopyId, Feed> feeds;
  std::pair<protocol::ArchiveNote, protocol::GenerationId>
      enlisted;  // a forced recovery may go back to before it
  for (Time next_lookup = Clock::now() + kLookupInterval; !stop.stop_requested();) {
    if (options_.max_lag) {
      const Progress known = progress();
      const protocol::ArchiveNote note{archive_.url(), static_cast<uint64_t>(*options_.max_lag / 1us),
                                       known.last.workload == spec_.id};
      const std::pair wanted(note, generation_of(known.record));
      // One that was forgotten while its store was away is expected again once it works.
      const bool is_back =
          !is_enlisted(known.record, note.url) && known.safe_until > Clock::now() - kReportInterval;
      if ((wanted != enlisted || is_back) && enlist(site_, spec_, note)) {
        enlisted = wanted;
        if (read_record()) has_enlisted_ = true;
      }
    }
    tell_replicas(feeds);
    if (!progress_.wait(&Progress::wants_record, kReportInterval, stop)) return;
    bool is_wanted = false;
    progress_.update([&](Progress& progress) { is_wanted = std::exchange(progress.wants_record, false); });
    if (!is_wanted && Clock::now() < next_lookup) continue;
    std::ignore = read_record();
    next_lookup = Clock::now() + kLookupInterval;
  }
}

Result<> Archiver::read_record() {
  const Record known = progress().record;
  Lookup found = CCR_TRY(site_.directory.lookup(spec_.name, spec_.id));
  if (found.state == Lookup::State::kFound && found.record != known)
    found = CCR_TRY(site_.notaries.seal(found, known));
  is_deleted_ = found.state == Lookup::State::kDeleted;
  progress_.update([&](Progress& progress) {
    if (found.state == Lookup::State::kFound && rank_of(found.record) > rank_of(progress.record))
      progress.record = found.record;
  });
  return {};
}

// The standby's host must know the lag at a failover.
void Archiver::tell_replicas(std::map<protocol::CopyId, Feed>& feeds) {
  const Progress known = progress();
  const Record& record = known.record;
  const std::vector<Member> members = record.members();
  std::erase_if(feeds,
                [&](const auto& one) { return std::ranges::count(members, one.second.member()) == 0; });
  std::vector<Witness> witnesses;
  for (const Member& member : members) {
    Feed& feed = feeds.try_emplace(member.id, site_.security, member, archive_.url()).first->second;
    if (member.role == protocol::Role::kStandby) std::ignore = feed.report(progress().state(Clock::now()));
    if (member.role != protocol::Role::kWitness) continue;
    const bool has_place = known.last.workload == spec_.id && known.last.generation == generation_of(record);
    const Result<WitnessState> state =
        has_place ? feed.keep_log({known.last.after.index, known.based(known.last)}) : feed.state();
    if (state && record.has_replica(member.id))
      witnesses.insert(member.host == record.primary.host ? witnesses.end() : witnesses.begin(),
                       {member, *state});
  }
  progress_.update([&](Progress& progress) { progress.witnesses = witnesses; });
}

}  // namespace ccr::archive
