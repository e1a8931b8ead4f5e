#include "protocol/reach_check.h"

#include "protocol/timing.h"

namespace ccr::protocol {
namespace {

constexpr Duration kRepeatAfter = 250ms;
constexpr uint64_t kMaxUnanswered = 5;

}  // namespace

Time ReachCheck::tick(Network& network, const Record& record, Time now) {
  const Member* target = record.replica(role_);
  if (const CopyId id = target == nullptr ? 0 : target->id; id != target_) {
    *this = {role_, lanes_};
    target_ = id;
  }
  if (target == nullptr) return Time::max();
  const auto due = [&] { return asked_ + (unanswered_ == 0 ? kReachCheckInterval : kRepeatAfter); };
  if (now >= due()) {
    asked_ = now;
    ++unanswered_;
    network.connect(*target);
    for (const Lane lane : lanes_) network.send(target_, lane, Ask{record.term});
  }
  if (now >= path_read_ + kRepeatAfter) {
    path_read_ = now;
    path_ = network.path_to(target_);
  }
  return due();
}

void ReachCheck::on_answer(PeerId from) {
  if (from == target_) unanswered_ = 0;
}

CopyId ReachCheck::unreachable() const { return unanswered_ > kMaxUnanswered ? target_ : 0; }

}  // namespace ccr::protocol
