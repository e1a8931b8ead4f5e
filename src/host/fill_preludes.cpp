#include "host/fill_preludes.h"

namespace ccr::host {
namespace {

constexpr uint64_t kMostBytesEach = 16 * kMiB;
constexpr uint64_t kMostBytes = 64 * kMiB;
constexpr size_t kMostPreludes = 1000;

}  // namespace

void FillPreludes::note(protocol::WorkloadId workload, const protocol::Log& log) {
  const protocol::Index last = log.last().index;
  protocol::Index after = last;
  while (after > log.base().index && !log.entry(after).is_spilled() &&
         log.bytes_between(after - 1, last) <= kMostBytesEach)
    --after;
  if (after == last) return;
  Kept kept{workload, log.bytes_between(after, last), {log.position(after)}};
  while (after < last) kept.prelude.entries.push_back(log.entry(++after));

  const std::scoped_lock lock(mutex_);
  bytes_ += kept.bytes;
  kept_.push_back(std::move(kept));
  for (; bytes_ > kMostBytes || kept_.size() > kMostPreludes; kept_.pop_front())
    bytes_ -= kept_.front().bytes;
}

std::optional<FillPreludes::Prelude> FillPreludes::find(protocol::WorkloadId workload,
                                                        const protocol::Position& end) {
  const std::scoped_lock lock(mutex_);
  for (const Kept& kept : kept_) {
    if (kept.workload == workload && kept.prelude.entries.back().position == end) return kept.prelude;
  }
  return std::nullopt;
}

}  // namespace ccr::host
