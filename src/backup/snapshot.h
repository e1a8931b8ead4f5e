// A backup as the first checkpoint of a new workload.
#pragma once

#include "backup/file.h"

namespace ccr::backup {

// Its streams know no gateway of the old workload. They only keep the old connections' ids from being used
// again, and have the first primary close those connections.
class FileSnapshot final : public image::Snapshot {
 public:
  // `reader` has read the head, and must outlive this.
  FileSnapshot(FileReader& reader, const Description& description);

  const protocol::Checkpoint& checkpoint() const override { return checkpoint_; }
  Result<> walk(const Visit& visit) override;  // once; fails unless the file is whole

 private:
  FileReader& reader_;
  protocol::Checkpoint checkpoint_;
  bool walked_ = false;
};

}  // namespace ccr::backup
