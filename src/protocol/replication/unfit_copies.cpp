#include "protocol/replication/unfit_copies.h"

namespace ccr::protocol {
namespace {

// A move costs a fill, and a standby host's fault moves all its standbys.
constexpr Duration kHostPatience = 5s;
constexpr Duration kPathPatience = 20s;
constexpr Duration kLeastInterval = 10s;  // between rounds of two tries; it doubles
constexpr int kMaxDoublings = 5;
constexpr Duration kForgetAfter = 10min;

}  // namespace

// No move helps where etcd or the notaries are at fault, and that would move a whole fleet.
std::optional<UnfitCopies::Fault> UnfitCopies::fault_of(const Follower& standby) const {
  using enum Readiness;
  const Readiness lack = standby.readiness();
  if (second_disk_.indispensable_host(context_.record())) return Fault{0ms, true};
  if (lack == kNoLog || lack == kNoAddress) return Fault{kHostPatience};
  if (lack == kNoWitness || lack == kBlockedToWitness) return Fault{kPathPatience, true};
  return std::nullopt;
}

void UnfitCopies::tick(bool is_resyncing, Time now) {
  const Follower* standby = followers_.recorded(Role::kStandby);
  if (standby == nullptr || !second_disk_.has_two_sound_witnesses() || context_.record().dispute.open) {
    standby_ = 0;
    return search_.cancel_mending();  // a repair comes first
  }
  const std::optional<Fault> fault = fault_of(*standby);
  if (std::exchange(standby_, standby->member().id) != standby->member().id || !fault) {
    fit_at_ = now;
    tries_for_standby_ = 0;
    has_found_no_host_ = false;
    return search_.cancel_mending();
  }
  if (now - std::exchange(unfit_at_, now) >= kForgetAfter) tries_ = 0;
  if (is_resyncing || search_.is_replacing() || context_.keeper.is_failing()) return;
  has_found_no_host_ = tries_for_standby_ >= 2;
  if (now - fit_at_ < fault->patience || now < next_try_) return;
  ++tries_for_standby_;
  const bool ends_round = ++tries_ % 2 == 0;
  if (ends_round) next_try_ = now + kLeastInterval * (1 << std::min(tries_ / 2 - 1, kMaxDoublings));
  const Follower* witness = followers_.recorded(Role::kWitness);
  const bool moves_witness = ends_round && fault->may_be_witnesss && followers_.is_elsewhere(*witness);
  move((moves_witness ? witness : standby)->member());
}

// To a disk that no other copy is on.
void UnfitCopies::move(const Member& copy) {
  std::vector<std::string> avoid;
  for (const Member& other : context_.record().members()) {
    if (other.id == copy.id) continue;
    avoid.push_back(other.host);
    std::ranges::copy(context_.environment.shared_disks().beside(other.host), std::back_inserter(avoid));
  }
  search_.mend(copy, std::move(avoid));
}

}  // namespace ccr::protocol
