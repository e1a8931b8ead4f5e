// Which of the listed etcd members belong to the cluster that this process follows. No I/O, and no lock.
//
// A member that was wiped may come back as a cluster of its own, and answers as well as any. So a cluster is
// known by its id, and only a majority of the listed members can put another in its place, as a rebuild does.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/json.h"

namespace ccr::directory {

// What the header of any reply says.
struct Origin {
  std::string cluster;  // its id, in hex as etcdctl prints it
  int64_t raft_term = 0;

  static Origin of(const Json& reply);
};

// What a member has said of its cluster.
struct Sighting {
  static constexpr std::string_view kMethod = "cluster/member/list";
  static Sighting of(const Json& reply);

  Origin origin;
  size_t cluster_size = 0;
};

class Roll {
 public:
  explicit Roll(size_t listed) : sightings_(listed) {}

  void note(size_t member, Sighting sighting);
  void forget(size_t member) { sightings_[member].reset(); }  // it may return as part of anything
  // For when the others will not answer: if no cluster is followed yet, the one with most members is.
  void settle();

  const std::string& cluster() const { return cluster_; }  // empty until one is followed
  bool has_majority() const;
  bool trusts(size_t member) const;
  // Whether a trusted member is still what it was. One that is forced into a new cluster keeps the id, but
  // cannot keep the term.
  bool accepts(size_t member, const Origin& origin) const;
  std::string objection(size_t member) const;  // why it is a stray, to follow its name; else empty

 private:
  bool is_alone(const Sighting& sighting) const;
  size_t votes(const std::string& cluster) const;

  std::vector<std::optional<Sighting>> sightings_;
  std::string cluster_;
};

}  // namespace ccr::directory
