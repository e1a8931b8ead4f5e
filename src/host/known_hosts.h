// The hosts that this one has ever known, kept on its disk. After etcd's loss, only they show who is absent.
// Any thread may call.
#pragma once

#include "control/known_hosts.h"
#include "host/chores.h"

namespace ccr::net {
class BlockingLink;
}

namespace ccr::host {

struct Services;

class KnownHosts {
 public:
  explicit KnownHosts(Services& services) : services_(services) {}

  // Reads its file, so call it before serving. The chore learns of the hosts that are listed, makes this one
  // known to some of them, and saves any change.
  Chores::Chore start();
  void serve(net::BlockingLink& link);

 private:
  control::HostNames add(const control::HostNames& more);  // returns them all
  Result<> meet_listed_hosts(const std::stop_token& stop);
  Result<> save();

  Services& services_;
  std::mutex mutex_;
  control::HostNames names_;
  std::atomic<bool> is_saved_ = true;

  // The chore's own.
  bool has_listed_ = false;
  bool has_met_ = false;
  Time next_try_{};
  Duration rest_ = 100ms;
};

}  // namespace ccr::host
