// A host's stopgap logs: the entries that its primaries and standbys wrote while a witness was missing (W6).
// Nothing but `ccr recover` reads them. Any thread may call, and all but the lists block on the disk.
#pragma once

#include <functional>
#include <list>
#include <map>
#include <mutex>

#include "base/time.h"
#include "witness/disk_budget.h"
#include "witness/stopgap_file.h"

namespace ccr::witness {

class Stopgaps {
 public:
  // The files are those of `disk`.
  Stopgaps(Path folder, DiskBudget& disk, std::function<Time()> clock = Clock::now)
      : folder_(std::move(folder)), disk_(disk), clock_(std::move(clock)) {}

  struct Unread {
    Path path;
    uint64_t bytes = 0;
    std::optional<Error> problem{};  // of the last try, if there was one. Damage has the code 0.
    Time next_try{};
  };

  void find_files();  // first. It reads none.
  // Reads one of those files, unless none is due. One that fails is kept, and is due again later.
  bool read_next(Time now);
  std::vector<Unread> unread();  // the other two lists lack what these hold

  // Durable on return. It fails before the logs would take more than they leave free.
  Result<> append(const StopgapBatch& batch);
  Result<> check_room(uint64_t bytes = 0);  // whether they could take so much more
  // So that a log's first write creates no file.
  Result<> keep_blanks(size_t count);

  // An operator gives a log up by moving it away. It is left out of list() until it is back.
  void look_for_moved_files();
  std::vector<protocol::Stretch> list();
  std::map<protocol::WorkloadId, std::string> workloads();  // with their names
  // In order. It may be a part of one that was listed. If a file no longer has what was listed, this fails
  // with ESTALE, and that workload's files are unread again.
  Result<> read(const protocol::Stretch& stretch,
                const std::function<Result<>(const protocol::Entry&)>& visit);
  std::vector<std::pair<Path, protocol::Stretch>> pieces(
      protocol::WorkloadId workload);  // what each file has
  // The files of that workload in which every stretch is so.
  void remove(protocol::WorkloadId workload,
              const std::function<bool(const protocol::Stretch&)>& is_obsolete);

 private:
  struct File {
    uint64_t id = 0;
    uint64_t end = 0;
    bool can_grow = true;
    bool is_busy = false;
    bool is_away = false;
    std::string name{};                          // of its one workload
    std::vector<protocol::Stretch> stretches{};  // none in a blank

    bool is_of(protocol::WorkloadId workload) const {
      return !stretches.empty() && stretches[0].workload == workload;
    }
  };

  Path path_of(uint64_t id) const { return folder_ / fmt::format("{:016x}", id); }
  tl::unexpected<Error> distrust_files(protocol::WorkloadId workload, const std::string& why);
  Result<std::vector<StopgapBatch>> read_batches(uint64_t id) const;
  Result<uint64_t> make_blank() const;
  Result<File*> take_file(protocol::WorkloadId workload);  // it is then busy
  Result<uint64_t> write(const File& file, const StopgapBatch& batch) const;
  void remove_if(const std::function<bool(const File&)>& goes);

  const Path folder_;
  DiskBudget& disk_;
  const std::function<Time()> clock_;
  std::mutex mutex_;
  std::list<File> files_;
  std::map<uint64_t, Unread> unread_;
};

}  // namespace ccr::witness
