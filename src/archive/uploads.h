// Writes a row of objects side by side, for one that will name them. One thread calls it, and the calls
// block.
#pragma once

#include <deque>
#include <future>

#include "archive/archive.h"

namespace ccr::archive {

class Uploads {
 public:
  using NameOf = std::function<std::string(size_t)>;

  Uploads(Archive archive, NameOf name_of, size_t most_at_once)
      : archive_(std::move(archive)), name_of_(std::move(name_of)), most_at_once_(most_at_once) {}
  Uploads(const Uploads&) = delete;
  ~Uploads();  // removes them, unless they are kept

  Result<> add(std::function<Bytes()> make_payload);  // which runs on another thread
  size_t count() const { return count_; }
  Result<std::vector<Digest>> finish();
  void set_kept(bool is_kept) { is_kept_ = is_kept; }  // while any object may name them

 private:
  Result<> await(size_t most_left);

  const Archive archive_;
  const NameOf name_of_;
  const size_t most_at_once_;
  size_t count_ = 0;
  bool is_kept_ = false;
  std::vector<Digest> digests_;
  std::deque<std::future<Result<Digest>>> running_;
};

}  // namespace ccr::archive
