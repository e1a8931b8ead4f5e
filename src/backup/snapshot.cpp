#include "backup/snapshot.h"

#include <mutex>

#include "image/pages.h"
#include "image/threads.h"

namespace ccr::backup {

FileSnapshot::FileSnapshot(FileReader& reader, const Description& description) : reader_(reader) {
  const uint64_t last = description.next_slot - 1;
  for (const uint64_t slot : description.slots)
    checkpoint_.streams.apply({.gateway = protocol::orphan_of(slot), .slot = slot});
  if (checkpoint_.streams.next_slot() <= last)
    checkpoint_.streams.apply({.gateway = protocol::orphan_of(last), .slot = last, .retire = true});
}

Result<> FileSnapshot::walk(const Visit& visit) {
  if (std::exchange(walked_, true)) return fail("the backup was read already");
  std::mutex mutex;
  bool failed = false;
  const auto next = [&]() -> Result<std::optional<Block>> {
    const std::lock_guard lock(mutex);
    if (failed) return std::nullopt;  // so that only the first error is told
    Result<std::optional<Block>> block = reader_.next_block();
    failed = !block;
    return block;
  };
  return image::repeat_in_parallel(image::Priority::kNormal, [&]() -> Result<bool> {
    const std::optional<Block> block = CCR_TRY(next());
    if (!block) return false;
    const std::span<uint8_t> contents = image::scratch_block();
    std::ranges::fill(contents, 0);
    CCR_TRY(codec::decode_block(block->encoded, contents.data()));
    CCR_TRY(visit(block->number, contents.data()));
    return true;
  });
}

}  // namespace ccr::backup
