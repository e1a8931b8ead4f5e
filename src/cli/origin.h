// What `ccr create --from` reads: a backup's file, or an archive.
#pragma once

#include <stop_token>

#include "backup/file.h"
#include "base/file.h"

namespace ccr::cli {

// It is read once, in this order.
class Origin {
 public:
  virtual ~Origin() = default;

  virtual Result<backup::Head> read_head() = 0;
  virtual std::string describe_moment() const = 0;
  virtual bool is_handed_over() const { return false; }  // so no reply came after that moment
  virtual Result<> put_into(image::StoredSink& sink, const protocol::Spec& made) = 0;
  virtual Result<> give_up_memory() { return {}; }  // before put_into, if only the files are to be kept
  virtual std::string archive_of(const protocol::Spec& /*made*/) const { return {}; }
  virtual void on_recorded() const {}  // that workload has its first record
  virtual void on_undone() {}          // that workload has served nobody, and never will
};

Result<std::unique_ptr<Origin>> open_backup(const Path& file, const Path& key_file,
                                            std::stop_token stop);  // or -

}  // namespace ccr::cli
