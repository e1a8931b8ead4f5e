// The output that has come for all of a workload's clients since they were last served. It stays in the
// messages that brought it, and each client has a chain of its parts.
#pragma once

#include <unordered_map>

#include "gateway/backlog.h"

namespace ccr::gateway {

class Replies {
 public:
  struct Chain {
    uint32_t first = kNone;
    uint32_t last = kNone;
  };

  void keep(const Blob& message) { kept_.push_back(message); }
  void add(Chain& chain, ByteView bytes);
  Result<Sent> send(Chain& chain, int socket);  // at most one system call; takes what was sent off the chain
  size_t size(const Chain& chain) const;
  void move_to(Chain& chain, Backlog& backlog);
  void clear();  // once every chain is empty

 private:
  static constexpr uint32_t kNone = UINT32_MAX;
  struct Part {
    ByteView bytes;
    uint32_t next = kNone;
    bool is_shared = false;  // with other chains, as a multicast is
  };

  std::vector<Blob> kept_;
  std::vector<Part> parts_;
  std::unordered_map<const uint8_t*, Blob> copies_;  // of shared parts, for all backlogs
  Bytes joined_ = Bytes(64 * kKiB);
};

}  // namespace ccr::gateway
