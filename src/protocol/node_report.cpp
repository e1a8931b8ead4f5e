// What a Node tells its host about itself. Nothing here changes any state.
#include "protocol/node.h"

namespace ccr::protocol {

std::string Node::problem() const {
  if (relocation_.is_duplicate()) return relocation_.problem();
  if (replica_ && replica_->is_broken()) return replica_->failure();
  if (handback_ && !handback_->problem().empty()) return handback_->problem();
  if (!keeper_.fault().empty()) return keeper_.fault();
  const std::vector<std::string> hosts = primary_ ? std::vector<std::string>() : awaited();
  if (hosts.empty()) return "";
  return fmt::format("it waits for {}, since {}", fmt::join(hosts, ", "),
                     awaited_witnesses_.empty()
                         ? "too few notaries answer"
                         : "a witness that has restarted cannot show alone that it has every reply");
}

// A witness may be unable to swap from an old record, and so would never learn that etcd has gone back to it.
CopyId Node::sealing_id(Time now) const {
  const bool is_stranded = self_.role == Role::kWitness && suspicion_ && !suspicion_->verdict(now).empty();
  return is_stranded && !keeper_.panel().lacks_quorum_since() ? 0 : self_.id;
}

std::vector<std::string> Node::awaited() const {
  // An unsealed record may be one that names this copy, or has no live primary.
  const bool needs_notaries = !replica_ || would_take_over_ || parting_ || keeper_.is_failing();
  std::vector<std::string> hosts = needs_notaries ? keeper_.awaited() : std::vector<std::string>();
  for (const Member& witness : awaited_witnesses_) {
    if (std::ranges::count(hosts, witness.host) == 0) hosts.push_back(witness.host);
  }
  return hosts;
}

}  // namespace ccr::protocol
