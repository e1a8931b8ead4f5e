#include "copy/timer.h"

#include "base/file.h"
#include "channel/program.h"
#include "copy/whole_pages.h"

namespace ccr::copy {

Result<Bytes> cancel_timer(image::Image& image, ByteView program, const protocol::Spec& spec) {
  const channel::ImageLayout layout(CCR_TRY(channel::inspect_program(program)), spec.heap_bytes);
  const auto page = static_cast<PageNumber>(layout.runtime / kPageSize);
  alignas(kLineSize) std::array<uint8_t, kPageSize> contents;
  CCR_TRY(image.read(page, contents));
  std::fill_n(contents.begin() + channel::kTimerOffset, sizeof(Duration), 0);
  CCR_TRY(write_at(image.fd(), contents, layout.runtime));
  return encode_whole_pages(image, {&page, 1});
}

}  // namespace ccr::copy
