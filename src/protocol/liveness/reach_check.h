// A running test of a link that only a failover needs (R9): a gateway's to the standby, or the standby's to
// the witness. While all is well nothing else uses it, so a cut would show only once the primary had died.
// It also follows what the process finds of the path to that host, which small messages cannot show.
#pragma once

#include "protocol/messages.h"

namespace ccr::protocol {

class ReachCheck {
 public:
  ReachCheck(Role target, std::vector<Lane> lanes) : role_(target), lanes_(std::move(lanes)) {}

  Time tick(Network& network, const Record& record, Time now);  // returns when the next is due
  void on_answer(PeerId from);

  // While its owner rests, the beats of the target's process stand for the answers.
  bool is_vouched_for(Network& network) const { return target_ == 0 || network.vouches_for(target_); }
  bool is_waiting() const { return unanswered_ > 0; }
  void rest(Network& network, Time now);  // in place of a tick

  CopyId target() const { return target_; }
  CopyId unreachable() const;  // the target if it has long failed to answer, or else 0
  PathState path() const { return path_; }

 private:
  void read_path(Network& network, Time now);

  Role role_;
  std::vector<Lane> lanes_;
  CopyId target_ = 0;
  PathState path_ = PathState::kClear;
  Time path_read_{};
  Time asked_{};
  Time asked_all_{};
  uint64_t unanswered_ = 0;  // counted, not timed, so that a stall of this process proves nothing
};

}  // namespace ccr::protocol
