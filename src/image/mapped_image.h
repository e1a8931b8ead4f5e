// A writable mapping of an Image that takes no page faults: pages are allocated by a call that can fail,
// where a fault could only raise SIGBUS. Any thread may make any call.
#pragma once

#include <atomic>
#include <functional>

#include "base/mapping.h"
#include "image/image.h"

namespace ccr::image {

// Whether the host can spare that many more bytes. A question, not a reservation. Any thread may ask it,
// about once for each MiB by which the image grows.
using Room = std::function<bool(uint64_t bytes)>;

class MappedImage {
 public:
  static Result<std::unique_ptr<MappedImage>> map(std::shared_ptr<Image> image, Room room);

  MappedImage(std::shared_ptr<Image> image, Room room, Mapping mapping);
  ~MappedImage();  // another thread unmaps it

  const std::shared_ptr<Image>& image() const { return image_; }

  // Only pages that are mapped may be read or written there. The others may be holes, or hold data.
  uint8_t* address(PageNumber page) const { return base_.get() + page * kPageSize; }
  std::shared_ptr<uint8_t> hold(PageNumber page) const { return {base_, address(page)}; }  // and the mapping
  bool is_mapped(PageNumber page) const {
    return (mapped_[page / kWordBits].load(std::memory_order_relaxed) >> page % kWordBits & 1) != 0;
  }

  bool has_room(uint64_t bytes) const;                  // for that many more, and then for the usual growth
  Result<> populate(PageNumber first, uint32_t count);  // keeps what they hold
  Result<> map_resident(BlockNumber block);             // those that have memory already
  Result<> clear(PageNumber first, uint32_t count);
  Result<> write_lines(ByteView record);  // a decoded one of codec/lines.h; populates their pages

 private:
  static constexpr uint32_t kWordBits = 64;

  Result<> ask_for_room();
  void set_mapped(PageNumber first, uint32_t count, bool mapped);

  std::shared_ptr<Image> image_;
  Room room_;
  std::shared_ptr<uint8_t> base_;
  std::vector<std::atomic<uint64_t>> mapped_;  // a bit for each page
  std::atomic<uint64_t> allowed_bytes_;        // resident, before the host must be asked again
};

}  // namespace ccr::image
