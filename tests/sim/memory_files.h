// A file system in memory, for the shipped code that writes and reads logs. A power cut keeps or loses each
// 512 bytes that were not synced, and each name that was not. A copy of it is a backup of the disk.
#pragma once

#include <map>
#include <optional>
#include <random>

#include "tests/sim/world.h"
#include "witness/files.h"

namespace ccr::sim {

// Of a call to the shipped storage code that no fault was aimed at.
template <typename T>
T required(Result<T> result) {
  if (!result) throw Violation("a log's files: " + result.error().message);
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

class MemoryFiles final : public witness::Files {
 public:
  explicit MemoryFiles(uint64_t seed) : random_(seed) {}

  // One of the next few calls that would change something fails with `code`, and so do all after it.
  void fail_soon(int code);
  void lose_power();  // which also ends that. No file may be open.

  Result<std::unique_ptr<witness::OpenFile>> open(const Path& path, int flags) override;
  Result<uint64_t> size(const Path& path) override;
  Result<> remove(const Path& path) override;
  Result<Bytes> read(const Path& path, size_t max_size) override;
  Result<std::vector<Path>> list(const Path& /*directory*/) override;
  Result<> make_directory(const Path& /*directory*/) override { return {}; }  // there is only one
  Result<> sync_directory(const Path& /*directory*/) override;
  Result<uint64_t> free_bytes(const Path& /*directory*/, uint64_t /*inodes*/) override { return 1024 * kGiB; }

 private:
  class Opened;
  struct Overwritten {
    uint64_t offset;
    Bytes before;
  };
  struct File {
    Bytes contents;
    std::vector<Overwritten> unsynced;
    bool is_name_synced = false;
  };

  Result<File*> find(const Path& path);
  Result<> change();

  std::map<std::string, File> files_;
  std::minstd_rand random_;  // not the world's, so that a seed's story does not depend on these files
  int failure_ = 0;
  uint64_t changes_until_failure_ = 0;
};

}  // namespace ccr::sim
