// A standby's copy of a guest's memory, kept in an Image. One event-loop thread applies entries to it, while
// other threads may be filling it as a BlockSink. It keeps no streams and no log.
#pragma once

#include "codec/delta.h"
#include "image/blocks.h"
#include "image/digest.h"
#include "image/doubt.h"
#include "image/fill.h"
#include "image/mapped_image.h"

namespace ccr::image {

class Mirror final : public BlockSink {
 public:
  // The image is empty, or an old copy that no guest and no other Mirror's apply will write.
  static Result<std::shared_ptr<Mirror>> to_fill(std::shared_ptr<Image> image, Room room);

  ~Mirror() override;  // never blocks, and leaves the image as it is

  // From the event loop, after seed, for each entry in order. It stops after about half a millisecond and
  // returns false: call it again with the same entry. An error is final: the copy is wrong, or memory ran
  // out.
  Result<bool> apply(const protocol::Entry& entry);
  // From the event loop, between entries, once filled(). Call finish() on the result from another thread.
  // Dropping the result ends the digest, and so does beginning another.
  Result<std::shared_ptr<DigestScan>> begin_digest();
  // From the event loop. All blocks before this many at the end have arrived. It is 0 only once filled().
  BlockNumber unfilled_blocks() { return image()->block_count() - fill_.first_missing_block(); }

  // From any thread.
  const std::shared_ptr<Image>& image() const { return target_->image(); }
  Doubt& doubt() { return doubt_; }
  bool filled() const;  // finish has succeeded: the image is exact at each epoch end applied from now on
  // Fails the fill's calls and a digest, now and later. Call it before a guest resumes on the image, and
  // before dropping a Mirror that other threads may still hold.
  void cancel();

  // Before the fill, and only into an empty image: gets huge pages for it. It gives back those that stay
  // empty.
  void reserve(HugeRun run) { fill_.reserve(run); }
  // The fill. Put and catch_up wait for the event loop, and fail if it applies nothing for 10 s.
  Result<> seed(const protocol::Checkpoint& start) override;
  Result<> put(const BlockRun& run) override;
  Result<> catch_up(protocol::Index index) override;
  Result<> finish() override;
  bool takes_quick_blocks() const override { return true; }
  Result<> keep_all_but(const PageMap& pages) override { return fill_.keep_all_but(pages); }
  bool has_old_pages() const override;
  Result<PageHashes> hash_old_pages(BlockNumber block, uint64_t key) override;

 private:
  // How far the event loop has come in an entry.
  struct Cursor {
    protocol::Index index = 0;
    Blob body;  // the changes may point into it
    std::span<const codec::Change> changes;
    uint32_t zeroed = 0;  // pages of the first change
  };

  Mirror(std::unique_ptr<MappedImage> target, Mapping page_states);

  // These return false where they must be called again.
  Result<bool> apply_changes(Cursor& cursor, DigestScan* digest);
  Result<bool> write_page(const codec::Change& change, DigestScan* digest);
  Result<bool> zero_some(const codec::Change& change, uint32_t& zeroed, DigestScan* digest);
  Result<> check_page(protocol::Index index, const codec::Change& change);
  void prefetch(const codec::Change& change) const;
  Result<Fill*> fill();

  const std::unique_ptr<MappedImage> target_;
  Fill fill_;
  Doubt doubt_;

  // The event loop's.
  codec::Decoder decoder_;
  std::optional<Cursor> cursor_;
  bool exact_ = false;  // an epoch has ended since the fill finished

  std::mutex digest_mutex_;  // only the event loop sets digest_, so it reads without this
  std::weak_ptr<DigestScan> digest_;
  bool cancelled_ = false;
};

}  // namespace ccr::image
