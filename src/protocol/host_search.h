// A primary's search for the host of its next replica: which role comes first, which hosts to keep away from,
// and when its own disk must do (R12). ReplicaSet fills and records what it finds.
#pragma once

#include <map>

#include "protocol/record_keeper.h"

namespace ccr::protocol {

// How a primary's recorded replicas and its bridge stand.
struct Cover {
  struct Holder {
    bool is_well = false;
    bool is_vacant = true;  // it is not well, or shares a host with another copy
  };
  Holder standby;
  Holder witness;
  bool bridge_is_sound = false;
  bool bridge_is_long = false;
};

class HostSearch {
 public:
  explicit HostSearch(const Context& context) : context_(context) {}

  Result<> replace(Role role, const std::string& host);  // a replica that is well

  bool is_wanted(Role role, const Cover& cover) const;
  bool is_due(const Cover& cover, Time now) const;
  // Needs is_due. The hosts are those of the replicas that are well, and of the others.
  void begin(const Cover& cover, std::vector<std::string> taken, const std::vector<std::string>& failing,
             Time now);
  // Returns the copy to fill, if there is one.
  std::optional<Member> on_placed(const Result<Member>& member, const Cover& cover, Time now);

  void on_recorded(Role role);
  void on_resync_failed(const Member& recruit, std::string obstacle, Time now);
  void shun(const std::string& host, Time now);

  const std::string& obstacle() const { return obstacle_; }  // why the last try failed

 private:
  HostWish vacancy(const Cover& cover) const;
  bool needs_own_disk(Role wished, bool placed, const Cover& cover, Time now) const;

  Context context_;
  std::optional<HostWish> placing_;
  std::optional<HostWish> replacement_;
  std::map<std::string, Time> shunned_;  // hosts that failed lately, and until when
  std::optional<Role> unplaceable_;      // so that the other role gets its turn
  Time next_placement_{};
  bool own_disk_is_next_ = false;  // the next recruit is a witness on this host
  Time own_disk_shunned_until_{};
  std::string obstacle_;
};

}  // namespace ccr::protocol
