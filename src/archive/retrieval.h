// Reads a restore point out of an archive, as a witness would give its copy. One thread calls it, and the
// calls block.
#pragma once

#include "archive/prefetcher.h"
#include "archive/restore_point.h"
#include "backup/file.h"

namespace ccr::archive {

class Retrieval {
 public:
  Retrieval(Archive archive, RestorePoint point);
  Retrieval(const Retrieval&) = delete;

  // Call them in this order.
  Result<backup::Head> read_head();
  Result<> put_into(image::StoredSink& sink);
  Result<> go_on_to(const Moment& later, image::StoredSink& sink);  // of the same era

  const Moment& moment() const { return point_.moment; }

 private:
  Result<size_t> read_base(std::span<uint8_t> to);
  Result<> add_entries(image::StoredSink& sink);

  const Archive archive_;
  RestorePoint point_;
  Prefetcher<Blob> parts_;
  Blob unread_;
  backup::FileReader base_{std::bind_front(&Retrieval::read_base, this)};
  backup::Description description_;

  protocol::Index reached_ = 0;  // by the sink
  Number object_;                // which has that entry
  Digest digest_;
};

}  // namespace ccr::archive
