// A replica's rest (Q2): its primary counts as heard for as long as the beats of that process stand for it.
#include "protocol/liveness/suspicion.h"

namespace ccr::protocol {

void Suspicion::follow_rest(const Heartbeat& heartbeat, Time now) {
  rests_until_.reset();
  was_resting_ = heartbeat.rests;
  if (!heartbeat.rests) return;
  rests_until_ = now + kRestInterval + kRestInterval / 9;
  const Record& record = context_.record();
  context_.network.connect(record.primary);
  const bool is_current = heartbeat.term == record.term && heartbeat.record_version == record.version;
  if (!is_current || !is_vouched_for() || witness_check_.is_waiting() || may_be_gone()) end_rest();
}

bool Suspicion::is_vouched_for() {
  const bool hears_witness = witness_check_.is_vouched_for(context_.network);
  return context_.network.vouches_for(context_.record().primary.id) && hears_witness;
}

void Suspicion::watch_rest(Time now) {
  if (!rests_until_ && now - spoke_ >= kOutageAfter) outage_until_ = now + kOutageAfter;
  if (!rests_until_) return;
  spoke_ = heard_ = now;
  context_.keeper.on_rest(now);
  witness_check_.rest(context_.network, now);
  if (now < *rests_until_ && is_vouched_for()) return;
  end_rest();
  if (context_.network.vouches_for(context_.record().primary.id)) return;
  spoke_ = heard_ = now - kLastBeatsAge;
  knocker_.on_new_term();  // that age is an upper bound, so the primary gets its full time
}

// The question wakes a primary that is well, long before its silence would count.
void Suspicion::end_rest(Lane lane) {
  if (!std::exchange(rests_until_, std::nullopt)) return;
  context_.network.send(context_.record().primary.id, lane, Ask{context_.record().term});
}

}  // namespace ccr::protocol
