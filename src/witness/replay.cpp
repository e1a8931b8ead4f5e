#include "witness/replay.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <future>

#include "base/cores.h"
#include "base/mapping.h"
#include "base/thread.h"
#include "codec/compress.h"
#include "codec/stream.h"
#include "image/suspects.h"
#include "witness/entry_pipeline.h"

namespace ccr::witness {
namespace {

using protocol::Entry;

constexpr size_t kLeastSorters = 3;
constexpr uint64_t kBandBytes = 4 * kMiB;  // of scratch files
constexpr size_t kLeastBandsPerThread = 4;
constexpr size_t kStripesInMemory = 32;          // 256 MiB, if all their blocks change
constexpr ptrdiff_t kLeastEntriesPerReread = 4;  // else it is quicker to read the segment in one go

constexpr Duration kHurryCheckInterval = 10ms;

bool is_zero(const uint8_t* block) {
  return block[0] == 0 && std::memcmp(block, block + 1, kBlockSize - 1) == 0;
}

std::deque<ChangeSorter> make_sorters(const Folder& folder, const ReplayPlan& plan, Pace& pace,
                                      size_t thread_count) {
  std::deque<ChangeSorter> sorters;
  while (sorters.size() <= std::max(kLeastSorters, thread_count / 2))
    sorters.emplace_back(folder, plan.manifest->page_count(), plan.left_out.get(), pace);
  return sorters;
}

// An outline has its whole entry's checksum. Output that waits in one is tested by that, so it needs its own.
Entry sealed(const Entry& outline) {
  return Entry::after({}, outline.position.term, outline.position.ends_epoch != 0, outline.pages(),
                      outline.streams());
}

}  // namespace

size_t threads_for_hurry() { return std::clamp<size_t>(count_usable_cores(), 2, 16); }

// One thread's share of the second pass.
class Replay::StripeBuilder {
 public:
  StripeBuilder(const Replay& replay, Mapping memory)
      : replay_(replay),
        manifest_(*replay.plan_.manifest),
        memory_(std::move(memory)),
        cursors_(replay.sorters_.begin(), replay.sorters_.end()) {}

  // Before these are built.
  Result<> read_ahead(std::span<const StripeNumber> band) {
    for (Cursor& cursor : cursors_) CCR_TRY(cursor.read_ahead(band));
    return {};
  }

  Result<> build(StripeNumber stripe, Blocks which, const Visit& visit) {
    begin(stripe);
    dense_ = &replay_.dense_.stripe(stripe);
    CCR_TRY(apply_changes(stripe));
    return finish(which, visit);
  }

  // In place of build: begin, apply for each of the stripe's changes in the log's order, and finish.
  void begin(StripeNumber stripe) {
    first_ = stripe * kBlocksPerStripe;
    for (BlockNumber block = first_; block < first_ + kBlocksPerStripe; ++block)
      slot(block) = {image::as_of(manifest_.filled_as_of, block)};
    dense_ = &no_runs_;
  }

  Result<> apply(protocol::Index index, const codec::Change& change) {
    if (change.kind == codec::Change::Kind::kLines)
      return apply_lines(index, codec::Lines::of(change.payload));
    const BlockNumber block = change.page / kPagesPerBlock;
    if (index <= slot(block).as_of) return {};
    if (change.kind == codec::Change::Kind::kCheck && !replay_.plan_.checks_pages) return {};
    // The fill read live memory, so until it ended a page may be ahead of the entry that checks it.
    const bool is_early_check = change.kind == codec::Change::Kind::kCheck && index <= manifest_.exact_from;
    if (is_early_check && !manifest_.filled_as_of.empty()) return {};
    if (is_left_out(replay_.plan_.left_out.get(), change) || is_superseded(index, change)) return {};
    if (!slot(block).loaded) CCR_TRY(load(block));
    slot(block).changed |= change.kind != codec::Change::Kind::kCheck;
    uint8_t* page = contents(block) + change.page % kPagesPerBlock * kPageSize;
    suspects_.note(change);
    if (is_early_check) {
      suspects_.check(decoder_, change, page);
    } else if (change.kind == codec::Change::Kind::kCheck) {
      CCR_TRY(judge_check(index, decoder_.apply(change, page)));
    } else if (change.kind == codec::Change::Kind::kZero) {
      std::memset(page, 0, change.count * kPageSize);
    } else {
      CCR_TRY(decoder_.apply(change, page));
    }
    return {};
  }

  Result<> finish(Blocks which, const Visit& visit) {
    CCR_TRY(judge_check(manifest_.exact_from,
                        std::exchange(suspects_, {}).verdict(replay_.plan_.is_replaced_later)));
    for (BlockNumber block = first_; block < first_ + kBlocksPerStripe; ++block) {
      if (!slot(block).changed && !(which == Blocks::kStored && manifest_.blocks.contains(block))) continue;
      if (!slot(block).loaded) CCR_TRY(load(block));
      if (const auto& left_out = replay_.plan_.left_out) clear_pages(block, (*left_out)[block]);
      CCR_TRY(visit(block, is_zero(contents(block)) ? nullptr : contents(block)));
    }
    return {};
  }

 private:
  using Cursor = ChangeSorter::Cursor;
  struct Slot {
    protocol::Index as_of = 0;
    bool loaded = false;
    bool changed = false;
  };

  Slot& slot(BlockNumber block) { return slots_[block % kBlocksPerStripe]; }
  uint8_t* contents(BlockNumber block) const {
    return memory_.data() + block % kBlocksPerStripe * kBlockSize;
  }

  // They go together, unless a block or a page is to get only later changes.
  Result<> apply_lines(protocol::Index index, codec::Lines lines) {
    const auto is_ahead = [&](const Slot& one) { return index <= one.as_of; };
    const bool may_be_replaced = !dense_->runs().empty() && index < dense_->runs().back().index;
    if (may_be_replaced || std::ranges::any_of(slots_, is_ahead)) return apply_as_patches(index, lines);
    const codec::LineNumber first_line = first_ * kPagesPerBlock * kLinesPerPage;
    for (const codec::LineHead head : lines.heads) {
      const BlockNumber block = head.page() / kPagesPerBlock;
      if (!slot(block).loaded) CCR_TRY(load(block));
      slot(block).changed = true;
      __builtin_prefetch(memory_.data() + (head.line - first_line) * kLineSize, 1);
    }
    codec::apply_lines(codec::this_cpus_simd(), lines, memory_.data(), first_line);
    return {};
  }

  Result<> apply_as_patches(protocol::Index index, codec::Lines lines) {
    std::array<uint8_t, 1 + codec::kPatchRoom> payload;
    payload[0] = 0;  // moves
    while (!lines.heads.empty()) {
      const PageNumber page = lines.heads.front().page();
      const size_t size = 1 + codec::take_patch(lines, &payload[1]);
      CCR_TRY(apply(index, {codec::Change::Kind::kPatch, page, 1, ByteView(payload).first(size)}));
    }
    return {};
  }

  Result<> judge_check(protocol::Index index, const Result<>& checked) const {
    const auto& on_failed = replay_.plan_.on_failed_check;
    return checked || !on_failed ? checked : on_failed(index, checked.error());
  }

  Result<> apply_changes(StripeNumber stripe) {
    for (Cursor& cursor : cursors_) CCR_TRY(cursor.start(stripe));
    for (const DenseIndex::Run& run : dense_->runs()) {
      if (dense_->is_replaced_after(run.index, run.first, run.last)) continue;
      CCR_TRY(apply_sorted_before(run.index));
      const Entry entry =
          CCR_TRY(reread_entry(replay_.folder_, run.index, run.place, entry_buffer_, replay_.pace_));
      for (const codec::Change& change : CCR_TRY(decoder_.decode(entry.pages(), manifest_.page_count()))) {
        if (change.page / kPagesPerStripe == stripe) CCR_TRY(apply(run.index, change));
      }
    }
    return apply_sorted_before(Cursor::kEnd);
  }

  Result<> apply_sorted_before(protocol::Index end) {
    while (true) {
      Cursor& earliest = *std::ranges::min_element(cursors_, {}, &Cursor::index);
      if (earliest.index() >= end) return {};
      CCR_TRY(apply(earliest.index(), earliest.change()));
      CCR_TRY(earliest.advance());
    }
  }

  // Until a run has replaced a page, the page may hold anything, so not even that run's checks count.
  bool is_superseded(protocol::Index index, const codec::Change& change) const {
    const protocol::Index replaced_at = dense_->replaced_at(change.page);
    if (change.kind == codec::Change::Kind::kCheck) return index <= replaced_at;
    return change.kind != codec::Change::Kind::kZero && index < replaced_at;
  }

  Result<> load(BlockNumber block) {
    slot(block).loaded = true;
    const PageNumber first = block * kPagesPerBlock;
    if (dense_->is_replaced_after(slot(block).as_of, first, first + kPagesPerBlock - 1)) return {};
    codec::PageSet present;
    if (const auto stored = manifest_.blocks.find(block); stored != manifest_.blocks.end()) {
      const ByteView encoded =
          CCR_TRY(replay_.image_->read(block, stored->second, block_buffer_, replay_.pace_));
      present = CCR_TRY(codec::decode_block(encoded, contents(block)));
    }
    clear_pages(block, ~present);
    return {};
  }

  void clear_pages(BlockNumber block, const codec::PageSet& pages) const {
    for (size_t page = 0; page < kPagesPerBlock; ++page) {
      if (pages[page]) std::memset(contents(block) + page * kPageSize, 0, kPageSize);
    }
  }

  const Replay& replay_;
  const Manifest& manifest_;
  Mapping memory_;
  std::vector<Cursor> cursors_;
  std::array<Slot, kBlocksPerStripe> slots_;
  BlockNumber first_ = 0;
  const DenseIndex::Stripe no_runs_{};
  const DenseIndex::Stripe* dense_ = nullptr;
  codec::Decoder decoder_;
  image::Suspects suspects_;
  AlignedBuffer entry_buffer_;
  AlignedBuffer block_buffer_;
};

Replay::Replay(Folder folder, std::shared_ptr<const ImageFile> image, ReplayPlan plan, Pace& pace,
               size_t thread_count)
    : folder_(std::move(folder)),
      image_(std::move(image)),
      plan_(std::move(plan)),
      pace_(pace),
      thread_count_(thread_count),
      sorters_(make_sorters(folder_, plan_, pace, thread_count)),
      dense_(plan_.manifest->page_count(), plan_.left_out.get(), sorters_.back()),
      checkpoint_(plan_.manifest->checkpoint) {}

Result<> Replay::read_log() {
  const LogRange range = plan_.range();
  const double share_per_entry =
      plan_.first_pass_share / std::max<double>(range.through - range.after.index, 1);
  EntryPipeline pipeline(sorters_, sorters_.size() - 1, checkpoint_.streams, pace_);
  AlignedBuffer buffer;
  const auto take_in = [&](Entry entry, const EntryPlace& place) -> Result<> {
    checkpoint_.position = entry.position;

    pace_.report(share_per_entry * static_cast<double>(entry.position.index - range.after.index));
    if (is_outline(entry, place)) {
      if (CCR_TRY(dense_.add_outline(entry))) return pipeline.add(sealed(entry), false);
      entry = CCR_TRY(reread_entry(folder_, entry.position.index, place, buffer, pace_));
    }
    const bool is_dense = CCR_TRY(dense_.add(entry, place));
    return pipeline.add(entry, !is_dense);
  };
  rest_of_log_ =
      CCR_TRY(read_placed_entries(folder_, range, pace_, take_in, std::bind_front(&Replay::recall, this)));
  CCR_TRY(sorters_.back().finish());
  CCR_TRY(pipeline.finish());
  is_sorted_ = std::ranges::none_of(sorters_, &ChangeSorter::has_given_up);
  if (!is_sorted_) std::ranges::for_each(sorters_, &ChangeSorter::give_up);
  return {};
}

std::optional<std::vector<PlacedEntry>> Replay::recall(SegmentNumber segment) const {
  if (plan_.outlines == nullptr || !plan_.left_out) return std::nullopt;
  std::optional<std::vector<PlacedEntry>> entries = plan_.outlines->recall(segment);
  codec::Decoder decoder;
  const auto needs_pages = [&](const PlacedEntry& placed) {
    return !dense_.changes_if_pages_are_left_out(decoder, placed.entry);
  };
  if (entries && kLeastEntriesPerReread * std::ranges::count_if(*entries, needs_pages) > std::ssize(*entries))
    entries.reset();
  return entries;
}

Result<> Replay::read_blocks(Blocks which, const Visit& visit, Stripes part) const {
  const std::vector<StripeNumber> all = stripes_with(which);
  const auto first = std::ranges::lower_bound(all, part.first);
  const std::span stripes(first, std::ranges::lower_bound(all, part.end));
  const auto report = [&, before = static_cast<size_t>(first - all.begin())](size_t built) {
    const double share = static_cast<double>(before + built) / static_cast<double>(all.size());
    pace_.report(std::lerp(plan_.first_pass_share, 1, share));
  };
  return is_sorted_ ? build_in_parallel(stripes, which, visit, report)
                    : build_from_log(stripes, which, visit, report);
}

Result<> Replay::build_from_log(std::span<const StripeNumber> stripes, Blocks which, const Visit& visit,
                                const Report& report) const {
  const auto stripe_memory = [] { return Mapping::map(-1, kBlocksPerStripe * kBlockSize); };
  std::map<StripeNumber, StripeBuilder> group;
  codec::Decoder decoder;
  const auto apply_entry = [&](const Entry& entry) -> Result<> {
    const auto apply = [&](const codec::Change& change) {
      const auto found = group.find(change.page / kPagesPerStripe);
      return found == group.end() ? Result<>() : found->second.apply(entry.position.index, change);
    };
    for (const codec::Change& change : CCR_TRY(decoder.decode(entry.pages(), plan_.manifest->page_count())))
      CCR_TRY(split_at_blocks(change, apply));
    return {};
  };
  StripeBuilder unchanged(*this, CCR_TRY(stripe_memory()));
  for (size_t next = 0; next < stripes.size();) {
    for (group.clear(); next < stripes.size() && group.size() < kStripesInMemory; ++next) {
      const StripeNumber stripe = stripes[next];
      if (has_changes(stripe)) {
        Mapping memory = CCR_TRY(stripe_memory());
        group.try_emplace(stripe, *this, std::move(memory)).first->second.begin(stripe);
      } else {
        unchanged.begin(stripe);
        CCR_TRY(unchanged.finish(which, visit));
      }
    }
    if (!group.empty()) CCR_TRY(read_entries(folder_, plan_.range(), pace_, apply_entry));
    for (auto& [stripe, builder] : group) CCR_TRY(builder.finish(which, visit));
    report(next);
  }
  return {};
}

// A long log leaves each stripe hundreds of small pieces in the scratch files, and those of neighbours lie
// together. So one thread builds a band of neighbours, and reads their pieces at once.
std::vector<std::span<const StripeNumber>> Replay::bands_of(std::span<const StripeNumber> stripes) const {
  const size_t most_stripes = stripes.size() / (kLeastBandsPerThread * thread_count_);
  std::vector<std::span<const StripeNumber>> bands;
  uint64_t band_bytes = 0;
  for (const StripeNumber& stripe : stripes) {
    uint64_t bytes = 0;
    for (const ChangeSorter& sorter : sorters_) bytes += sorter.sorted_bytes(stripe);
    if (bands.empty() || bands.back().size() >= most_stripes || band_bytes + bytes > kBandBytes) {
      bands.emplace_back(&stripe, 0);
      band_bytes = 0;
    }
    bands.back() = {bands.back().data(), bands.back().size() + 1};
    band_bytes += bytes;
  }
  return bands;
}

Result<> Replay::build_in_parallel(std::span<const StripeNumber> stripes, Blocks which, const Visit& visit,
                                   const Report& report) const {
  const std::vector<std::span<const StripeNumber>> bands = bands_of(stripes);
  std::atomic<size_t> taken = 0;
  std::atomic<size_t> done = 0;
  const auto build_stripes = [&]() -> Result<> {
    StripeBuilder builder(*this, CCR_TRY(Mapping::map(-1, kBlocksPerStripe * kBlockSize)));
    for (size_t next = taken++; next < bands.size(); next = taken++) {
      if (bands[next].size() > 1) CCR_TRY(builder.read_ahead(bands[next]));
      for (const StripeNumber stripe : bands[next]) {
        CCR_TRY(builder.build(stripe, which, visit));
        report(++done);
      }
    }
    return {};
  };
  // Each thread holds a stripe in memory, so the others start only once there is a hurry.
  std::vector<std::future<Result<>>> workers;
  while (workers.size() < std::min(thread_count_, bands.size()) && taken < bands.size()) {
    if (!workers.empty() && !pace_.is_urgent()) {
      workers.front().wait_for(kHurryCheckInterval);
      continue;
    }
    Result<std::future<Result<>>> worker = start_async([&] {
      Result<> built = build_stripes();
      if (!built) taken = bands.size();
      return built;
    });
    if (!worker && workers.empty()) return tl::unexpected(worker.error());
    if (!worker) break;
    workers.push_back(std::move(*worker));
  }
  for (auto& worker : workers) CCR_TRY(worker.get());
  return {};
}

bool Replay::has_changes(StripeNumber stripe) const {
  return !dense_.stripe(stripe).runs().empty() ||
         std::ranges::any_of(sorters_,
                             [&](const ChangeSorter& sorter) { return sorter.has_changes(stripe); });
}

std::vector<StripeNumber> Replay::stripes_with(Blocks which) const {
  const Manifest& manifest = *plan_.manifest;
  std::vector<StripeNumber> stripes;
  for (StripeNumber stripe = 0; stripe * kBlocksPerStripe < manifest.block_count(); ++stripe) {
    const auto stored = manifest.blocks.lower_bound(stripe * kBlocksPerStripe);
    const bool has_stored = stored != manifest.blocks.end() && stored->first / kBlocksPerStripe == stripe;
    if (has_changes(stripe) || (which == Blocks::kStored && has_stored)) stripes.push_back(stripe);
  }
  return stripes;
}

}  // namespace ccr::witness
