// One link of a Sender, and the thread that has it. It does one job at a time, from reading the block to the
// replica's confirmation. The overlap comes from having many lanes.
#pragma once

#include <atomic>

#include "base/hash.h"
#include "resync/messages.h"
#include "resync/schedule.h"
#include "resync/sender.h"

namespace ccr::resync {

// Shared by a Sender and its lanes.
struct Transfer {
  const std::shared_ptr<const image::Image> image;
  const protocol::Checkpoint start;
  const SenderHooks hooks;
  const uint64_t total_bytes = image->resident_bytes();
  const uint64_t hash_key = random_id();

  Schedule schedule;
  std::atomic<bool> replica_has_old_pages = false;
  std::atomic<uint64_t> done_bytes = 0;
};

class Lane {
 public:
  Lane(Transfer& transfer, net::BlockingLink link) : transfer_(transfer), link_(std::move(link)) {}

  Result<> run();  // until the schedule ends

 private:
  Result<> perform(const Job& job);
  Result<> seed();
  Result<> copy_block(const Job& job);
  Result<codec::PageSet> find_kept_pages(const uint8_t* contents, const codec::PageSet& nonzero);
  Result<> put(const Job& job, ByteView body);
  Result<> finish(const Job& job);

  Transfer& transfer_;
  net::BlockingLink link_;
  Bytes body_;
  uint64_t reported_bytes_ = 0;
};

}  // namespace ccr::resync
