// A Node's part in a Succession.
#include "base/peer_errors.h"
#include "protocol/node.h"

namespace ccr::protocol {

bool Node::is_halted_here() const {
  const Record& current = record();
  const bool by_crash = current.crash.term == current.term && current.distrusted == 0 &&
                        !current.replies_lost && !current.halted.empty() && !current.is_objection();
  return by_crash && current.primary.id == self_.id && led_term_ == current.term && replica_ &&
         replica_->is_complete();
}

Result<> Node::begin_succession(uint64_t barred, bool keeps_primary) {
  if (succession_) return fail(Error::Kind::kSuccessionUnderWay, "{}", wording::kSuccessionUnderWay);
  if (!record().handed_over.empty()) return fail("{}", record().why_suspended());
  const bool leads = primary_ && !primary_->stopping() && primary_->released() != 0;
  if (!leads && !is_halted_here()) return fail("its primary is not serving; see `ccr status`");
  succession_ = std::make_unique<Succession>(context_, barred, keeps_primary);
  succession_ends_ = false;
  return {};
}

Result<Checkpoint> Node::frozen_checkpoint() {
  if (is_halted_here()) {
    succession_->stop_following(replica_->holding()->log);
    return Checkpoint{replica_->holding()->log.last(), replica_->holding()->streams};
  }
  if (!primary_ || primary_->stopping() || primary_->log().last().ends_epoch == 0)
    return fail("the workload failed over or restarted meanwhile");
  succession_->stop_following(primary_->log());
  return primary_->take_checkpoint();
}

void Node::end_succession() {
  succession_->give_up("it was ended");
  succession_->set_saving(false);  // its saver has ended, though the word of that may have been lost
  succession_ends_ = true;
}

// It outlasts its end until its swap is settled, and the guest stays frozen for as long (R3).
Time Node::tick_succession(Time now) {
  if (primary_) succession_->follow(primary_->log());
  const Time due = succession_->tick(now, primary_ && primary_->dispute().is_open());
  if (primary_) primary_->set_frozen(succession_->freezes_guest());
  if (succession_ends_ && !succession_->is_undecided()) succession_.reset();
  return due;
}

}  // namespace ccr::protocol
