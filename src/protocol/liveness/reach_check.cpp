#include "protocol/liveness/reach_check.h"

#include "protocol/timing.h"

namespace ccr::protocol {
namespace {

// A cut shows within 800 ms. Only the first lane is asked this often.
constexpr Duration kAskAfter = 200ms;
constexpr Duration kRepeatAfter = 150ms;
constexpr uint64_t kMaxUnanswered = 4;

}  // namespace

Time ReachCheck::tick(Network& network, const Record& record, Time now) {
  const Member* target = record.replica(role_);
  if (const CopyId id = target == nullptr ? 0 : target->id; id != target_) {
    *this = {role_, lanes_};
    target_ = id;
  }
  if (target == nullptr) return Time::max();
  const auto due = [&] { return asked_ + (unanswered_ == 0 ? kAskAfter : kRepeatAfter); };
  if (now >= due()) {
    asked_ = now;
    ++unanswered_;
    network.connect(*target);
    const bool asks_all = unanswered_ > 1 || now >= asked_all_ + kReachCheckInterval;
    if (asks_all) asked_all_ = now;
    for (const Lane lane : std::span(lanes_).first(asks_all ? lanes_.size() : 1))
      network.send(target_, lane, Ask{record.term});
  }
  read_path(network, now);
  return due();
}

void ReachCheck::read_path(Network& network, Time now) {
  if (now < path_read_ + kRepeatAfter) return;
  path_read_ = now;
  path_ = network.path_to(target_);
}

// The beats that were missed count as one question.
void ReachCheck::rest(Network& network, Time now) {
  if (target_ == 0) return;
  read_path(network, now);
  unanswered_ = is_vouched_for(network) ? 0 : 1;
  asked_ = is_waiting() ? now - kRepeatAfter : now;
}

void ReachCheck::on_answer(PeerId from) {
  if (from == target_) unanswered_ = 0;
}

CopyId ReachCheck::unreachable() const { return unanswered_ > kMaxUnanswered ? target_ : 0; }

}  // namespace ccr::protocol
