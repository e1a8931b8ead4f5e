#include "archive/archiver.h"

#include <spdlog/spdlog.h>

#include <semaphore>

#include "archive/pruning.h"
#include "backup/links.h"
#include "base/hash.h"
#include "base/stop.h"
#include "base/thread.h"
#include "base/units.h"

namespace ccr::archive {
namespace {

using protocol::Lookup;
using protocol::Member;
using protocol::Record;

constexpr Duration kObjectInterval = 250ms;  // the lag, against the requests
constexpr Duration kMarkDelay = 200ms;       // until a quiet witness has its last release on its disk
constexpr Duration kReportInterval = 1s;
constexpr Duration kLookupInterval = 3s;
constexpr Duration kRetryInterval = 1s;
constexpr Duration kLongestRest = 1min;
constexpr int kRestPerFailedWork = 3;  // a base that keeps failing must not keep a witness busy
constexpr Duration kLongestPruningInterval = 1min;
constexpr ptrdiff_t kBasesAtOnce = 4;  // in the process, so that they leave the link to the logs

std::counting_semaphore<> base_turns(kBasesAtOnce);

tl::unexpected<Error> is_a_strangers(const Archive& archive) {
  return fail("{} has the history of another workload of that name; choose another URL", archive.url());
}

}  // namespace

bool Archiver::Progress::is_restorable() const {
  return base && last.workload == record.spec.id && base->manifest.era == last.era &&
         last.moment.era == last.era && last.moment.index >= base->manifest.usable_from;
}

std::string Archiver::Progress::problem() const {
  if (!log_problem.empty()) return log_problem;
  return base_problem.empty() && !is_restorable() ? "it has no base yet" : base_problem;
}

Archiver::Archiver(const Site& site, Archive archive, Record record, const Options& options)
    : site_(site),
      archive_(std::move(archive)),
      spec_(record.spec),
      options_(options),
      progress_{std::move(record)} {}

Archiver::Progress Archiver::progress() const {
  const std::scoped_lock lock(mutex_);
  return progress_;
}

void Archiver::update(const Update& change) {
  const std::scoped_lock lock(mutex_);
  change(progress_);
}

void Archiver::note_problem(std::string Progress::* which, const Result<>& outcome) {
  const std::string problem = outcome ? "" : outcome.error().message;
  bool was_well = false;
  update([&](Progress& progress) { was_well = std::exchange(progress.*which, problem).empty(); });
  if (was_well && !outcome) spdlog::warn("{}: {}", spec_.name, problem);
  if (!was_well && outcome) spdlog::info("{}: its archive goes on", spec_.name);
}

Result<> Archiver::run(const std::stop_token& stop) {
  if (!progress().record.has_notaries()) return fail("an archive needs ccr 0.5 on every host and gateway");
  Result<> usable = archive_.last().and_then([&](const LogObject& last) -> Result<> {
    if (standing_of(progress().record, last.header) == Standing::kStranger) return is_a_strangers(archive_);
    if (last.header.number == 0) CCR_TRY(check_may_begin(progress().record, archive_.url()));
    return archive_.check_conditional_writes();
  });
  if (!usable && usable.error().code != EAGAIN) return usable;
  spdlog::info("{}: archiving to {}", spec_.name, archive_.url());
  const std::jthread watcher = CCR_TRY(start_thread([this](const std::stop_token& end) { watch(end); }));
  const std::jthread bases = CCR_TRY(start_thread([this](const std::stop_token& end) { tend_bases(end); }));
  return ship(stop);
}

Result<> Archiver::ship(const std::stop_token& stop) {
  Sources sources(site_, archive_.url());
  Shipper shipper(archive_, sources);
  const Time phase{
      Duration(random_id() % kObjectInterval.count())};  // so that a rack's reads do not come together
  for (Time next = Clock::now(); !is_deleted_;) {
    const bool is_last = !sleep_unless_stopped(next - Clock::now(), stop);
    if (is_last) std::this_thread::sleep_for(kMarkDelay);
    const Time began = Clock::now();
    const Progress known = progress();
    const Result<Shipper::Step> step = shipper.step(known.record, began);
    const LogHeader& last = shipper.last();
    if (last.run == last.number && last.number != known.last.number && last.cause == RunCause::kGap)
      spdlog::warn("{}: its archive has a gap, since no witness had kept the log", spec_.name);
    update([&](Progress& progress) {
      progress.last = last;
      if (step && !step->has_more && progress.is_restorable())
        progress.peak_lag = Clock::now() - std::exchange(progress.safe_until, began).value_or(began);
      wants_record_ |= !step || step->wants_record || last.workload != known.last.workload;
      record_wanted_.notify_one();
    });
    const Standing standing = step ? step->standing : Standing::kOwner;
    if (standing == Standing::kStranger) return is_a_strangers(archive_);
    const Result<> outcome = standing == Standing::kReplaced ? give_way() : step.map([](const auto&) {});
    if (standing == Standing::kReplaced && outcome) return {};
    note_problem(&Progress::log_problem, outcome);
    if (is_last) return outcome ? shipper.seal() : Result<>();
    next = step && step->has_more ? began : began + kObjectInterval - (began - phase) % kObjectInterval;
  }
  spdlog::info("{}: it is deleted, and its archive stays", spec_.name);
  return shipper.seal();
}

Result<> Archiver::give_way() {
  CCR_TRY(suspend(site_, spec_, archive_.url()));
  const std::string text = "halted, since another site has taken it over through " + archive_.url();
  spdlog::warn("{}: {}", spec_.name, text);
  std::ignore =
      site_.directory.add_event({.workload = spec_.name, .text = text});  // `ccr status` says so too
  return {};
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
      if (wanted != enlisted && enlist(site_, spec_, note)) enlisted = wanted;
    }
    tell_hosts(feeds);
    std::unique_lock lock(mutex_);
    record_wanted_.wait_for(lock, stop, kReportInterval, [this] { return wants_record_; });
    if (!std::exchange(wants_record_, false) && Clock::now() < next_lookup) continue;
    lock.unlock();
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
  if (found.state == Lookup::State::kFound && rank_of(found.record) > rank_of(known))
    update([&](Progress& progress) { progress.record = found.record; });
  return {};
}

void Archiver::tell_hosts(std::map<protocol::CopyId, Feed>& feeds) {
  const Progress known = progress();
  const Record& record = known.record;
  const std::vector<Member> members = record.members();
  std::erase_if(feeds,
                [&](const auto& one) { return std::ranges::count(members, one.second.member()) == 0; });
  std::vector<Witness> witnesses;
  for (const Member& member : members) {
    Feed& feed = feeds.try_emplace(member.id, site_.security, member, archive_.url()).first->second;
    if (member.role != protocol::Role::kWitness) continue;
    const bool has_place = known.last.workload == spec_.id && known.last.generation == generation_of(record);
    const Result<WitnessState> state = has_place ? feed.keep_log(known.last.after.index) : feed.state();
    if (state && record.has_replica(member.id))
      witnesses.insert(member.host == record.primary.host ? witnesses.end() : witnesses.begin(),
                       {member, *state});
  }
  update([&](Progress& progress) { progress.witnesses = witnesses; });
  if (record.primary.id == 0) return;
  const Progress now = progress();
  ArchiverState state{.problem = now.problem()};
  if (now.safe_until) state.lag_us = std::max(Clock::now() - *now.safe_until, now.peak_lag) / 1us;
  if (now.last.workload == spec_.id) state.conversion = now.last.conversion;
  std::ignore = feeds.at(record.primary.id).report(state);  // or it reports the silence
}

void Archiver::tend_bases(const std::stop_token& stop) {
  Time next_pruning{};
  const auto tend = [&]() -> Result<> {
    CCR_TRY(take_base_if_due(stop));
    const Progress known = progress();
    if (!options_.keep || Clock::now() < next_pruning || !known.is_restorable() || known.witnesses.empty())
      return {};
    if (!CCR_TRY(prune(archive_, known.witnesses.front().state.now - *options_.keep / 1us)))
      next_pruning = Clock::now() + std::min(*options_.keep / 4, kLongestPruningInterval);
    return {};
  };
  for (Duration rest{}; sleep_unless_stopped(rest, stop);) {
    const Time began = Clock::now();
    const Result<> outcome = tend();
    rest = outcome ? kObjectInterval / 2
                   : std::clamp(kRestPerFailedWork * (Clock::now() - began), kRetryInterval, kLongestRest);
    if (!stop.stop_requested()) note_problem(&Progress::base_problem, outcome);
  }
}

void Archiver::note_base(BaseWriter::Base base) {
  base.manifest.parts = {};
  base.manifest.peers = {};
  update([&](Progress& progress) { progress.base = std::move(base); });
}

Result<> Archiver::take_base_if_due(const std::stop_token& stop) {
  Progress known;
  const auto plan = [&] {
    known = progress();
    const bool is_own = known.last.workload == spec_.id && known.last.owner == spec_.id;
    return is_own ? plan_base(known.last, known.base, known.witnesses, options_.keep) : std::nullopt;
  };
  if (!plan()) return {};
  if (const std::vector<BaseId> stored = CCR_TRY(archive_.bases()); !stored.empty()) {  // by any archiver
    const BaseId newest = std::ranges::max(stored, {}, &BaseId::time);
    Result<Manifest> manifest = archive_.read(newest);
    if (!manifest && manifest.error().code == EAGAIN) return tl::unexpected(manifest.error());
    if (manifest) note_base({newest, std::move(*manifest)});  // a damaged one is as good as none
  }
  const std::optional<BasePlan> due = plan();
  if (!due || !base_turns.try_acquire()) return {};
  Result<BaseWriter::Base> taken = take_base(*due, known, stop);
  base_turns.release();
  if (!taken) return fail("cannot take a base from {}: {}", due->witness.host, taken.error().message);
  spdlog::info("{}: stored a base of {}", spec_.name, format_size(taken->manifest.bytes));
  note_base(std::move(*taken));
  return {};
}

Result<BaseWriter::Base> Archiver::take_base(const BasePlan& plan, const Progress& begun,
                                             const std::stop_token& stop) const {
  if (!plan.is_first)
    CCR_TRY(Feed(site_.security, begun.record.primary, archive_.url()).peers());  // fail early
  net::BlockingLink link = CCR_TRY(backup::dial(site_.security, plan.witness.address, backup::kTakePurpose));
  const std::stop_callback hang_up(stop, link.canceller());
  CCR_TRY(link.send_json({{"copy", plan.witness.id}, {"floor", 0}, {"as_stored", plan.as_stored}}));
  backup::FileReader reader(backup::receive_file(link));
  const backup::Head head = CCR_TRY(reader.read_head());
  const backup::Description& description = head.description;
  // A workload that is down must get its first base all the same.
  Result<Peers> peers = Feed(site_.security, progress().record.primary, archive_.url()).peers();
  if (!peers && !plan.is_first) return tl::unexpected(peers.error());

  BaseWriter base(archive_, begun.last, (description.unix_ms + 1) * 1000);
  backup::FileWriter writer(std::bind_front(&BaseWriter::write, &base));
  CCR_TRY(writer.write_head(head));
  while (const std::optional<backup::Block> block = CCR_TRY(reader.next_block()))
    CCR_TRY(writer.write_block(block->number, block->encoded));
  CCR_TRY(writer.finish());

  const protocol::Index needed = std::max(description.position.index, description.exact_from);
  LogHeader last = progress().last;
  for (; last.run == begun.last.run && last.after.index < needed; last = progress().last) {
    if (!sleep_unless_stopped(kObjectInterval / 2, stop)) return fail("interrupted");
  }
  return base.commit(description, std::move(peers).value_or(Peers()), last.number);
}

}  // namespace ccr::archive
