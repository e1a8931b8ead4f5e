// Whether etcd would answer a takeover in time. One thread reads from it several times a second for all of a
// host's standbys, and rests while there are none. Any thread may call.
#pragma once

#include <atomic>
#include <stop_token>

#include "directory/directory.h"

namespace ccr::directory {

class Contact {
 public:
  bool is_lost(Time now);  // does not block; the test goes on while somebody asks
  void run(Directory& directory, const std::stop_token& stop);

 private:
  std::atomic<bool> wanted_ = false;
  std::atomic<Time> unanswered_since_ = Time::max();
};

}  // namespace ccr::directory
