#include "protocol/replication/dispute.h"

#include <algorithm>
#include <functional>
#include <set>

namespace ccr::protocol {

std::vector<CopyId> Dispute::judge(std::optional<uint64_t> own, const std::vector<Digested>& replicas) {
  if ((own && open_if_outvoted(*own, replicas)) || std::ranges::any_of(replicas, &Digested::has_asked))
    return {};
  std::multiset<uint64_t> digests;
  if (own) digests.insert(*own);
  for (const Digested& replica : replicas) {
    if (replica.digest) digests.insert(*replica.digest);
  }
  if (digests.size() < 2) return {};
  const Record& record = context_.record();
  if (*digests.begin() == *digests.rbegin()) {
    const auto took_part = [&](const Member& one) {
      return std::ranges::count(replicas, one.id, &Digested::copy) > 0;
    };
    if (digests.size() == replicas.size() + 1 && std::ranges::all_of(record.replicas, took_part) &&
        std::ranges::all_of(record.lagging, took_part))
      note_ = {};
    return {};
  }
  const Member* standby = record.any_standby();
  std::optional<uint64_t> standbys;
  std::vector<CopyId> allies;
  std::vector<CopyId> dissenters;
  for (const Digested& one : replicas) {
    if (standby != nullptr && one.copy == standby->id) standbys = one.digest;
    if (one.digest) (one.digest == own ? allies : dissenters).push_back(one.copy);
  }
  if (!allies.empty() && std::ranges::none_of(allies, std::bind_front(&Dispute::has_vote, this))) return {};
  note_ = {.open = true};
  const bool standby_has_ally = standbys && standbys != own && digests.count(*standbys) > 1;
  if (!allies.empty() && !standby_has_ally) return outvoted_ = dissenters;
  outvoted_.clear();
  for (const Digested& one : replicas) {
    if (!one.digest) continue;
    const bool all_witnesses_agree = own && !standbys && digests.count(*one.digest) == dissenters.size();
    if (all_witnesses_agree || (standby_has_ally && one.digest == standbys))
      note_.agreeing.push_back(one.copy);
  }
  return {};
}

bool Dispute::open_if_outvoted(uint64_t own, const std::vector<Digested>& replicas) {
  if (is_open()) return false;
  std::vector<CopyId> agreeing;
  for (const Digested& one : replicas) {
    if (one.digest && one.digest != own && std::ranges::count(replicas, one.digest, &Digested::digest) > 1)
      agreeing.push_back(one.copy);
  }
  if (agreeing.empty()) return false;
  context_.environment.note("its copies differ: replicas agree against the primary");
  note_ = {.open = true, .agreeing = std::move(agreeing)};
  return true;
}

bool Dispute::agreed(CopyId copy) const { return std::ranges::count(note_.agreeing, copy) > 0; }

// A witness that was filled since the last comparison is a copy of the primary, and no second vote.
bool Dispute::has_vote(CopyId ally) const {
  const Record& record = context_.record();
  const Member* standby = record.any_standby();
  return (standby != nullptr && standby->id == ally) || agreed(ally) || agreed(record.primary.id) ||
         std::ranges::none_of(record.replicas, [&](const Member& one) { return agreed(one.id); });
}

bool Dispute::leaves_witness_alone() const {
  std::vector<Member> agreeing = context_.record().members();
  std::erase_if(agreeing, [&](const Member& one) { return !agreed(one.id); });
  return !agreeing.empty() &&
         std::ranges::all_of(agreeing, [](const Member& one) { return one.role == Role::kWitness; });
}

void Dispute::tick(Time now) {
  const auto is_named = [&](CopyId copy) { return context_.record().names(copy); };
  if (!outvoted_.empty() && std::ranges::none_of(outvoted_, is_named)) {
    outvoted_.clear();
    note_ = {};
  }
  if (is_recorded() || !context_.keeper.can_propose(now)) return;
  Record record = context_.record();
  record.dispute = note_;
  context_.keeper.propose(std::move(record), now);
}

}  // namespace ccr::protocol
