#include "protocol/replication/late_copies.h"

#include <algorithm>

namespace ccr::protocol {
namespace {

constexpr Duration kLongestTrial = 4s;  // once the recruit is filled
// Each try costs a fill. So however lateness wanders, there are five in the first quarter of an hour, and
// then one in eleven minutes.
constexpr Duration kLeastInterval = 10s;
constexpr int kMaxQuadruplings = 3;
constexpr Duration kForgetAfter = 5min;

}  // namespace

void LateCopies::tick(Time now) {
  if (moving_) return follow_move(now);
  const Follower* straggler = followers_.find(followers_.race().straggler(now));
  if (straggler == nullptr || now < next_try_ || !repair_.recruits.empty() || repair_.search.is_replacing())
    return;
  if (may_move(*straggler, now) && !context_.keeper.is_failing()) begin(straggler->member(), now);
}

// A repair comes first. But the straggler itself may step aside for each of its stalls.
bool LateCopies::may_move(const Follower& straggler, Time now) const {
  const auto is_sound = [&](const Follower& one) { return one.is_current() && followers_.is_well(one, now); };
  return is_sound(straggler) && std::ranges::count_if(followers_, is_sound) > ptrdiff_t{kWitnesses} &&
         !context_.record().dispute.open;
}

// To a disk that no copy is on.
void LateCopies::begin(const Member& straggler, Time now) {
  if (now - next_try_ >= kForgetAfter) tries_ = 0;
  std::vector<std::string> avoid = repair_.search.late_hosts(now);
  for (const Member& copy : context_.record().members()) {
    avoid.push_back(copy.host);
    if (copy.id != straggler.id)
      std::ranges::copy(context_.environment.shared_disks().beside(copy.host), std::back_inserter(avoid));
  }
  context_.environment.note(describe(straggler) +
                            " stays far later than the others, and moves if another host is quicker");
  repair_.search.mend(straggler, std::move(avoid));
  moving_ = straggler;
}

void LateCopies::follow_move(Time now) {
  const Follower* straggler = followers_.find(moving_->id);
  if (!is_moving() || straggler == nullptr || !may_move(*straggler, now)) return end(now);
  if (has_better_host_) return;
  if (followers_.race().straggler(now) != moving_->id) return end(now);
  for (const Repair::Recruit& recruit : repair_.recruits) {
    if (!recruit.filled || recruit.member.role != moving_->role) continue;
    has_better_host_ = followers_.race().has_beaten_straggler(recruit.member.id);
    if (has_better_host_) return repair_.search.on_late(moving_->host, now);
    if (now - *recruit.filled < kLongestTrial) continue;
    context_.environment.note(describe(recruit.member) + " would be no quicker");
    repair_.search.on_late(recruit.member.host, now);
    return end(now);
  }
}

void LateCopies::end(Time now) {
  if (is_moving()) repair_.search.cancel_mending();
  moving_.reset();
  has_better_host_ = false;
  next_try_ = now + kLeastInterval * (1 << 2 * std::min(tries_++, kMaxQuadruplings));
}

bool LateCopies::may_join(const Member& recruit) const {
  return !is_moving() || has_better_host_ || recruit.role != moving_->role;
}

}  // namespace ccr::protocol
