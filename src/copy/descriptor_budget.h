// The descriptors of a host's addresses: those that its primaries have open, and those that its standbys
// would open in a takeover. A quarter of its limit on open files stays for its links and files. Any thread
// may call.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>

namespace ccr::copy {

uint64_t limit_on_open_files();

class DescriptorBudget {
 public:
  class Account {  // of one copy, and its thread
   public:
    explicit Account(DescriptorBudget& budget) : budget_(budget) {}
    Account(const Account&) = delete;
    ~Account() { book(0); }

    void book(uint64_t count);  // room or not, in place of the last
    uint64_t count() const { return count_; }
    // Two thirds of what the others leave, so that no address shuts out the next.
    uint64_t most() const;
    // It has grown past what a takeover of all could open. Those that were there before it have not.
    bool is_overdrawn() const { return is_overdrawn_; }

   private:
    DescriptorBudget& budget_;
    uint64_t count_ = 0;
    bool is_overdrawn_ = false;
  };

  explicit DescriptorBudget(std::function<uint64_t()> limit = limit_on_open_files)
      : limit_(std::move(limit)) {}

 private:
  bool is_overbooked() const;

  const std::function<uint64_t()> limit_;
  std::atomic<uint64_t> booked_ = 0;
};

}  // namespace ccr::copy
