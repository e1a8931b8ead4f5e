// Where an archive lies: objects that are written once, whole, under names with slashes. Any thread may call,
// and the calls block. An error's code is EAGAIN if the store is only away.
#pragma once

#include <stop_token>

#include "base/file.h"

namespace ccr::archive {

inline constexpr size_t kMaxObjectSize = 64 * kMiB;

struct Listed {
  std::string name;
  std::string stamp;  // changes if the object is replaced or altered
};

class ObjectStore {
 public:
  virtual ~ObjectStore() = default;

  // Durable on return. Of all who create one name, one succeeds, and the others get EEXIST. After any
  // error, even that one, the object may be the caller's.
  virtual Result<> create(const std::string& name, ByteView bytes) = 0;
  virtual Result<Bytes> get(const std::string& name) = 0;  // or ENOENT
  // The first objects below `folder` that sort after `after`, in order. None only if there are none.
  virtual Result<std::vector<Listed>> list(const std::string& folder, const std::string& after) = 0;
  virtual Result<> remove(const std::string& name) = 0;  // if it is there
};

// It never makes `root`, which may be absent only because its disk is.
std::shared_ptr<ObjectStore> open_folder_store(Path root);
// `place` is BUCKET/PREFIX. The rest comes from the AWS_* variables, and from nowhere else.
Result<std::shared_ptr<ObjectStore>> open_s3_store(const std::string& place, std::stop_token stop);

}  // namespace ccr::archive
