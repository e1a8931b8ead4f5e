#include "protocol/host_search.h"

namespace ccr::protocol {
namespace {

constexpr Duration kShunFor = 10s;
constexpr Duration kPlaceAgainAfter = 300ms;

}  // namespace

Result<> HostSearch::replace(Role role, const std::string& host) {
  if (role == Role::kPrimary) return fail("a primary moves by a switchover");
  if (replacement_ && replacement_->role != role) {
    return fail("its {} is being replaced already", name_of(replacement_->role));
  }
  replacement_ = HostWish{role, {}, host};
  return {};
}

bool HostSearch::is_wanted(Role role, const Cover& cover) const {
  return (role == Role::kStandby ? cover.standby : cover.witness).is_vacant ||
         (replacement_ && replacement_->role == role);
}

bool HostSearch::is_due(const Cover& cover, Time now) const {
  const bool has_need =
      own_disk_is_next_ || is_wanted(Role::kStandby, cover) || is_wanted(Role::kWitness, cover);
  return has_need && !placing_ && now >= next_placement_;
}

HostWish HostSearch::vacancy(const Cover& cover) const {
  const bool standby = cover.standby.is_vacant;
  const bool witness = cover.witness.is_vacant;
  if (!standby && !witness) return *replacement_;
  if (!standby || !witness) return HostWish{standby ? Role::kStandby : Role::kWitness};
  const bool has_disk = cover.witness.is_well || cover.bridge_is_sound;
  const bool standby_first = has_disk ? unplaceable_ != Role::kStandby : unplaceable_ == Role::kWitness;
  return HostWish{standby_first ? Role::kStandby : Role::kWitness};
}

void HostSearch::begin(const Cover& cover, std::vector<std::string> taken,
                       const std::vector<std::string>& failing, Time now) {
  if (std::exchange(own_disk_is_next_, false)) {
    placing_ = HostWish{.role = Role::kWitness, .here = true};
    return context_.environment.place(*placing_);
  }
  placing_ = vacancy(cover);
  placing_->exposed = taken.empty();
  placing_->avoid = std::move(taken);
  placing_->avoid.push_back(context_.self.host);
  if (!unplaceable_) {
    for (const std::string& host : failing) shun(host, now);  // its removal may not be recorded yet
  }
  std::erase_if(shunned_, [&](const auto& host) { return host.second <= now; });
  if (placing_->wanted.empty()) {
    for (const auto& [host, until] : shunned_) placing_->avoid.push_back(host);
  }
  context_.environment.place(*placing_);
}

// Whether a witness on this host must come next, because no other host takes one, and a standby backs replies
// or is about to.
bool HostSearch::needs_own_disk(Role wished, bool placed, const Cover& cover, Time now) const {
  if (now < own_disk_shunned_until_ || cover.witness.is_well) return false;
  if (wished == Role::kStandby) return placed && context_.record().replicas.empty();
  return !placed && cover.standby.is_well && (!cover.bridge_is_sound || cover.bridge_is_long);
}

std::optional<Member> HostSearch::on_placed(const Result<Member>& member, const Cover& cover, Time now) {
  const std::optional<HostWish> wish = std::exchange(placing_, std::nullopt);
  if (!wish) return std::nullopt;
  if (wish->here && !member) own_disk_shunned_until_ = now + kShunFor;
  own_disk_is_next_ = needs_own_disk(wish->role, member.has_value(), cover, now);
  if (member && own_disk_is_next_) return std::nullopt;  // that standby stays empty, and soon discards itself
  if (member) {
    unplaceable_.reset();
    obstacle_.clear();
    return *member;
  }
  if (member.error().message != obstacle_) context_.environment.note(member.error().message);
  obstacle_ = member.error().message;
  unplaceable_ = wish->role;
  replacement_.reset();
  shunned_.clear();
  next_placement_ = now + kPlaceAgainAfter;
  return std::nullopt;
}

void HostSearch::on_recorded(Role role) {
  if (replacement_ && replacement_->role == role) replacement_.reset();
}

void HostSearch::on_resync_failed(const Member& recruit, std::string obstacle, Time now) {
  obstacle_ = std::move(obstacle);
  (recruit.host == context_.self.host ? own_disk_shunned_until_ : shunned_[recruit.host]) = now + kShunFor;
  unplaceable_ = recruit.role;
  replacement_.reset();
}

void HostSearch::shun(const std::string& host, Time now) { shunned_[host] = now + kShunFor; }

}  // namespace ccr::protocol
