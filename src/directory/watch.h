// A watch at one member of etcd, with a connection for each prefix. etcd sends a prefix's changes in order
// and without a gap, but may do so late or never. One thread uses it.
#pragma once

#include "directory/etcd.h"

namespace ccr::directory {

class Watch {
 public:
  Watch(const Etcd& etcd, size_t member, const std::vector<std::string>& prefixes, int64_t after_revision);

  // Returns once something has changed, or at `deadline`. After an error, such as a compaction, it is over.
  Result<std::vector<KeyChange>> wait(Time deadline);

  size_t member() const { return member_; }

 private:
  const size_t member_;
  HttpSession session_;
};

}  // namespace ccr::directory
