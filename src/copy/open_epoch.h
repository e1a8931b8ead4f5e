// Stands between a guest's chunks and its primary's log, and bounds what a callback costs this host and the
// other copies before it has returned. It belongs to the copy's thread.
//
//  - Output and the count of input wait here until their epoch ends. So an epoch that has only sent leaves no
//    trace in the log, and can be undone.
//  - Changes pass at once, up to a limit. The rest wait here, and no further callback joins the epoch.
//  - Once those are no bargain, or have no room, only their pages are noted. These go whole, from the image,
//    when the guest stands still.
#pragma once

#include <deque>

#include "channel/guest_process.h"
#include "codec/delta.h"
#include "copy/spill.h"
#include "image/image.h"

namespace ccr::copy {

struct EpochLimits {
  uint64_t passed_bytes = 32 * kMiB;  // of changes, that replicas get of an epoch that may never end
  uint64_t own_bytes = 16 * kMiB;     // of changes, and of output, that wait without the Spill's help
  uint64_t output_beyond_image = 4 * kGiB;
};

class OpenEpoch {
 public:
  // The makings of one entry.
  struct Piece {
    channel::Chunk chunk;  // its delta is encoded
    size_t raw_bytes = 0;
    Duration encoding_time{};
    bool is_merged = false;  // it ends several of the guest's epochs at once
  };
  struct Step {
    codec::Effort effort;
    codec::Checks checks;
    std::function<void(const Piece&)> take;
    codec::Form form = codec::Form::kPaged;
  };

  OpenEpoch(channel::GuestProcess& guest, const image::Image& image, Spill& spill, EpochLimits limits = {})
      : guest_(guest), image_(image), spill_(spill), limits_(limits) {}
  ~OpenEpoch();  // another thread frees what was spilled

  // Does a chunk's worth of work, which makes at most one piece. False if there is none. An error is final.
  Result<bool> advance(const Step& step);
  bool has_work() { return end_ || guest_.peek().value_or(std::nullopt).has_value(); }

  void set_most_output(uint64_t bytes) { most_output_bytes_ = bytes; }  // that the witnesses' disks can take
  bool needs_pause() const {
    return changes_ != Changes::kPass || output_bytes_ > std::min(limits_.own_bytes, most_output_bytes_ / 2);
  }
  void on_paused();  // after each set_pacing that pauses the guest

 private:
  struct Held {
    protocol::Kept delta;
    PageNumber window_end;
    size_t raw_bytes;
  };

  Result<> absorb(const channel::Chunk& chunk, const Step& step);
  Result<> note_pages(ByteView delta);
  void hold_changes(const Piece& piece);
  void hold_output(ByteView output);
  Result<bool> pass_rest(const channel::Chunk& end, const Step& step);
  Result<ByteView> read_noted_pages();
  Result<Piece> encode(channel::Chunk chunk, const Step& step);

  channel::GuestProcess& guest_;
  const image::Image& image_;
  Spill& spill_;
  const EpochLimits limits_;
  codec::Encoder encoder_;
  Bytes raw_;
  Bytes encoded_;

  uint64_t events_consumed_ = 0;  // at the last epoch end that was passed on
  std::deque<protocol::Kept> output_;
  uint64_t output_bytes_ = 0;
  uint64_t most_output_bytes_ = UINT64_MAX;

  enum class Changes : uint8_t { kPass, kWait, kGoWhole } changes_ = Changes::kPass;
  uint64_t passed_bytes_ = 0;
  std::deque<Held> held_;
  uint64_t held_bytes_ = 0;
  std::vector<bool> noted_;  // by page: changed since the last that passed
  uint64_t noted_count_ = 0;

  // For pages that go whole.
  uint64_t request_ = 0;  // for the epoch after which the guest stands still
  uint64_t ends_ = 0;
  std::optional<channel::Chunk> end_;  // of that epoch, without its contents
  PageNumber next_page_ = 0;
};

}  // namespace ccr::copy
