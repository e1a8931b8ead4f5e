// Hashes a few resident pages in turn, so that replicas can tell when their copy has gone wrong. No reply
// waits for that: pages are hashed once an epoch is published, and the hashes open the next chunk.
#pragma once

#include "guest/image.h"

namespace ccr::guest {

class PageChecks {
 public:
  // Between epochs. `holes` needs no look.
  void hash_some(Time now, PageNumber page_count, channel::PageRun holes);
  // Into an empty delta, ahead of any change that has come since.
  void write(codec::DeltaWriter& delta);

 private:
  static constexpr size_t kMaxChecks = 64;

  struct Check {
    PageNumber page;
    uint64_t hash;
  };

  Time last_;
  PageNumber next_ = 0;
  bool among_holes_ = true;
  size_t count_ = 0;
  Check checks_[kMaxChecks];
};

}  // namespace ccr::guest
