#include "directory/roll.h"

#include <algorithm>

#include "directory/txn.h"

namespace ccr::directory {

Origin Origin::of(const Json& reply) {
  if (reply.contains("result")) return of(reply.at("result"));  // of a stream
  if (!reply.contains("header")) return {};
  const Json& header = reply.at("header");
  return {fmt::format("{:x}", static_cast<uint64_t>(txn::integer(header, "cluster_id"))),
          txn::integer(header, "raft_term")};
}

Sighting Sighting::of(const Json& reply) {
  return {Origin::of(reply), reply.contains("members") ? reply.at("members").size() : 0};
}

// Its id proves nothing: members that start with etcd's defaults all get the same one.
bool Roll::is_alone(const Sighting& sighting) const {
  return sighting.cluster_size <= 1 && sightings_.size() > 1;
}

size_t Roll::votes(const std::string& cluster) const {
  return std::ranges::count_if(sightings_, [&](const std::optional<Sighting>& sighting) {
    return sighting && !is_alone(*sighting) && sighting->origin.cluster == cluster;
  });
}

void Roll::note(size_t member, Sighting sighting) {
  const std::string cluster = sighting.origin.cluster;
  sightings_[member] = std::move(sighting);
  if (2 * votes(cluster) > sightings_.size()) cluster_ = cluster;
}

void Roll::settle() {
  if (!cluster_.empty()) return;
  size_t most = 0;
  for (const std::optional<Sighting>& sighting : sightings_) {
    if (!sighting) continue;
    const std::string& cluster = sighting->origin.cluster;
    const size_t count = votes(cluster);
    if (count == most && cluster != cluster_) cluster_.clear();
    if (count > most) cluster_ = cluster;
    most = std::max(most, count);
  }
}

bool Roll::has_majority() const { return 2 * votes(cluster_) > sightings_.size(); }

// With one address there is no choice to make.
bool Roll::trusts(size_t member) const {
  return sightings_.size() == 1 || (sightings_[member] && objection(member).empty());
}

bool Roll::accepts(size_t member, const Origin& origin) const {
  if (sightings_.size() == 1) return true;
  const std::optional<Sighting>& sighting = sightings_[member];
  return sighting && trusts(member) && origin.cluster == cluster_ &&
         origin.raft_term <= sighting->origin.raft_term;
}

std::string Roll::objection(size_t member) const {
  const std::optional<Sighting>& sighting = sightings_[member];
  if (!sighting) return "";
  const std::string& cluster = sighting->origin.cluster;
  if (is_alone(*sighting))
    return fmt::format("is a cluster of its own ({}), but {} members are listed", cluster, sightings_.size());
  if (cluster == cluster_) return "";
  return fmt::format("belongs to the cluster {}, and {}", cluster,
                     cluster_.empty() ? "no cluster has most of the listed members" : "not to " + cluster_);
}

}  // namespace ccr::directory
