#include "archive/base_keeper.h"

#include <spdlog/spdlog.h>

#include <semaphore>

#include "archive/base_writer.h"
#include "archive/pruning.h"
#include "archive/remote_witnesses.h"
#include "base/stop.h"
#include "base/units.h"

namespace ccr::archive {
namespace {

constexpr Duration kPollInterval = 125ms;
constexpr Duration kRetryInterval = 1s;
constexpr Duration kLongestRest = 1min;
constexpr int kRestPerFailedWork = 3;  // a base that keeps failing must not keep a witness busy
constexpr Duration kLongestPruningInterval = 1min;
constexpr int kRestPerFailedPruning = 100;  // each try reads a whole base
constexpr ptrdiff_t kBasesAtOnce = 4;       // in the process, so that they leave the link to the logs

std::counting_semaphore<> base_turns(kBasesAtOnce);

}  // namespace

Result<bool> BaseKeeper::audit() {
  const std::scoped_lock lock(audit_mutex_);
  const Progress known = progress_.get();
  const Result<Audit::Finding> finding = audit_.check_last_moment(known.last);
  progress_.note_problem(&Progress::audit_problem, finding.map([](const auto&) {}));
  next_audit_ = Clock::now() + (!finding || !finding->base ? kRetryInterval
                                : finding->is_finished     ? audit_.rest()
                                                           : 0s);
  if (!finding) return tl::unexpected(finding.error());
  std::optional<Error> damage;
  progress_.update([&](Progress& progress) {
    progress.on_audit(known.last, *finding);
    damage = progress.damage;
  });
  if (damage && !known.damage)
    spdlog::error("{}: its archive is damaged: {}", known.record.spec.name, damage->message);
  return finding->base && !damage && finding->is_finished;
}

void BaseKeeper::keep_auditing(const std::stop_token& stop) {
  const auto is_due = [this](const Progress& now) {
    return now.is_own() && Clock::now() >= next_audit_.load();
  };
  while (progress_.wait(is_due, kRetryInterval, stop)) {
    if (is_due(progress_.get())) std::ignore = audit();  // it notes its own failure
  }
}

// Pruning comes first, since a base may need the room.
void BaseKeeper::keep_bases(const std::stop_token& stop) {
  RemoteWitnesses witnesses(site_, archive_.url(), stop);
  Mender mender(archive_, witnesses);
  for (Time next_base{}; sleep_unless_stopped(kPollInterval, stop);) {
    prune_if_due();
    mend_if_due(mender, stop);
    const Time began = Clock::now();
    if (began < next_base) continue;
    const Result<> outcome = take_base_if_due(witnesses, stop);
    if (!outcome)
      next_base = Clock::now() +
                  std::clamp(kRestPerFailedWork * (Clock::now() - began), kRetryInterval, kLongestRest);
    if (!stop.stop_requested()) progress_.note_problem(&Progress::base_problem, outcome);
  }
}

void BaseKeeper::prune_if_due() {
  const Time began = Clock::now();
  if (!keep_ || began < next_pruning_) return;
  const Progress known = progress_.get();
  if (!known.is_own() || known.witnesses.empty()) return;
  const int64_t keep_us = *keep_ / 1us;
  const Result<bool> has_more =
      prune(archive_, known.witnesses.front().state.now - keep_us, known.age_us - keep_us);
  progress_.note_problem(&Progress::pruning_problem, has_more.map([](bool) {}));
  if (has_more == true) return;
  if (!known.survey.holes.empty()) next_mending_ = {};  // they may have gone
  next_pruning_ = Clock::now() + std::min(*keep_ / 4, kLongestPruningInterval);
  if (!has_more && has_more.error().code != EAGAIN)
    next_pruning_ += kRestPerFailedPruning * (Clock::now() - began);
}

void BaseKeeper::mend_if_due(Mender& mender, const std::stop_token& stop) {
  const Progress known = progress_.get();
  const bool has_news = known.survey.era != known.last.era && known.hole_problem.empty();
  if (!known.is_own() || (!has_news && Clock::now() < next_mending_)) return;
  const Result<Mender::Outcome> outcome = mender.step(known.record, known.last);
  if (stop.stop_requested()) return;
  next_mending_ = outcome && outcome->survey.is_settled() ? Time::max() : Clock::now() + kRetryInterval;
  if (!outcome) return progress_.note_problem(&Progress::hole_problem, tl::unexpected(outcome.error()));
  for (const Hole& hole : outcome->given_up) {
    spdlog::warn("{}: its archive has a gap for good, from {} to {}, since no witness has kept all of that",
                 known.record.spec.name, format_timestamp(hole.from), format_timestamp(hole.to));
  }
  progress_.update([&](Progress& progress) { progress.on_survey(*outcome); });
  progress_.note_problem(&Progress::hole_problem, outcome->is_done.map_error([](const Error& error) {
    return Error{"it looks for log or an image that no witness of the record has: " + error.message +
                 "; if that is lost for good, run `ccr archive --accept-gap`"};
  }));
}

Result<> BaseKeeper::take_base_if_due(Witnesses& witnesses, const std::stop_token& stop) {
  const auto plan = [&](const Progress& known) -> std::optional<BasePlan> {
    if (!known.is_own() || !known.log_problem.empty()) return std::nullopt;
    if (known.last.moment.era != known.last.era) return std::nullopt;  // no audit would find that base yet
    return plan_base(known.last, known.base, known.witnesses, keep_, known.damage.has_value());
  };
  const auto take = [&]() -> Result<> {
    CCR_TRY(audit());  // another archiver may have stored one
    const Progress known = progress_.get();
    std::optional<BasePlan> due = plan(known);
    if (!due) return {};
    due->as_stored &= !log_lacks_image_;
    const Result<Base> taken = take_base(witnesses, *due, known, stop);
    log_lacks_image_ = !taken && taken.error().code == ERANGE;
    if (!taken) return fail("cannot take a base from {}: {}", due->witness.host, taken.error().message);
    spdlog::info("{}: stored a base of {}", known.record.spec.name, format_size(taken->manifest.bytes));
    if (due->is_first) next_mending_ = {};
    CCR_TRY(audit());
    const Progress after = progress_.get();
    if (after.damage) return tl::unexpected(*after.damage);
    if (after.last.era == known.last.era && !after.is_restorable())
      return fail("its new base cannot be used yet");
    return {};
  };
  if (!plan(progress_.get()) || !base_turns.try_acquire()) return {};
  Result<> outcome = take();
  base_turns.release();
  return outcome;
}

Result<Base> BaseKeeper::take_base(Witnesses& witnesses, const BasePlan& plan, const Progress& begun,
                                   const std::stop_token& stop) const {
  Feed primary(site_.security, begun.record.primary, archive_.url());
  if (!plan.is_first) CCR_TRY(primary.peers());  // fail early
  // An idle workload's base would otherwise begin at the same object as the one that it is to replace.
  if (!plan.is_first && !plan.as_stored) {
    if (const Result<protocol::Mark> closed = primary.close_epoch())
      CCR_TRY(await_entry(begun.last, closed->index, stop));
  }
  Base taken;
  const auto store = [&](backup::FileReader& image) -> Result<> {
    const backup::Head head = CCR_TRY(image.read_head());
    const backup::Description& description = head.description;
    // A workload that is down must get its first base all the same.
    const Progress now = progress_.get();
    Result<Peers> peers = Feed(site_.security, now.record.primary, archive_.url()).peers();
    if (!peers && !plan.is_first) return tl::unexpected(peers.error());

    LogHeader last = begun.last;
    last.age_us = now.age_us;
    BaseWriter base(archive_, last, (description.unix_ms + 1) * 1000);
    CCR_TRY(base.copy(head, image));
    const Number end =
        CCR_TRY(await_entry(last, std::max(description.position.index, description.exact_from), stop));
    taken = CCR_TRY(base.commit(description, std::move(peers).value_or(Peers()), end));
    return {};
  };
  CCR_TRY(witnesses.read_image(plan.witness, plan.as_stored, store));
  return taken;
}

// Returns the log's last object, once that run has the entry or has ended. Other workloads wait for this
// one's turn.
Result<Number> BaseKeeper::await_entry(const LogHeader& begun, protocol::Index index,
                                       const std::stop_token& stop) const {
  protocol::Index reached = begun.after.index;
  for (Time grew = Clock::now(); Clock::now() - grew < kLongestRest;) {
    const Progress now = progress_.get();
    if (now.last.run != begun.run || now.last.after.index >= index) return now.last.number;
    if (!now.is_own() || now.last.is_handed_over) break;
    if (std::exchange(reached, now.last.after.index) != now.last.after.index) grew = Clock::now();
    if (!sleep_unless_stopped(kPollInterval, stop)) return fail("interrupted");
  }
  return fail("the log does not reach entry {}", index);
}

}  // namespace ccr::archive
