#include "archive/progress.h"

#include <spdlog/spdlog.h>

namespace ccr::archive {

void Progress::on_primary(const PrimaryState& state, Time asked) {
  constexpr size_t kMostAwaited = 64;
  has_served |= state.has_served;
  if (awaited_.size() == kMostAwaited) awaited_.pop_back();
  awaited_.emplace_back(asked, state);
}

// The word of a primary whose term has ended may have been stale. It counts once the witness has no more.
void Progress::on_step(const LogHeader& end, const Result<Shipper::Step>& step, Time began) {
  is_gone_ = !step && step.error().code == ENOENT;
  if (is_gone_ || end.number < last.number) {
    safe_until.reset();
    whole_until = 0;
    survey = {};
    based_era_ = 0;
  }
  wants_record |= !step || step->wants_record || end.workload != last.workload;
  last = end;
  ++steps;
  if (is_whole()) whole_through_ = {last.generation, last.after.index};
  if (!step || !is_own()) return;
  for (; !awaited_.empty(); awaited_.pop_front()) {
    const auto& [asked, primary] = awaited_.front();
    if (primary.generation < last.generation) continue;
    if (primary.generation > last.generation || asked > began || primary.released > last.after.mark() ||
        (step->has_more && primary.released.term != last.after.term))
      break;
    whole_until = primary.now;
    if (is_restorable() && is_whole() && audit_problem.empty()) safe_until = asked;
  }
}

void Progress::on_audit(const LogHeader& checked, const Audit::Finding& finding) {
  was_audited_ = true;
  damage = finding.damage;
  if (finding.base) {
    base = finding.base;
    base->manifest.parts = {};
    base->manifest.peers = {};
  } else if (!damage && base && base->manifest.era == checked.moment.era) {
    damage = Error{fmt::format("its {} is missing", manifest_name(base->id))};
  }
  if (damage) safe_until.reset();
}

void Progress::on_survey(const Mender::Outcome& outcome) {
  survey = outcome.survey;
  if (outcome.frees_images) based_era_ = survey.era;
}

// Up to an era's first moment a merge costs nothing, and a witness on a short disk may need one to get there.
std::optional<uint64_t> Progress::based(const LogHeader& end) const {
  if (end.workload != record.spec.id || end.generation != generation_of(record)) return std::nullopt;
  const bool is_before_first_moment =
      record.spec.conversion == end.conversion ? end.moment.era != end.era : record.term > end.after.term;
  if (is_before_first_moment) return record.spec.conversion;
  return based_era_ == end.era ? std::optional(end.conversion) : std::nullopt;
}

bool Progress::is_restorable() const {
  return base && !damage && last.workload == record.spec.id && base->manifest.era == last.era &&
         last.moment.era == last.era;
}

std::string Progress::obstacle() const {
  for (const std::string& problem : {log_problem, audit_problem, base_problem, hole_problem}) {
    if (!problem.empty()) return problem;
  }
  return primary_problem;
}

std::string Progress::problem() const {
  if (std::string failure = obstacle(); !failure.empty()) return failure;
  if (damage) return damage->message + ", so it needs a new base";
  if (is_own() && !was_audited_) return "it is being checked";
  if (!is_restorable()) return "it has no base yet";
  return is_whole() ? pruning_problem : "it is being checked";
}

// One that cannot see the store vouches for nothing, and leaves that to a twin that can.
ArchiverState Progress::state(Time now) const {
  ArchiverState state{.problem = problem(),
                      .is_broken = is_gone_ || damage || (was_audited_ && !base),
                      .claims = last.claims,
                      .is_replaced = standing_of(record, last) == Standing::kReplaced};
  if (safe_until && log_problem.empty() && audit_problem.empty()) state.lag_us = (now - *safe_until) / 1us;
  if (last.workload != record.spec.id) return state;
  state.conversion = last.conversion;
  state.generation = last.generation;
  if (whole_through_.first == last.generation) state.end = whole_through_.second;
  if (survey.era != 0) state.lacks = survey.describe_holes();
  return state;
}

Progress SharedProgress::get() const {
  const std::scoped_lock lock(mutex_);
  return progress_;
}

void SharedProgress::update(const std::function<void(Progress&)>& change) {
  const std::scoped_lock lock(mutex_);
  change(progress_);
  changed_.notify_all();
}

void SharedProgress::note_problem(std::string Progress::* which, const Result<>& outcome) {
  const std::string problem = outcome ? "" : outcome.error().message;
  std::unique_lock lock(mutex_);
  const bool was_well = std::exchange(progress_.*which, problem).empty();
  lock.unlock();
  if (was_well && !outcome) spdlog::warn("{}: {}", name_, problem);
  if (!was_well && outcome) spdlog::info("{}: its archive goes on", name_);
}

bool SharedProgress::wait(const std::function<bool(const Progress&)>& is_so, Duration limit,
                          const std::stop_token& stop) const {
  std::unique_lock lock(mutex_);
  changed_.wait_for(lock, stop, limit, [&] { return is_so(progress_); });
  return !stop.stop_requested();
}

}  // namespace ccr::archive
