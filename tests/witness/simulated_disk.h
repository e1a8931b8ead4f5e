// Watches the real calls that change one directory, and knows which of their effects a power loss could undo.
// It can also be full, broken or stalled. One may exist at a time; any thread may call it.
#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>
#include <random>

#include "base/file.h"
#include "witness/async_writer.h"

namespace ccr::witness {

using FileContents = std::map<std::string, Bytes>;

class SimulatedDisk {
 public:
  enum class Call : uint8_t {
    kCreate,
    kWrite,
    kAllocate,
    kDeallocate,
    kSyncFile,
    kSyncDirectory,
    kRename,
    kUnlink
  };
  struct Operation {
    Call call;
    std::string name;
  };
  struct Verdict {
    int error = 0;         // fail the call with this errno
    bool ignored = false;  // pretend that a sync was never made
  };
  // Runs before each operation, while no other can.
  using Observer = std::function<Verdict(const Operation&)>;

  // The files that the directory has now are durable.
  SimulatedDisk(const Path& directory, Observer observer);
  ~SimulatedDisk();

  // What a power loss might leave: each unsynced change of a name, of a size or of 512 bytes is kept or lost.
  // Only for the observer.
  FileContents after_power_loss(std::mt19937_64& random) const;

  static inline std::atomic<uint64_t> most_free_bytes = UINT64_MAX;  // that any disk owns up to

  // While it lives, the files below `root`, with or without a name, have a disk of their own of that size.
  class Size {
   public:
    Size(const Path& root, uint64_t bytes);
    ~Size();

    void set(uint64_t bytes);
    uint64_t used() const;
    int refusals() const;  // of writes that did not fit
  };

  static int intercept(Call call, const Path& path, const std::function<int()>& real, const Path& target = {},
                       ByteView bytes = {}, uint64_t offset = 0);

 private:
  struct Write {
    uint64_t offset;
    Bytes bytes;  // empty for an allocation up to the offset
  };
  struct File {
    Bytes durable;
    std::vector<Write> unsynced;
  };
  using FilePtr = std::shared_ptr<File>;
  using Names = std::map<std::string, FilePtr>;
  struct NameChange {
    std::string removed;
    std::string added;
    FilePtr file;
  };

  void record(const Operation& operation, const std::string& target, ByteView bytes, uint64_t offset);
  static void apply(const NameChange& change, Names& names);
  static void apply(const Write& write, Bytes& contents, const std::function<bool()>& survives);

  const Path directory_;
  const Observer observer_;
  Names names_;
  Names durable_names_;
  std::vector<NameChange> unsynced_names_;
};

// The kernel's own asynchronous writes would pass a SimulatedDisk by, so a store on one takes one of these.
std::unique_ptr<AsyncWriter> open_simulated_writer(int event_fd);
inline std::unique_ptr<AsyncWriter> open_no_writer(int /*event_fd*/) { return nullptr; }

FileContents read_files(const Path& directory);
void write_files(const Path& directory, const FileContents& files);  // replaces the directory

}  // namespace ccr::witness
