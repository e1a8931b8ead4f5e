// The one account of a host's memory: its images, and all that is booked beside them. Each counts for as long
// as it lives. The host's Services own it, and any thread may call. See journal/memory-account.md.
#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <vector>

#include "image/image.h"
#include "protocol/record/record.h"

namespace ccr::copy {

class MemoryBudget {
 public:
  using ImagePtr = std::shared_ptr<image::Image>;

  // So much of what is booked comes on top of the capacity, so that images can fill that exactly.
  static constexpr uint64_t kOwnBytes = 128 * kMiB;

  // It may outlive its budget.
  class Booking {
   public:
    Booking() = default;
    Booking(Booking&& other) noexcept = default;
    Booking& operator=(Booking other) noexcept;
    ~Booking() { shrink_to(0); }

    uint64_t bytes() const { return total_ ? bytes_ : 0; }
    void shrink_to(uint64_t bytes);

   private:
    friend MemoryBudget;
    Booking(std::shared_ptr<std::atomic<uint64_t>> total, uint64_t bytes);

    std::shared_ptr<std::atomic<uint64_t>> total_;
    uint64_t bytes_ = 0;
  };

  MemoryBudget(uint64_t capacity, bool overcommit);  // a capacity of 0 is the machine's or the cgroup's

  // One that is to replace `old` inherits its reservation. Until then it needs only what both really hold.
  Result<ImagePtr> create_image(const protocol::Spec& spec, const ImagePtr& old = nullptr);
  // The memory of `old`, at a size that is no smaller. Image::fit makes it that large.
  Result<ImagePtr> share_image(const protocol::Spec& spec, const ImagePtr& old);
  Result<ImagePtr> adopt_image(Fd memory, const protocol::Spec& spec);  // it is here already, room or not
  Result<ImagePtr> overdraw_image(const protocol::Spec& spec);  // it must stay empty until overdraft() is 0
  bool has_room(uint64_t bytes);                                // for an image to grow
  // The same for a restore's. If that runs out, the workload's next images here reserve what it had reached,
  // though the host overcommits. So they go elsewhere, or evict for it.
  bool has_room_to_restore(const image::Image& image, uint64_t bytes);

  Booking book(uint64_t bytes) { return {booked_, bytes}; }  // what the host cannot do without, room or not
  Booking book_buffers(uint64_t least, uint64_t most);       // for work that is only slower with less
  // For what a copy can do without, such as a laggard's entries. All loans together get half of what is free.
  // The loan comes to `bytes`. If that is too much more, or all would pass `most_in_all`, it stays as it is.
  bool lend(Booking& loan, uint64_t bytes, uint64_t most_in_all = UINT64_MAX);

  // Clients' output is in memory up to six times: three on a primary, and three on its witness while that is
  // renewed and scrubbed. Any replica's host may come to have both. Images outrank it.
  static constexpr uint64_t kOutputCopies = 6;
  Booking book_output(protocol::WorkloadId workload, uint64_t bytes_of_all_copies);
  uint64_t room_for_output(protocol::WorkloadId workload);  // for one copy, with what is booked for it

  uint64_t capacity() const { return capacity_; }
  bool overcommits() const { return overcommit_; }
  uint64_t used();
  uint64_t largest_resident_bytes();         // of any one image
  uint64_t overdraft();                      // of the images alone, since they outrank all else
  uint64_t bytes_of(const ImagePtr& image);  // that count as used

 private:
  struct Claim {
    std::weak_ptr<image::Image> image;
    uint64_t reserved_bytes;  // the workload's --memory
    std::weak_ptr<image::Image> old{};
    uint64_t bytes_beside_old = 0;  // at least, while that lives
    bool shares_memory = false;
    protocol::WorkloadId workload = 0;
    uint64_t least_bytes = 0;  // if the host overcommits
  };
  struct Shortfall {
    uint64_t bytes = 0;
    Time noted{};
  };

  Result<ImagePtr> add(const protocol::Spec& spec, const ImagePtr& old, bool shares_memory);
  uint64_t least_bytes_of(protocol::WorkloadId workload);
  uint64_t used_locked();
  uint64_t images_locked();
  uint64_t bytes_of(const Claim& claim) const;

  uint64_t capacity_;
  bool overcommit_;
  std::mutex mutex_;
  std::vector<Claim> claims_;
  std::map<protocol::WorkloadId, Shortfall> shortfalls_;
  std::map<protocol::WorkloadId, std::shared_ptr<std::atomic<uint64_t>>> outputs_;
  const std::shared_ptr<std::atomic<uint64_t>> booked_ = std::make_shared<std::atomic<uint64_t>>();
  const std::shared_ptr<std::atomic<uint64_t>> lent_ = std::make_shared<std::atomic<uint64_t>>();
};

}  // namespace ccr::copy
