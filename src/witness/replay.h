// Rebuilds the copy as of one entry, from the image and the log. Merges and snapshots are both made of this.
// The first pass reads the log once, in order. The second reads the image once, a stripe at a time, and the
// dense entries that still matter. If the disk has no room to sort the log's changes, the second pass holds a
// few stripes in memory at a time, and reads the whole log again for each such group.
#pragma once

#include "witness/dense_index.h"
#include "witness/image_file.h"
#include "witness/log_outlines.h"

namespace ccr::witness {

// While the manifest is held, neither its blocks nor the log up to its replacement are used again.
struct ReplayPlan {
  ManifestPtr manifest;
  Cuts cuts;
  protocol::Index through = 0;
  bool checks_pages = true;  // against the hashes that the primary sent
  // Pages that later entries replace. They come out as zeros, or as they were if their block has no other
  // change.
  std::shared_ptr<const PageSets> left_out{};
  const LogOutlines* outlines = nullptr;                // spare it the reading of those
  std::function<bool(PageNumber)> is_replaced_later{};  // needed if it ends before the copy is exact
  double first_pass_share = 0.5;                        // of the whole work, for the reports of progress
  // With the index of the entry that has the check, or a later one. If this succeeds, the replay goes on.
  std::function<Result<>(protocol::Index, const Error&)> on_failed_check{};

  LogRange range() const { return {manifest->log_start, cuts, manifest->checkpoint.position, through}; }
};

size_t threads_for_hurry();  // of a replay that somebody waits for

class Replay {
 public:
  // It uses all its threads only while the pace is urgent.
  Replay(Folder folder, std::shared_ptr<const ImageFile> image, ReplayPlan plan, Pace& pace,
         size_t thread_count);

  Result<> read_log();
  // These two are known after the first pass.
  const protocol::Checkpoint& checkpoint() const { return checkpoint_; }
  const LogStart& rest_of_log() const { return rest_of_log_; }

  enum class Blocks : uint8_t {
    kChanged,  // those that the log changed
    kStored,   // those, and all that the image has
  };
  // Calls `visit` from several threads at once. It gets null for a block that is all zeros.
  using Visit = std::function<Result<>(BlockNumber, const uint8_t*)>;
  struct Stripes {
    StripeNumber first;
    StripeNumber end;
  };
  Result<> read_blocks(Blocks which, const Visit& visit, Stripes part = {0, UINT32_MAX}) const;
  bool has_changes(StripeNumber stripe) const;

 private:
  class StripeBuilder;

  std::optional<std::vector<PlacedEntry>> recall(SegmentNumber segment) const;
  std::vector<StripeNumber> stripes_with(Blocks which) const;
  std::vector<std::span<const StripeNumber>> bands_of(std::span<const StripeNumber> stripes) const;
  using Report = std::function<void(size_t built)>;
  Result<> build_in_parallel(std::span<const StripeNumber> stripes, Blocks which, const Visit& visit,
                             const Report& report) const;
  Result<> build_from_log(std::span<const StripeNumber> stripes, Blocks which, const Visit& visit,
                          const Report& report) const;

  const Folder folder_;
  const std::shared_ptr<const ImageFile> image_;
  const ReplayPlan plan_;
  Pace& pace_;
  const size_t thread_count_;
  std::deque<ChangeSorter> sorters_;  // each has some of the entries, and the last the rest of the dense ones
  DenseIndex dense_;
  bool is_sorted_ = true;
  protocol::Checkpoint checkpoint_;
  LogStart rest_of_log_;
};

}  // namespace ccr::witness
