// Turns the tracker's pre-images and the guest's output into chunks for the host. An epoch normally goes out
// when it closes. If the pool or the output buffer fills first, what there is goes out mid-callback, perhaps
// from the fault handler, so nothing here writes the guest's state. A full ring blocks the guest.
#pragma once

#include "guest/page_checks.h"
#include "guest/page_set.h"
#include "guest/tracker.h"

namespace ccr::guest {

struct EpochEnd {
  Time now;
  uint64_t request = 0;
  std::optional<Time> first_send;
  std::span<const channel::PageRun> freed;  // cleared here, once the host has the epoch
  channel::PageRun holes{};                 // the end of the heap, which was never used
  bool more_follows = false;                // soon, so the host may take them together
};

class Checkpointer {
 public:
  Checkpointer(const Image& image, Tracker& tracker);

  void send(const Event& event);
  void count_event() { ++events_consumed_; }
  uint64_t dirty_pages() const { return spilled_pages_ + tracker_.added_pages(); }
  // A longer epoch would leave the cache, and its replies could not quote lines that went in another chunk.
  static bool fills_a_chunk() { return Tracker::logged_lines().size() >= kLinesInAChunk; }

  void spill();  // empties the tracker's pool in the middle of an epoch
  void close_epoch(const EpochEnd& end);

 private:
  static constexpr size_t kLinesInAChunk = 3000;

  struct Window {
    PageNumber first = 0;
    PageNumber end = 0;
  };
  static Window host_window();
  void widen_window();

  void begin_chunk();
  void make_room();
  void publish(channel::ChunkHeader header = {});
  void set_corked(bool is_wanted);
  void wait_for_room();

  bool may_log_lines() const;
  void write_logged_lines();
  void write_dirty_pages();
  void write_released_pages();
  void write_changes(size_t index);
  void write_freed(channel::PageRun run);
  bool must_go_whole(PageNumber page);
  bool must_be_digested(PageNumber page);
  void start_digest(uint64_t request);
  void count_dirty_pages(Time now);

  const Image& image_;
  Tracker& tracker_;
  const codec::Simd simd_ = codec::best_simd();

  // The chunk being built.
  codec::DeltaWriter delta_{{}, simd_};
  Window window_;
  bool is_corked_ = false;
  uint64_t events_consumed_ = 0;
  size_t output_size_ = 0;
  uint8_t* const output_ = allocate_private<uint8_t>(channel::kMaxChunkOutput);

  uint64_t spilled_pages_ = 0;
  uint64_t distinct_spilled_pages_ = 0;
  PageSet spilled_{image_.page_count()};
  Duration last_cleanup_{};

  uint32_t copy_number_ = 0;
  PageSet sent_whole_;
  uint64_t digest_request_ = 0;
  PageSet digested_;
  int64_t dirty_window_ = 0;
  PageSet dirty_in_window_;
  PageChecks checks_;
};

}  // namespace ccr::guest
