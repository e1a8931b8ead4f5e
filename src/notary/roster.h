// Which hosts can be notaries, where they are now, how they are, and which share a disk or a rack. Any thread
// may call.
//
// In a large fleet it knows only the racks nearby, and the hosts that it has lately been asked about. It
// reads those only while somebody needs news of them, and the larger the fleet, the more seldom.
#pragma once

#include <atomic>

#include "directory/directory.h"
#include "directory/disk_map.h"
#include "notary/links.h"
#include "protocol/record/notary_seats.h"

namespace ccr::notary {

class Roster {
 public:
  Roster(directory::Directory& directory, Links& links) : directory_(directory), links_(links) {}

  // These never block. The first three are as in protocol::NotaryWatch, and need a refresh_if_due()
  // whenever is_wanted().
  protocol::NotaryHealth health(const protocol::Notary& notary);
  std::vector<protocol::Notary> spares(const protocol::Record& record);
  std::vector<protocol::Notary> spread(const protocol::Record& record);
  std::string address_of(const protocol::Notary& notary);
  // The addresses of the five best hosts that are not `unfit`. None once too many are.
  std::vector<std::string> candidates(const protocol::Record& record,
                                      const std::set<std::string>& unfit = {});
  // Before the first refresh; a command has no need to. `complete` adds to each entry what its host left out.
  void track_disks(directory::DiskMap known, std::function<void(directory::HostInfo&)> complete);
  bool lacks_answers() { return listing()->lacks_answers; }
  directory::DiskMap disk_map();
  directory::DiskVariety disk_variety() { return listing()->disks.variety(); }
  protocol::SharedDisks shared_disks(const protocol::Record& record);
  void take_interest(const std::string& host);          // the next refresh looks for it, wherever it is
  bool has_looked_for(const protocol::Record& record);  // the hosts of all its copies
  // Believes what those hosts last said of their disks and racks. Call it every second or so.
  void listen_to(const protocol::Record& record);
  void believe(directory::HostInfo report);        // of a host that has just answered
  uint64_t listings() const { return listings_; }  // how many it has read
  bool is_wanted() const { return is_wanted_; }

  // These block.
  Result<> refresh();
  void refresh_if_due();
  Result<> refresh_for(const protocol::Record& record);  // if any of its hosts has started since the last
  // Whether the disk and rack of the process at that address are known now. One of 0.6.0 or before tells them
  // only in its entry, if that is its own, or in a report.
  Result<bool> ask_housing(const std::string& address);

 private:
  static constexpr Duration kAnswerLimit = 500ms;

  struct Listing {
    std::vector<directory::HostInfo> hosts;  // by name
    std::set<std::string> sought{};          // by name too, unless it is the whole fleet's
    bool is_whole = false;
    std::map<protocol::DiskId, std::string> addresses;
    directory::DiskMap disks = directory::DiskMap();
    protocol::SharedDisks shared_disks;
    bool lacks_answers = false;  // about disks
    Time read_at{};
    Duration life{};

    const directory::HostInfo* find(const std::string& name) const;
    bool covers(const std::string& name) const;
  };
  // What a host said itself counts for more than an entry, for as long as that could outlast its process.
  struct Word {
    protocol::Notary speaker;
    Housing housing;
    Time heard;
  };
  struct Seats {
    std::vector<protocol::Notary> well;  // of the best five that are not known to be unfit
    std::vector<protocol::Site> sites;
  };

  std::shared_ptr<const Listing> listing();
  void want_refresh();
  bool hear(const std::string& address);  // false unless it has told its housing
  // These two need the mutex.
  void take_word(const protocol::Notary& speaker, const Housing& housing);
  std::vector<directory::HostInfo> with_words(std::vector<directory::HostInfo> hosts) const;
  static void learn_housing(Listing& listing, const std::vector<directory::HostInfo>& hosts,
                            const std::vector<directory::HostInfo>& answered);
  Result<> read_hosts(Listing& fresh);
  Seats best_seats(const protocol::Record& record);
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
  std::map<std::string, Time> interests_;  // hosts, and when each was last asked about
  std::map<std::string, Word> words_;      // by host
  Time next_search_{};                     // of the whole fleet, for a notary that has a new name
  Time last_missed_{};                     // a notary
};

}  // namespace ccr::notary
