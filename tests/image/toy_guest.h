// A stand-in for a guest and its host, which writes an image at random and follows the rules for the copy
// window and the digest table. Any thread may make any call.
#pragma once

#include <map>
#include <mutex>
#include <random>
#include <set>

#include "codec/diff.h"
#include "image/mirror.h"

namespace ccr::image {

// The value of a step that a test relies on.
template <typename T>
T must(Result<T> result) {
  if (!result) throw std::runtime_error(result.error().message);
  return take_value(result);
}

inline bool always_room(uint64_t /*bytes*/) { return true; }

Bytes contents_of(const Image& image);
std::shared_ptr<Image> copy_of(const Image& image);  // stores its zeros as pages, not as holes
protocol::Entry entry_after(const protocol::Position& previous,
                            const std::function<void(codec::DeltaWriter&)>& write);
Result<> apply_whole(Mirror& mirror, const protocol::Entry& entry);
// One that has been filled with what the image holds already.
std::shared_ptr<Mirror> mirror_of(const std::shared_ptr<Image>& image, const Room& room = always_room);

class ToyGuest {
 public:
  ToyGuest(uint64_t seed, BlockNumber block_count);  // starts with full, sparse and empty blocks

  const std::shared_ptr<Image>& image() const { return image_; }
  protocol::Position position() const;

  // Patches, rewrites, frees and checks pages, and holds some at a value that is in no delta.
  protocol::Entry run_epoch();
  protocol::Index set_window(PageNumber first, PageNumber end);  // returns the last entry before it
  void begin_digest(std::span<uint64_t> table);

 private:
  Bytes read(PageNumber page) const;
  void write(PageNumber page, ByteView contents);
  Bytes random_page();
  PageNumber pick_page();
  void preserve(PageNumber page);
  void free_pages(codec::DeltaWriter& delta);
  void write_pages(codec::DeltaWriter& delta);

  mutable std::mutex mutex_;
  std::mt19937_64 random_;
  std::shared_ptr<Image> image_;
  protocol::Position position_;
  PageNumber window_first_ = 0;
  PageNumber window_end_ = 0;
  std::set<PageNumber> sent_whole_;
  std::span<uint64_t> digest_table_;
  std::set<PageNumber> preserved_;
};

// A Snapshot of bytes in memory. It fails on reaching block `broken`.
class ToySnapshot final : public Snapshot {
 public:
  explicit ToySnapshot(Bytes contents, protocol::Checkpoint checkpoint = {}, BlockNumber broken = UINT32_MAX)
      : contents_(std::move(contents)), checkpoint_(std::move(checkpoint)), broken_(broken) {}

  const protocol::Checkpoint& checkpoint() const override { return checkpoint_; }
  Result<> walk(const Visit& visit) override;

 private:
  Bytes contents_;
  protocol::Checkpoint checkpoint_;
  BlockNumber broken_;
};

}  // namespace ccr::image
