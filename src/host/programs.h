// The guest programs on a host's disk, each named by its hash. None is run or passed on unchecked, and a bad
// one is mended from memory or from another host. Those in use stay in memory, once each and booked, so that
// their copies outlive the disk. Any thread may call, and the calls block.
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

  Result<Blob> read(const std::string& hash);  // this host's, if it is sound
  Result<> store(const std::string& hash, ByteView program) const;
  Result<Blob> load(const protocol::Spec& spec);      // once it succeeds, sound_path is
  Result<Blob> bytes_of(const protocol::Spec& spec);  // the same, but it spares the disk and checks no file
  Result<Bytes> copy_of(const protocol::Spec& spec);  // for a backup's head
  Path sound_path(const std::string& hash) const;     // for use at once; does not block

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

  struct InMemory;
  struct Held {
    std::shared_ptr<const InMemory> program;
    Time last_used{};
    std::string file_problem{};  // if not empty, it runs from memory
  };

  Path file_of(const std::string& hash) const;
  Result<Blob> hold(const std::string& hash, ByteView program);
  void set_file_problem(const std::string& hash, std::string problem);
  std::optional<Blob> recall(const std::string& hash);
  Result<Blob> read_anew(const std::string& hash);
  std::string file_problem(const std::string& hash) const;
  Result<Bytes> fetch(const protocol::Spec& spec) const;

  Services& services_;
  std::mutex reading_;  // a program that is not in memory, so that many who want it make one copy
  std::mutex mending_;  // likewise
  mutable std::mutex mutex_;
  std::map<std::string, Held> held_;
  std::optional<std::map<std::string, Use>> in_use_;  // as of the last scrub
};

}  // namespace ccr::host
