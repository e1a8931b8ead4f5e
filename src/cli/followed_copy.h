// The local file of `ccr cp --follow`, which may be the only copy of what the guest has trimmed. So its size
// and digest only ever count bytes that are on its disk. One thread owns it, and the calls block.
#pragma once

#include <stop_token>

#include "base/file.h"
#include "channel/file_request.h"

namespace ccr::cli {

class FollowedCopy {
 public:
  // Locks it, and reads all that it has. A missing one is made by the first append. "-" is standard output.
  static Result<FollowedCopy> open(const Path& path, const std::stop_token& stop);

  uint64_t identity() const { return identity_; }  // the same for that path on this machine
  uint64_t size() const { return pages_.size + tail_.size(); }
  uint64_t digest() const;
  Result<> check_in_place() const;  // nobody has moved, removed, cut or extended it
  Result<> append(ByteView bytes);

 private:
  explicit FollowedCopy(Path path) : path_(std::move(path)) {}
  bool is_output() const { return path_ == "-"; }
  Result<uint64_t> take_file(int flags);  // returns its size
  void count(ByteView bytes);

  Path path_;
  Fd file_;
  uint64_t identity_ = 0;
  channel::PrefixDigest pages_;
  Bytes tail_;  // less than a page
};

// For whoever is about to overwrite that file. Fails if a follower has it.
Result<Fd> lock_against_followers(const Path& path);

}  // namespace ccr::cli
