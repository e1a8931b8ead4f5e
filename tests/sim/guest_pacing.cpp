#include "tests/sim/guest_pacing.h"

namespace ccr::sim {

Time GuestPacing::settle(Primary& primary, const ToyGuest& guest, Time now) {
  if (paced_) pacing_ = pacer_.pacing(epoch_.closed, primary.gateways().unreleased_epochs(), 0, now);
  pacing_.paused = primary.guest_must_pause(now) || !primary.has_room();
  pacing_.one_event_per_epoch = primary.gateways().careful();
  primary.replicas().followers().survey_queues(queues_, now);
  if (paced_) throttle_.restrain(pacing_, queues_, primary.has_room(), {events_ * kPageSize}, now);
  if (pacing_.paused) return pacing::kNever;
  if (guest.has_work() && !epoch_.opened) epoch_.opened = now;
  epoch_.awaited = true;
  epoch_.dirty_pages = guest.waiting_events();
  return pacing::close_time(pacing_, epoch_, true);
}

void GuestPacing::on_chunk(const ToyGuest::Chunk& chunk, const Log& log, Time now) {
  pacing::Encoded encoded{chunk.pages.size(), log.bytes_between(log.last().index - 1, log.last().index)};
  if (chunk.ends_epoch) {
    encoded.epoch_pages = chunk.events_consumed - std::exchange(events_, chunk.events_consumed);
    epoch_ = {.last_close = now, .closed = epoch_.closed + 1};
  }
  throttle_.on_chunk(encoded, now);
}

}  // namespace ccr::sim
