#include "resync/restore.h"

#include <mutex>

#include "base/hash.h"
#include "image/threads.h"
#include "resync/messages.h"

namespace ccr::resync {
namespace {

constexpr Duration kProgressInterval = 1s;

Result<Message> receive_past_signs(net::BlockingLink& link) {
  while (true) {
    const Message message = CCR_TRY(receive_any(link));
    if (message.kind != Kind::kAlive) return message;
  }
}

// What one end has seen of the blocks. The last message lets the two compare.
struct Tally {
  uint32_t count = 0;
  uint64_t sum = 0;

  void add(const Message& blocks) {
    ++count;
    sum += checksum(blocks.body, blocks.first);
  }
};

// Hands out the blocks of a link to several threads.
class BlockSource {
 public:
  BlockSource(net::BlockingLink& link, BlockNumber block_count) : link_(link), block_count_(block_count) {}

  // Nothing once they have ended. Only one caller gets an error.
  Result<std::optional<image::BlockRun>> next() {
    const std::lock_guard lock(mutex_);
    if (ended_) return std::nullopt;
    auto run = read();
    ended_ = !run || !run->has_value();
    return run;
  }

 private:
  Result<std::optional<image::BlockRun>> read() {
    const Message message = CCR_TRY(receive_past_signs(link_));
    if (message.kind == Kind::kBlocks) {
      tally_.add(message);
      return CCR_TRY(read_blocks(message, block_count_));
    }
    if (message.kind != Kind::kFinish) return unexpected_message(message);
    if (message.count != tally_.count || message.value != tally_.sum) {
      return fail("the {} blocks that came are not the {} that were sent", tally_.count, message.count);
    }
    return std::nullopt;
  }

  std::mutex mutex_;
  net::BlockingLink& link_;
  BlockNumber block_count_;
  Tally tally_;
  bool ended_ = false;
};

// The blocks go through a mapping, because the kernel lets only one thread at a time write to a memfd.
Result<protocol::Checkpoint> receive_all(net::BlockingLink& link, const std::shared_ptr<image::Image>& image,
                                         const image::Room& room) {
  const Message seed = CCR_TRY(receive_past_signs(link));
  if (seed.kind != Kind::kSeed) return unexpected_message(seed);
  protocol::Checkpoint checkpoint = CCR_TRY(receive_checkpoint(link, seed));
  const auto mirror = CCR_TRY(image::Mirror::to_fill(image, room));
  CCR_TRY(mirror->seed(checkpoint));
  BlockSource source(link, image->block_count());
  const auto put_next = [&]() -> Result<bool> {
    const std::optional<image::BlockRun> run = CCR_TRY(source.next());
    if (run) CCR_TRY(mirror->put(*run));
    return run.has_value();
  };
  CCR_TRY(image::repeat_in_parallel(image::Priority::kNormal, put_next));
  CCR_TRY(send(link, {Kind::kDone}));
  return checkpoint;
}

}  // namespace

Result<> SnapshotSender::show_progress() {
  const std::lock_guard lock(mutex_);
  if (Clock::now() < next_sign_) return {};
  CCR_TRY(resync::send(link_, {Kind::kAlive}));
  next_sign_ = Clock::now() + kProgressInterval;
  return {};
}

Result<> SnapshotSender::send_all(image::Snapshot& snapshot) {
  CCR_TRY(send_seed(link_, snapshot.checkpoint(), 0));
  Tally tally;
  CCR_TRY(snapshot.walk([&](BlockNumber block, const uint8_t* contents) {
    thread_local Bytes body;
    write_block(contents, {}, body);
    const Message message{.kind = Kind::kBlocks, .first = block, .count = 1, .body = body};
    const std::lock_guard lock(mutex_);
    tally.add(message);
    return resync::send(link_, message);
  }));
  CCR_TRY(resync::send(link_, {.kind = Kind::kFinish, .value = tally.sum, .count = tally.count}));
  CCR_TRY(expect(link_, Kind::kDone));
  return {};
}

Result<> SnapshotSender::send(image::Snapshot& snapshot) {
  Result<> sent = send_all(snapshot);
  if (!sent) report_failure(link_, sent.error());
  return sent;
}

Result<> send_snapshot(net::BlockingLink& link, image::Snapshot& snapshot) {
  return SnapshotSender(link).send(snapshot);
}

Result<protocol::Checkpoint> receive_snapshot(net::BlockingLink& link,
                                              const std::shared_ptr<image::Image>& image,
                                              const image::Room& room) {
  CCR_CHECK(image->resident_bytes() == 0);
  Result<protocol::Checkpoint> checkpoint = receive_all(link, image, room);
  if (!checkpoint) report_failure(link, checkpoint.error());
  return checkpoint;
}

}  // namespace ccr::resync
