// Where an archive lies: objects that are written once, whole, under names with slashes. Any thread may call,
// and the calls block. An error's code is EAGAIN if the store is only away.
#pragma once

#include <functional>
#include <stop_token>

#include "base/file.h"

namespace ccr::archive {

inline constexpr size_t kMaxObjectSize = 64 * kMiB;

// An object of this name says that the store has let two writers of one name succeed.
inline const std::string kCaughtName = "NOT-ATOMIC";
inline constexpr std::string_view kCaughtText =
    "Two writes of one name have both succeeded here. ccr writes nothing until this is removed.\n";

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
  // Visits the objects below `folder` that sort after `after`, in order, until `visit` returns false.
  using Visit = std::function<bool(const Listed&)>;
  virtual Result<> list(const std::string& folder, const std::string& after, const Visit& visit) = 0;
  virtual Result<std::vector<std::string>> folders() = 0;  // at its top, in any order
  virtual Result<> remove(const std::string& name) = 0;    // if it is there
  // Whether only one succeeds of several writers whose writes of a new name overlap.
  virtual Result<bool> has_atomic_writes() = 0;
};

// It never makes `root`, which may be absent only because its disk is.
std::shared_ptr<ObjectStore> open_folder_store(Path root);
// `place` is BUCKET/PREFIX. The rest comes from the AWS_* variables, and from nowhere else.
Result<std::shared_ptr<ObjectStore>> open_s3_store(const std::string& place, std::stop_token stop);

}  // namespace ccr::archive
