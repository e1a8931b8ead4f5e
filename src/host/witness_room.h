// Whether other hosts could take the witnesses that one host's death would cost this host's primaries (R9).
// It reads etcd only for a report, and the larger the fleet, the more seldom. Any thread may call.
#pragma once

#include <condition_variable>

#include "host/census.h"

namespace ccr::host {

class WitnessRoom {
 public:
  WitnessRoom(Services& services, Census& census) : services_(services), census_(census) {}

  // Takes `protected` from those that lack room. From the deadline on, it goes by what it has read before.
  void check(std::vector<control::CopyReport>& copies, Time deadline);

 private:
  struct Entry {
    std::optional<directory::HostInfo> host;  // none if it is not listed
    Time read{};
  };
  struct Board {
    std::mutex mutex;
    std::condition_variable has_read;
    bool is_reading = false;
    std::map<std::string, Entry> named;
    std::vector<directory::HostInfo> nearby;
    Time nearby_read = Time::min();
  };

  static void read(Board& board, directory::Directory& directory, const std::vector<std::string>& names,
                   bool reads_nearby);
  std::vector<directory::HostInfo> hosts(const std::set<std::string>& names, bool adds_nearby, Time deadline);

  Services& services_;
  Census& census_;
  const std::shared_ptr<Board> board_ = std::make_shared<Board>();
};

}  // namespace ccr::host
