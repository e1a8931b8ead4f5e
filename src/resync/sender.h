// Copies a running guest's image to new replicas, over several links at once. See docs/formats/resync.md.
//
// The host calls GuestProcess::begin_copy, streams the entries that follow `start` to the replica, and gives
// run() a thread of its own. The hooks are called from that thread and from others that it starts.
//
// The guest never stops, and the copy is exact all the same:
//   1. A copy window slides up the image, and only what is inside it is read, holes included. It holds 16 to
//     64 blocks that have data, and leaves a block only once the replica has confirmed it.
//   2. A page that the guest touches inside the window goes out whole in an entry, even if it ends up
//     unchanged. That repairs whatever was read, so it is due even if the window moves on first.
//   3. Each block names `as_of`, the last entry before the window reached it. A standby applies entries
//     through `as_of` first, and skips patches to pages that it lacks. The block then fills only the pages
//     that are still missing. Old pages that are zero at the source are freed.
//   4. After the last block the guest ends an epoch. The copy is exact from that entry on.
#pragma once

#include <functional>
#include <memory>
#include <set>
#include <thread>

#include "image/image.h"
#include "image/lineage.h"
#include "net/blocking_link.h"
#include "protocol/streams/streams.h"

namespace ccr::resync {

// Each may block, and must fail once the host has cancelled the copy.
//
// The window may grow at once, but must shrink only at a moment when the guest has no dirty page. A page that
// was touched inside it may have been read mid-write, and must go out whole although the window has moved on.
struct SenderHooks {
  // For each replica: a new link, whose other end it hands to resync::receive. Several threads call at once.
  std::vector<std::function<Result<net::BlockingLink>()>> dials;
  // Moves the guest's copy window to [first, end). Neither ever falls, and `end` always rises. Returns the
  // last entry made before the guest honoured the new end, once the image holds all that it says: a guest
  // clears freed pages after it has published them. The first call comes after the seed is confirmed.
  std::function<Result<protocol::Index>(PageNumber first, PageNumber end)> open_window;
  // Empties the window, has the guest close an epoch after that, and returns the entry that ends it. A run
  // that fails may not call it.
  std::function<Result<protocol::Index>()> close_window;
  std::function<void(size_t bytes)> sent;  // for counters; several threads call it at once

  // For an image that is still being made, and needs no window. Before that opens, this names blocks to send
  // at once, one at a time, until it gives nothing. Entries must mend what changes in them later.
  std::function<Result<std::optional<BlockNumber>>()> next_early_block{};
  std::function<void(BlockNumber, const uint8_t*)> on_read{};  // what is sent; from several threads
};

struct SenderOptions {
  image::Lineage lineage{};          // of the image, as it is at `start` or later
  BlockNumber block_count = 0;       // of the replicas, if they have more. Those are zeros.
  std::vector<std::string> names{};  // of the replicas, for errors
  bool is_urgent = false;            // clients wait for it, so it takes all the cores that it can use
  bool is_leisurely = false;  // one lane, and a short window, since the guest has long to touch its pages
};

struct Progress {
  uint64_t done_bytes = 0;
  uint64_t total_bytes = 0;  // resident at the start, or what the replica lacks of that
  bool is_narrowed = false;  // it is the latter
};

struct Transfer;

class Sender {
 public:
  Sender(std::shared_ptr<const image::Image> image, protocol::Checkpoint start, SenderHooks hooks,
         SenderOptions options = {});
  ~Sender();

  // Once. On success the replica's sink has finished. No hook is called after it returns.
  Result<> run();

  // From any thread.
  void cancel();
  void hurry();  // it has become urgent
  Progress progress() const;

 private:
  Result<std::vector<std::jthread>> start_lanes(bool is_urgent);
  Result<> run_lane(bool is_urgent);
  void relieve_lanes();
  Result<> plan(size_t lane_count);
  Result<> send_early_blocks(size_t most_at_once);
  BlockNumber next_wanted_block(BlockNumber from) const;
  BlockNumber end_of_step(BlockNumber from, size_t wanted_blocks) const;
  void add_jobs(BlockNumber from, BlockNumber end, protocol::Index as_of);

  std::unique_ptr<Transfer> transfer_;
  std::set<BlockNumber> sent_early_;
  std::vector<std::jthread> relief_;  // while run() lasts
};

}  // namespace ccr::resync
