#include "witness/snapshot.h"

#include "base/cores.h"
#include "base/thread.h"
#include "witness/scrub.h"

namespace ccr::witness {
namespace {

// Tells the reading's errors from those of whoever gets what was read.
class Judge {
 public:
  explicit Judge(std::weak_ptr<Background> owner) : owner_(std::move(owner)) {}

  Result<> excuse(Result<> taken) {
    if (!taken) is_excused_ = true;
    return taken;
  }

  Result<> judge(Result<> read) const {
    if (const auto owner = owner_.lock(); owner && !read && !is_excused_ && is_damage(read.error()))
      owner->stop(read.error());
    return read;
  }

 private:
  std::weak_ptr<Background> owner_;
  std::atomic<bool> is_excused_ = false;
};

// One that spares the disk leaves most cores to the replies too. Their loops stop polling once cores are
// short.
size_t threads_for(const Pace& pace) {
  constexpr size_t kCoresPerThread = 6;
  if (pace.request_size() > kSmallRequestSize) return threads_for_hurry();
  return std::clamp<size_t>(count_usable_cores() / kCoresPerThread, 2, threads_for_hurry());
}

class StoredSnapshot final : public image::Snapshot {
 public:
  StoredSnapshot(const CopyToRead& copy, Pace& pace)
      : replay_(copy.folder, copy.image, copy.plan, pace, threads_for(pace)), owner_(copy.owner) {}

  Result<> read_log() { return Judge(owner_).judge(replay_.read_log()); }
  const protocol::Checkpoint& checkpoint() const override { return replay_.checkpoint(); }
  Result<> walk(const Visit& visit) override {
    Judge judge(owner_);
    return judge.judge(
        replay_.read_blocks(Replay::Blocks::kStored, [&](BlockNumber block, const uint8_t* contents) {
          return contents != nullptr ? judge.excuse(visit(block, contents)) : Result<>();
        }));
  }

 private:
  Replay replay_;
  std::weak_ptr<Background> owner_;
};

// In their order, as far as threads keep it.
Result<> read_blocks(const CopyToRead& copy, Pace& pace,
                     const std::function<Result<>(BlockNumber, ByteView)>& visit) {
  const std::map<BlockNumber, Extent>& blocks = copy.plan.manifest->blocks;
  std::mutex mutex;
  auto next = blocks.begin();
  Result<> outcome;
  const auto read_some = [&] {
    AlignedBuffer buffer;
    for (std::unique_lock lock(mutex); outcome && next != blocks.end();) {
      const BlockNumber block = next->first;
      const Extent& extent = (next++)->second;
      lock.unlock();
      Result<> visited =
          copy.image->read(block, extent, buffer, pace).and_then(std::bind_front(std::cref(visit), block));
      lock.lock();
      if (outcome) outcome = std::move(visited);
    }
  };
  for (std::jthread& thread : CCR_TRY(start_threads(std::min(threads_for_hurry(), blocks.size()), read_some)))
    thread.join();
  return outcome;
}

}  // namespace

Result<std::unique_ptr<image::Snapshot>> take_snapshot(const CopyToRead& copy, Pace& pace) {
  auto snapshot = std::make_unique<StoredSnapshot>(copy, pace);
  CCR_TRY(snapshot->read_log());
  if (snapshot->checkpoint().position.ends_epoch == 0)
    return tl::unexpected(Error{fmt::format("entry {} does not end an epoch", copy.plan.through), ERANGE});
  return snapshot;
}

Result<> read_as_stored(const CopyToRead& copy, Pace& pace, image::StoredSink& sink) {
  constexpr double kImageShare = 0.5;  // of the work, roughly
  const Manifest& manifest = *copy.plan.manifest;
  const LogRange range = copy.plan.range();
  CCR_TRY(sink.begin({manifest.checkpoint, range.through, manifest.exact_from, manifest.filled_as_of}));
  Judge judge(copy.owner);
  std::atomic<size_t> blocks_read = 0;
  CCR_TRY(judge.judge(read_blocks(copy, pace, [&](BlockNumber block, ByteView encoded) {
    pace.report(kImageShare * static_cast<double>(++blocks_read) /
                static_cast<double>(manifest.blocks.size()));
    return judge.excuse(sink.put(block, encoded));
  })));
  const auto add = [&](const protocol::Entry& entry) {
    const auto left = static_cast<double>(range.through - entry.position.index);
    pace.report(1 - (1 - kImageShare) * left / static_cast<double>(range.through - range.after.index));
    return judge.excuse(sink.add(entry));
  };
  return judge.judge(read_entries(copy.folder, range, pace, add).map([](const LogStart&) {}));
}

}  // namespace ccr::witness
