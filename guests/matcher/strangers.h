// Bounds the heap that connections without a session hold together, by closing those of whoever holds most.
#pragma once

#include "guests/matcher/hash_index.h"
#include "guests/matcher/logon_queue.h"
#include "guests/matcher/session.h"

namespace ccr::matcher {

class Strangers {
 public:
  // True once so much has come that they should be counted again.
  bool add(size_t bytes);

  // Those that must be closed. Throws std::bad_alloc.
  std::vector<Connection*> count(const HashIndex<Connection>& connections, const LogonQueue& logons);

 private:
  size_t uncounted_bytes_ = 0;
};

}  // namespace ccr::matcher
