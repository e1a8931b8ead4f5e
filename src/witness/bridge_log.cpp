#include "witness/bridge_log.h"

#include "witness/manifest.h"

namespace ccr::witness {
namespace {

using protocol::Entry;
using protocol::Index;

const Options kNeverMerge{.may_merge = false};
constexpr uint64_t kReadTarget = kMiB;

Result<> fill_with_nothing(Store& store, const protocol::Spec& spec, const protocol::Position& base) {
  CCR_TRY(store.seed({base}));
  CCR_TRY(store.put({.count = Manifest{.spec = spec}.block_count(), .as_of = base.index}));
  return store.finish();
}

}  // namespace

Result<std::unique_ptr<Store>> create_bridge(const Path& directory, const protocol::Member& member,
                                             const protocol::Spec& spec, const protocol::Position& base) {
  std::unique_ptr<Store> store = CCR_TRY(Store::create(directory, member, spec, kNeverMerge));
  CCR_TRY(fill_with_nothing(*store, spec, base));
  return store;
}

Result<OpenedBridge> open_bridge(const Path& directory) {
  auto [store, recovered] = CCR_TRY(Store::open(directory, kNeverMerge));
  const Folder folder{directory, recovered.member.id};
  const protocol::Position base = CCR_TRY(Manifest::load(folder)).checkpoint.position;
  protocol::BridgeSummary summary{{{{base.term, base.index}}, base.index},
                                  recovered.base == base ? 0 : recovered.base.index};
  const LogRange whole{.after = base, .through = recovered.base.index + recovered.entries.size()};
  CCR_TRY(read_entries(folder, whole, Pace::full_speed(), [&](const Entry& entry) {
    summary.history.extend(entry.position);
    summary.ends_an_epoch |= entry.position.ends_epoch != 0;
    return Result<>();
  }));
  return OpenedBridge{std::move(store), std::move(recovered), std::move(summary),
                      std::make_shared<BridgeReader>(folder, base)};
}

Result<std::vector<Entry>> BridgeReader::read(Index after, Index last) {
  if (!segment_ || after < position_.index) {
    position_ = base_;
    CCR_TRY(open_segment(0));
  }
  std::vector<Entry> entries;
  for (uint64_t bytes = 0; entries.empty() || (bytes < kReadTarget && position_.index < last);) {
    Result<Batch> batch = next_batch();
    if (!batch) segment_.reset();
    for (Entry& entry : CCR_TRY(std::move(batch)).entries) {
      position_ = entry.position;
      if (position_.index <= after) continue;
      bytes += protocol::kEntryHeaderSize + entry.body.size();
      entries.push_back(std::move(entry));
    }
  }
  return entries;
}

Result<> BridgeReader::open_segment(SegmentNumber number) {
  segment_.reset();
  segment_ = CCR_TRY(SegmentReader::open(folder_, number, Pace::full_speed()));
  number_ = number;
  return {};
}

Result<Batch> BridgeReader::next_batch() {
  std::optional<Batch> batch = CCR_TRY(segment_->next());
  if (!batch) return fail("the log in {} lacks entry {}", folder_.path.string(), position_.index + 1);
  if (batch->closes_segment) CCR_TRY(open_segment(number_ + 1));
  return std::move(*batch);
}

}  // namespace ccr::witness
