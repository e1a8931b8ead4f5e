#include "protocol/record/legacy_note.h"

#include "protocol/timing.h"

namespace ccr::protocol {
namespace {

constexpr Duration kDiskHasStoppedAfter = 250ms;

}  // namespace

// While replies wait for a replica, the last note is repeated, so that a stopped disk adds nothing to that
// pause.
void LegacyNote::tick(Index acknowledged, Time now) {
  waited_ += std::min(now - std::exchange(ticked_, now), kLease);  // more is this process's own stall
  for (; !epochs_.empty() && epochs_.front().end <= acknowledged; epochs_.pop_front()) due_ = epochs_.front();
  if (is_asking_) {
    has_stopped_ |= waited_ >= kDiskHasStoppedAfter;
  } else if (asked_ < due_.end || (asked_ != 0 && !epochs_.empty() && waited_ >= kDiskHasStoppedAfter / 2)) {
    is_asking_ = true;
    asked_ = due_.end;
    waited_ = {};
    context_.environment.sync_progress({term_, asked_}, {context_.record().generation, term_, due_.progress});
  }
}

void LegacyNote::on_synced(const Mark& mark) {
  if (mark != Mark{term_, asked_}) return;
  is_asking_ = false;
  synced_ = asked_;
  has_stopped_ = waited_ >= kDiskHasStoppedAfter;
}

}  // namespace ccr::protocol
