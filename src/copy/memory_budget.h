// How much of a host's --memory its images take. Each counts for as long as it lives. Any thread may call.
#pragma once

#include <mutex>
#include <vector>

#include "image/image.h"
#include "protocol/record/record.h"

namespace ccr::copy {

class MemoryBudget {
 public:
  using ImagePtr = std::shared_ptr<image::Image>;

  MemoryBudget(uint64_t capacity, bool overcommit);  // a capacity of 0 is the machine's or the cgroup's

  // One that is to replace `old` inherits its reservation. Until then it needs only what both really hold.
  Result<ImagePtr> create_image(const protocol::Spec& spec, const ImagePtr& old = nullptr);
  // The memory of `old`, at a size that is no smaller. Image::fit makes it that large.
  Result<ImagePtr> share_image(const protocol::Spec& spec, const ImagePtr& old);
  Result<ImagePtr> adopt_image(Fd memory, const protocol::Spec& spec);  // it is here already, room or not
  Result<ImagePtr> overdraw_image(const protocol::Spec& spec);  // it must stay empty until overdraft() is 0
  bool has_room(uint64_t bytes);                                // for an image to grow

  uint64_t capacity() const { return capacity_; }
  uint64_t used();
  uint64_t overdraft();
  uint64_t bytes_of(const ImagePtr& image);  // that count as used

 private:
  struct Claim {
    std::weak_ptr<image::Image> image;
    uint64_t reserved_bytes;  // the workload's --memory
    std::weak_ptr<image::Image> old{};
    uint64_t bytes_beside_old = 0;  // at least, while that lives
    bool shares_memory = false;
  };

  Result<ImagePtr> add(const protocol::Spec& spec, const ImagePtr& old, bool shares_memory);
  uint64_t used_locked();
  uint64_t bytes_of(const Claim& claim) const;

  uint64_t capacity_;
  bool overcommit_;
  std::mutex mutex_;
  std::vector<Claim> claims_;
};

}  // namespace ccr::copy
