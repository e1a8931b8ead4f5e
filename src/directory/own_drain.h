// Whether this daemon is being drained. A restore of etcd may have brought back a drain that was undone, or
// lost one. So the daemon writes back what it last knew, if it learnt that after all that the backup holds.
// One thread at a time may call, and calls block.
#pragma once

#include "directory/directory.h"

namespace ccr::directory {

class OwnDrain {
 public:
  // `mark` is as for Directory::set_draining. `file`, unless it is empty, keeps what it knows across
  // restarts.
  OwnDrain(Directory& directory, std::string mark, Path file);

  Result<bool> read();

 private:
  struct Known {
    bool is_draining = false;
    int64_t revision = 0;  // of etcd, at which that held; 0 if it has never seen a drain or an undoing
  };

  void remember(const Known& read, int64_t written_at);

  Directory& directory_;
  const std::string mark_;
  const Path file_;
  Known known_;
  bool is_on_disk_ = true;
};

}  // namespace ccr::directory
