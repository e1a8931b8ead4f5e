#include "protocol/replication/stopgap.h"

#include "protocol/timing.h"

namespace ccr::protocol {
namespace {

constexpr Duration kProbeInterval = 1s;
constexpr Duration kRetryAfter = 250ms;

}  // namespace

bool Stopgap::can_go_on(const Holding& holding) const {
  return holding.doubled != 0 && holding.log.base().index <= reach(holding);
}

bool Stopgap::has_failed(Time now) const {
  return now < failed_until_ || has_stalled(now, kDropReplicaAfter);
}

// With nothing to write it tests the disk, since replies may be waiting for a witness that it cannot take.
void Stopgap::tick(const Holding& holding, Time now) {
  if (writing_ || (has_failed(now) && now - began_ < kRetryAfter)) return;
  const Log& log = holding.log;
  const Index after = can_go_on(holding) ? reach(holding) : log.last().index;
  if (after == log.last().index && !has_failed(now) && now - began_ < kProbeInterval) return;
  std::vector<Entry> entries;
  for (Index last = after; last < log.last().index && log.bytes_between(after, last) < kStopgapBatchBytes;)
    entries.push_back(log.entry(++last));
  writing_ = entries.empty() ? written_ : entries.back().position.index;
  began_ = now;
  environment_->write_stopgap(term_, log.position(after).mark(), std::move(entries));
}

void Stopgap::on_written(Term term, const Result<>& outcome, Time now) {
  if (term != term_ || !writing_) return;
  if (outcome) written_ = *writing_;
  writing_.reset();
  const bool is_late = outcome && now - began_ >= kLogIsSlowAfter;
  if (!outcome && failed_until_ == Time())
    environment_->note("cannot keep a stopgap log: " + outcome.error().message);
  if (is_late && slow_until_ == Time())
    environment_->note("its stopgap log is slow, and replies may wait for it");
  const Time next_test = now + kProbeInterval + kDropReplicaAfter;
  failed_until_ = outcome ? Time() : next_test;
  slow_until_ = is_late ? next_test : Time();
}

}  // namespace ccr::protocol
