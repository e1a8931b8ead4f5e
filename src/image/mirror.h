// A standby's copy of a guest's memory, kept in an Image. One event-loop thread applies entries to it, while
// other threads may be filling it as a BlockSink. It keeps no streams and no log.
#pragma once

#include <functional>

#include "image/blocks.h"
#include "image/digest.h"
#include "image/image.h"

namespace ccr::image {

// Whether the host can spare that many more bytes. A question, not a reservation. Any thread may ask it, about
// once for each MiB by which the image grows.
using Room = std::function<bool(uint64_t bytes)>;

class Mirror final : public BlockSink {
 public:
  // Runs on the thread that calls seed. The first apply must come after it.
  using OnSeed = std::function<Result<>(const protocol::Checkpoint&)>;

  // One to be filled. The image is empty, or an old copy that no guest and no other Mirror's apply will write.
  static Result<std::shared_ptr<Mirror>> to_fill(std::shared_ptr<Image> image, Room room, OnSeed on_seed);
  // Over an image that is already an exact checkpoint.
  static Result<std::shared_ptr<Mirror>> over_exact(std::shared_ptr<Image> image, Room room);

  ~Mirror() override;  // never blocks, and leaves the image as it is

  // From the event loop, for each entry in order. It stops after about half a millisecond and returns false:
  // call it again with the same entry. An error is final: the copy is wrong, or memory ran out.
  Result<bool> apply(const protocol::Entry& entry);
  // From the event loop, between entries, once filled(). Call finish() on the result from another thread.
  // Dropping the result ends the digest, and so does beginning another.
  Result<std::shared_ptr<DigestScan>> begin_digest();

  // From any thread.
  const std::shared_ptr<Image>& image() const;
  bool filled() const;  // finish has succeeded: the image is exact at each epoch end applied from now on
  // Fails the fill's calls and a digest, now and later. Call it before a guest resumes on the image, and
  // before dropping a Mirror that other threads may still hold.
  void cancel();

  // The fill. Put and catch_up wait for the event loop, and fail if it applies nothing for 10 s.
  Result<> seed(const protocol::Checkpoint& start) override;
  Result<> put(const BlockRun& run) override;
  Result<> catch_up(protocol::Index index) override;
  Result<> finish() override;
  bool has_old_pages() const override;
  Result<PageHashes> hash_old_pages(BlockNumber block, uint64_t key) override;

 private:
  struct State;
  explicit Mirror(std::unique_ptr<State> state);

  std::unique_ptr<State> state_;
};

}  // namespace ccr::image
