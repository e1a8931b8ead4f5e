// A fresh image from the primary's memory, which frees the log as a merge would, but reads none of it. It is
// a fill into the image file's free space, while the copy goes on as before. See journal/merge-cost.md.
//
// The merge's thread owns it, and lends it to whoever asks the primary. Only one of them calls at a time.
#pragma once

#include <stop_token>

#include "witness/catalog.h"
#include "witness/fill.h"

namespace ccr::witness {

class Renewal final : public image::BlockSink {
 public:
  Renewal(const Folder& folder, std::shared_ptr<ImageFile> image, const Catalog& catalog,
          uint64_t expected_bytes, Pace& pace);

  // The borrower's.
  Result<> seed(const protocol::Checkpoint& start) override;
  Result<> put(const image::BlockRun& run) override;
  Result<> catch_up(protocol::Index index) override;
  Result<> finish() override;
  void put_off() { state_ = State::kPutOff; }                       // the primary will have time later
  std::stop_token stop_token() const { return stop_.get_token(); }  // it is wanted back

  // The owner's. Only the first may be called while it is lent.
  void recall() { stop_.request_stop(); }
  enum class State : uint8_t { kNotBegun, kPutOff, kBegun, kFinished };
  State state() const { return state_; }
  // Blocks until the log has made the blocks exact for good. The result may then replace the copy's manifest.
  Result<Manifest> take_manifest();

 private:
  Result<MergeScope> await_release(protocol::Index index);
  Result<FoundEntry> find(const MergeScope& scope, protocol::Index index);
  Result<> check_begun() const;

  const Folder& folder_;
  const Catalog& catalog_;
  const uint64_t expected_bytes_;
  Pace& pace_;
  const uint64_t holds_before_;
  Fill fill_;
  State state_ = State::kNotBegun;
  uint64_t stored_bytes_ = 0;
  std::stop_source stop_;
};

}  // namespace ccr::witness
