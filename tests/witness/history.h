// A naive model of a workload: seeded entries, and the whole image at any of them, kept as plain bytes.
#pragma once

#include <map>
#include <random>

#include "codec/delta.h"
#include "image/blocks.h"

namespace ccr::witness {

// The pages that are not all zeros.
using Pages = std::map<PageNumber, std::shared_ptr<const Bytes>>;

struct Moment {
  protocol::Entry entry;  // the first moment has only a position
  Pages pages;
  protocol::Streams streams;

  protocol::Checkpoint checkpoint() const { return {entry.position, streams}; }
};

class History {
 public:
  static constexpr BlockNumber kBlocks = 19;  // three stripes, the last of them short
  static constexpr PageNumber kPages = kBlocks * kPagesPerBlock;
  static constexpr protocol::Index kFirst = 100;

  enum class Kind : uint8_t {
    kMixed,
    kDense,  // mostly sweeps through its pages, replacing them
    kLines,  // does that in some entries, and logs lines in the others
  };

  explicit History(uint64_t seed, Kind kind = Kind::kMixed);

  // Patches, whole pages, zeroed ranges and checks, and some output.
  const protocol::Entry& extend(protocol::Term term, bool ends_epoch, size_t change_count);
  void truncate(protocol::Index keep_through) { moments_.resize(keep_through - kFirst + 1); }

  void replace(std::deque<Moment> moments) { moments_ = std::move(moments); }

  protocol::Index last() const { return kFirst + moments_.size() - 1; }
  const Moment& at(protocol::Index index) const { return moments_.at(index - kFirst); }
  image::BlockRun block(BlockNumber number, protocol::Index as_of) const;
  uint64_t below(uint64_t limit) { return random_() % limit; }

 private:
  void change(Pages& pages, codec::DeltaWriter& writer);
  void change_lines(Pages& pages, codec::DeltaWriter& writer);
  PageNumber pick_page();
  Bytes noise(size_t size);

  std::mt19937_64 random_;
  Kind kind_;
  uint64_t swept_ = 0;
  std::deque<Moment> moments_;
};

Bytes encode_delta(const std::function<void(codec::DeltaWriter&)>& write, PageNumber page_count,
                   codec::Form form = codec::Form::kPaged);
// Fails unless the snapshot has exactly the moment's position, streams and pages.
Result<> compare(image::Snapshot& snapshot, const Moment& moment);

}  // namespace ccr::witness
