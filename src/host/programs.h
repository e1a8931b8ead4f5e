// The guest programs on a host's disk, each named by its hash. None is run or passed on unchecked, and a bad
// one is fetched again from another host. Any thread may call, and the calls block.
#pragma once

#include <map>
#include <mutex>

#include "base/file.h"
#include "control/messages.h"

namespace ccr::host {

struct Services;

class Programs {
 public:
  explicit Programs(Services& services) : services_(services) {}

  Result<Bytes> read(const std::string& hash) const;  // this host's, if it is sound
  Result<> store(const std::string& hash, ByteView program) const;
  Result<Bytes> load(const protocol::Spec& spec);  // once it succeeds, this host's is sound

  // Checks those that are due, so that damage is mended while another host still can.
  void scrub(const std::vector<protocol::Spec>& in_use);
  std::vector<control::UnusableCopy> unusable();  // those in use that could not be mended

  void touch(const std::string& hash) const;  // keeps it from being idle for a while
  std::vector<Path> idle();                   // not in use, and not touched lately; drafts too

 private:
  struct Use {
    Time next_check{};
    std::optional<control::UnusableCopy> fault;
  };

  Result<Bytes> fetch(const protocol::Spec& spec) const;

  Services& services_;
  std::mutex mutex_;
  std::optional<std::map<std::string, Use>> in_use_;  // as of the last scrub
};

}  // namespace ccr::host
