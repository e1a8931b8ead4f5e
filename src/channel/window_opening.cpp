#include "channel/window_opening.h"

namespace ccr::channel {

WindowOpening::WindowOpening(GuestProcess& guest, PageNumber first, PageNumber end) : end_(end) {
  guest.set_copy_window(first, end);
  request_ = guest.request_epoch();
}

// A guest clears freed pages only after the last chunk of the close that zeroes them, and may honour the
// window in the middle of that close. So the image can lag behind `as_of` until the guest is seen to have
// gone on. An epoch that was asked for frees nothing. And a standby applies only whole epochs, so a block
// that was read sooner would wait there for as long as a callback takes.
std::optional<uint64_t> WindowOpening::on_chunk(const Chunk& chunk, uint64_t entry) {
  if (!as_of_ && chunk.window_end >= end_) as_of_ = entry - 1;
  return chunk.ends_epoch && chunk.request >= request_ ? as_of_ : std::nullopt;
}

}  // namespace ccr::channel
