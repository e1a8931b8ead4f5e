// Whether this daemon is being drained. A restore of etcd may have brought back a drain that was undone, or
// lost one. So the daemon believes only what was written since, and otherwise writes back what it last knew.
// One thread at a time may call, and calls block.
#pragma once

#include "directory/directory.h"

namespace ccr::directory {

class OwnDrain {
 public:
  // `mark` is as for Directory::set_draining. `file`, unless it is empty, exists while the daemon is drained.
  OwnDrain(Directory& directory, std::string mark, Path file);

  Result<bool> read();

 private:
  void remember(bool is_draining);

  Directory& directory_;
  const std::string mark_;
  const Path file_;
  bool is_draining_;
  bool is_on_disk_ = true;
};

}  // namespace ccr::directory
