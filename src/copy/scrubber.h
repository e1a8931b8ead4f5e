// Reads all of a host's witnesses and bridges back in the background, so that damage is found while another
// copy can still replace them. One thread and one pace serve the whole host. Any thread may call.
#pragma once

#include <list>
#include <stop_token>

#include "witness/scrub.h"
#include "witness/store.h"

namespace ccr::copy {

inline constexpr uint64_t kScrubBytesPerSecond = 8 * kMiB;
inline constexpr Duration kScrubRest = 5s;  // at least, before each pass over a part of a copy

// After a pass that took so long. A small copy is read for a tenth of the time, and a large one all the time.
Duration rest_after_scrub(Duration pass);

// A copy begins anywhere in its rest, or those of a rack that was made at once would all be read at once.
Duration delay_of_first_scrub(uint64_t bytes, uint64_t random);

// What is known against one store's files. The store is scrubbed for as long as this lives.
class StoreHealth {
 public:
  explicit StoreHealth(std::weak_ptr<witness::Store> store) : store_(std::move(store)) {}

  std::shared_ptr<witness::Store> store() const { return store_.lock(); }
  void report(const Error& error);  // of a read; the first one that shows damage is kept
  const Error* damage() const { return damaged_ ? &damage_ : nullptr; }

 private:
  const std::weak_ptr<witness::Store> store_;
  std::once_flag once_;
  Error damage_;  // fixed once damaged_ is set
  std::atomic<bool> damaged_ = false;
};

class Scrubber {
 public:
  std::shared_ptr<StoreHealth> watch(const std::shared_ptr<witness::Store>& store);
  bool is_due() const { return Clock::now() >= due_.load(); }
  void run(
      const std::stop_token& stop);  // while it is due, on one thread at a time, whose priority it lowers

 private:
  // Tasks take turns by the slice, so that a large image or a long log delays no small one for long.
  struct Task {
    std::weak_ptr<StoreHealth> health;
    witness::ScrubCursor cursor;
    Time due;
    Time began = due;  // the pass
    bool is_in_rhythm = true;
  };
  void advance(Task& task, const std::stop_token& stop) const;

  std::list<Task> tasks_;  // those of run()
  std::mutex mutex_;
  std::list<Task> new_tasks_;
  std::atomic<Time> due_ = Time::max();
};

}  // namespace ccr::copy
