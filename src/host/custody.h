// The folders and programs on a host's disk that no running copy uses. This is the one place that deletes any
// of them (R11). It keeps what it cannot open, reports it, and tries again. Any thread may call.
#pragma once

#include <map>
#include <mutex>
#include <set>

#include "base/file.h"
#include "control/messages.h"

namespace ccr::host {

struct Services;

// As protocol::fate_of needs it. Blocks.
bool is_serving(Services& services, const protocol::Record& record);

class Custody {
 public:
  static constexpr Duration kWatchInterval = 250ms;

  explicit Custody(Services& services) : services_(services) {}

  // R8: tries each witness's folder once, and returns. Bridges follow on other threads.
  void start();
  // One thread at a time calls these two. The second begins further tries and deletions.
  bool needs_watch();
  void watch();

  // Each takes over a folder whose Store was dropped, and blocks.
  bool reopen(const Path& folder,
              const std::optional<Error>& failure = {});           // says whether it opened at once
  void retire(const Path& folder, const protocol::Record& known);  // its copy sees no more use for it
  void abandon(const Path& folder);  // this process began to fill it, and never finished

  // Whether a whole copy may close: one in memory is then gone, and a folder is deleted or set aside. Blocks.
  bool would_delete(protocol::CopyId copy, const protocol::Record& known);
  std::vector<control::UnusableCopy> unusable();
  bool has_lost(protocol::CopyId witness);  // its folder is gone, or too damaged to open
  bool shows_loss(protocol::CopyId witness, const Error& error);

 private:
  enum class Standing : uint8_t { kWanted, kRetired, kNeverWhole };
  struct Ward {
    Standing standing = Standing::kWanted;
    control::UnusableCopy report;
    bool was_damaged = false;  // so it must check out whole before it is used
    bool is_lost = false;      // the last try to open it met damage
    bool busy = true;          // a thread tends it
    Time next_try{};
  };
  struct DiskErrors {
    int count = 0;  // with no long break
    Time last{};
  };
  // From kPassedOver on, a copy closes. From kDeleted on, these are the only grounds for deleting a folder.
  enum class Verdict : uint8_t {
    kUnknown,
    kNamed,
    kKeep,
    kPassedOver,
    kStopped,
    kDeleted,
    kSuperseded,
    kNeverWhole
  };

  void count_error(protocol::CopyId witness, const Error& error);
  bool take(const Path& folder, Ward ward);
  bool tend(const Path& folder);
  bool try_to_settle(const Path& folder, Ward& ward);
  bool try_to_open(const Path& folder, Ward& ward);
  Result<Verdict> judge(const Path& folder, Ward& ward);
  std::vector<Path> find_folders(const Path& parent, bool at_start);
  std::optional<std::set<std::string>> programs_of_folders() const;
  void remove_unused_programs();

  Services& services_;
  Time next_search_{};         // these two are those of watch()
  std::vector<Path> sighted_;  // once is not enough: its copy may be about to retire it
  std::mutex mutex_;
  std::map<Path, Ward> wards_;
  std::map<protocol::CopyId, DiskErrors> errors_;
};

}  // namespace ccr::host
