#include "protocol/standby_check.h"

#include "protocol/timing.h"

namespace ccr::protocol {
namespace {

constexpr Duration kRepeatAfter = 250ms;
constexpr uint64_t kMaxUnanswered = 5;

}  // namespace

Time StandbyCheck::tick(Network& network, const Record& record, Time now) {
  const Member* standby = record.replica(Role::kStandby);
  if (const CopyId id = standby == nullptr ? 0 : standby->id; id != standby_) {
    *this = {};
    standby_ = id;
  }
  if (standby == nullptr) return Time::max();
  const auto due = [&] { return asked_ + (unanswered_ == 0 ? kReachCheckInterval : kRepeatAfter); };
  if (now >= due()) {
    asked_ = now;
    ++unanswered_;
    network.connect(*standby);
    network.send(standby_, Lane::kGateway, Ask{record.term});
  }
  return due();
}

void StandbyCheck::on_answer(PeerId from) {
  if (from == standby_) unanswered_ = 0;
}

CopyId StandbyCheck::unreachable() const { return unanswered_ > kMaxUnanswered ? standby_ : 0; }

}  // namespace ccr::protocol
