// Which hosts can be notaries, where they are now, how they are, and which share a disk. Any thread may call.
//
// It reads etcd's list of hosts only while somebody needs a spare notary or misses one, and the longer that
// list is, the more seldom.
#pragma once

#include <atomic>

#include "directory/directory.h"
#include "directory/disk_map.h"
#include "notary/links.h"

namespace ccr::notary {

class Roster {
 public:
  Roster(directory::Directory& directory, Links& links) : directory_(directory), links_(links) {}

  // These never block. The first two are as in protocol::RecordEnvironment, and need a refresh_if_due()
  // whenever is_wanted().
  protocol::NotaryHealth health(const protocol::Notary& notary);
  std::vector<protocol::Notary> spares(const protocol::Record& record);
  std::string address_of(const protocol::Notary& notary);
  std::vector<std::string> candidates(const protocol::Record& record);  // hosts' addresses, the best first
  // Before the first refresh; a command has no need to. `complete` adds to each entry what its host left out.
  void track_disks(directory::DiskMap known, std::function<void(directory::HostInfo&)> complete);
  bool lacks_answers() { return listing()->lacks_answers; }
  directory::DiskMap disk_map();
  directory::DiskVariety disk_variety() { return listing()->disks.variety(); }
  protocol::SharedDisks shared_disks(const protocol::Record& record);
  uint64_t listings() const { return listings_; }  // how many it has read
  bool is_wanted() const { return is_wanted_; }

  // These block.
  Result<> refresh();
  void refresh_if_due();
  Result<> refresh_for(const protocol::Record& record);  // if any of its hosts has started since the last

 private:
  struct Listing {
    std::vector<directory::HostInfo> hosts;
    std::map<protocol::DiskId, std::string> addresses;
    directory::DiskMap disks = directory::DiskMap();
    protocol::SharedDisks shared_disks;
    bool lacks_answers = false;  // about disks
    Time read_at{};

    Duration life() const;
  };

  std::shared_ptr<const Listing> listing();
  void want_refresh();
  std::vector<directory::HostInfo> those_that_answer(const std::vector<directory::HostInfo>& hosts);
  std::optional<std::string> moved_to(const protocol::Notary& notary);
  protocol::NotaryHealth health_at(const std::string& address, std::optional<protocol::DiskId> disk);

  directory::Directory& directory_;
  Links& links_;
  std::mutex mutex_;
  std::shared_ptr<const Listing> listing_ = std::make_shared<Listing>();
  std::atomic<uint64_t> listings_ = 0;
  std::atomic<bool> is_wanted_ = false;
  std::atomic<bool> tracks_disks_ = false;
  std::function<void(directory::HostInfo&)> complete_;  // if it does
  Time next_refresh_{};
};

}  // namespace ccr::notary
