#include "resync/restore.h"

#include "base/hash.h"
#include "base/heap.h"
#include "image/threads.h"
#include "net/large_parts.h"
#include "resync/messages.h"

namespace ccr::resync {
namespace {

constexpr Duration kProgressInterval = 1s;
constexpr size_t kEntryBytesPerMessage = 512 * kKiB;  // and then one more entry
constexpr size_t kMaxHeadSize = 4 * kGiB;

Result<Message> receive_past_signs(net::BlockingLink& link) {
  while (true) {
    const Message message = CCR_TRY(receive_any(link));
    if (message.kind != Kind::kAlive) return message;
  }
}

void count_in(Tally& tally, const Message& blocks) {
  ++tally.count;
  tally.sum += checksum(blocks.body, blocks.first);
}

Result<Rope> encode_head(const image::StoredHead& head) {
  Rope encoded;
  Writer writer(encoded.tail());
  writer.varint(head.last);
  writer.varint(head.exact_from);
  writer.varint(head.blocks_as_of.size());
  for (const auto& [first, index] : head.blocks_as_of) {
    writer.varint(first);
    writer.varint(index);
  }
  CCR_TRY(head.checkpoint.save(encoded));
  return encoded;
}

Result<image::StoredHead> receive_head(net::BlockingLink& link, const Message& message) {
  if (message.kind == Kind::kSeed) {
    protocol::Checkpoint checkpoint = CCR_TRY(receive_checkpoint(link, message));
    return image::StoredHead{std::move(checkpoint)};
  }
  if (message.kind != Kind::kLog || message.count != 0) return unexpected_message(message);
  const Bytes encoded = CCR_TRY(link.receive_large(kMaxHeadSize));
  if (checksum(encoded) != message.value) return fail("the copy's head fails its checksum");
  Reader reader(encoded);
  image::StoredHead head{.last = reader.varint(), .exact_from = reader.varint()};
  for (uint64_t left = reader.varint(); left > 0 && reader.ok(); --left) {
    const uint64_t first = reader.varint();
    head.blocks_as_of[first] = reader.varint();
  }
  head.checkpoint = CCR_TRY(protocol::Checkpoint::load(reader.rest(), forget_pages));
  return head;
}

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

  // Once they have ended well.
  const Message& next_message() const { return message_; }
  const Tally& tally() const { return tally_; }

 private:
  Result<std::optional<image::BlockRun>> read() {
    message_ = CCR_TRY(receive_past_signs(link_));
    if (message_.kind != Kind::kBlocks) return std::nullopt;
    count_in(tally_, message_);
    return CCR_TRY(read_blocks(message_, block_count_));
  }

  std::mutex mutex_;
  net::BlockingLink& link_;
  BlockNumber block_count_;
  Message message_{};
  Tally tally_;
  bool ended_ = false;
};

Result<> add_entries(const Message& message, Rebuild& rebuild) {
  Reader reader(message.body);
  for (uint32_t left = message.count; left > 0; --left) {
    const protocol::Entry entry = CCR_TRY(protocol::read_entry(reader));
    CCR_TRY(rebuild.add(entry));
  }
  return reader.finished() ? Result<>() : fail("a message has more than its {} entries", message.count);
}

Result<> receive_copy(net::BlockingLink& link, const Message& first, Rebuild& rebuild) {
  const image::StoredHead head = CCR_TRY(receive_head(link, first));
  CCR_TRY(rebuild.begin(head));
  BlockSource source(link, rebuild.block_count());
  const auto put_next = [&]() -> Result<bool> {
    const std::optional<image::BlockRun> run = CCR_TRY(source.next());
    if (run && (run->count != 1 || run->kept.any())) return fail("block {} is not whole", run->first);
    if (run) CCR_TRY(rebuild.put(run->first, run->encoded.view()));
    return run.has_value();
  };
  CCR_TRY(image::repeat_in_parallel(image::Priority::kNormal, put_next, threads_for_restore()));
  Message message = source.next_message();
  for (; message.kind == Kind::kLog; message = CCR_TRY(receive_past_signs(link)))
    CCR_TRY(add_entries(message, rebuild));
  if (message.kind != Kind::kFinish) return unexpected_message(message);
  if (message.count != source.tally().count || message.value != source.tally().sum)
    return fail("the {} blocks that came are not the {} that were sent", source.tally().count, message.count);
  return {};
}

// A sender that has filled `rebuild` itself says only that it has finished.
Result<protocol::Checkpoint> receive_all(net::BlockingLink& link, Rebuild& rebuild) {
  if (const Message first = CCR_TRY(receive_past_signs(link)); first.kind != Kind::kFinish)
    CCR_TRY(receive_copy(link, first, rebuild));
  protocol::Checkpoint checkpoint = CCR_TRY(rebuild.finish());
  CCR_TRY(send(link, {Kind::kDone}));
  return checkpoint;
}

}  // namespace

Result<> RestoreSender::show_progress() {
  const std::lock_guard lock(mutex_);
  if (Clock::now() < next_sign_) return {};
  CCR_TRY(send(link_, {Kind::kAlive}));
  next_sign_ = Clock::now() + kProgressInterval;
  return {};
}

Result<> RestoreSender::begin(const image::StoredHead& head) {
  const std::lock_guard lock(mutex_);
  if (head.last == head.checkpoint.position.index) return send_seed(link_, head.checkpoint, 0);
  const Rope encoded = CCR_TRY(encode_head(head));
  CCR_TRY(send(link_, {.kind = Kind::kLog, .value = encoded.checksum()}));
  return net::send_large(link_, encoded.parts());
}

Result<> RestoreSender::put(BlockNumber block, ByteView encoded) {
  thread_local Bytes body;
  body.clear();
  Writer(body).fixed(codec::PageSet());  // no old page is kept
  append(body, encoded);
  const Message message{.kind = Kind::kBlocks, .first = block, .count = 1, .body = body};
  const std::lock_guard lock(mutex_);
  count_in(tally_, message);
  return send(link_, message);
}

Result<> RestoreSender::add(const protocol::Entry& entry) {
  Writer writer(entries_);
  protocol::write_header(writer, entry);
  writer.raw(entry.body.view());
  ++entry_count_;
  return entries_.size() < kEntryBytesPerMessage ? Result<>() : send_entries();
}

Result<> RestoreSender::send_entries() {
  if (entry_count_ == 0) return {};
  const std::lock_guard lock(mutex_);
  CCR_TRY(send(link_, {.kind = Kind::kLog, .count = std::exchange(entry_count_, 0), .body = entries_}));
  entries_.clear();
  return {};
}

Result<> RestoreSender::end(Result<> outcome) {
  if (outcome) outcome = send_entries();
  if (outcome) outcome = send(link_, {.kind = Kind::kFinish, .value = tally_.sum, .count = tally_.count});
  if (outcome) outcome = expect(link_, Kind::kDone).map([](const Message&) {});
  if (!outcome) report_failure(link_, outcome.error());
  return outcome;
}

Result<> put_snapshot(image::Snapshot& snapshot, image::StoredSink& sink) {
  CCR_TRY(sink.begin({snapshot.checkpoint()}));
  return snapshot.walk([&](BlockNumber block, const uint8_t* contents) {
    thread_local Bytes encoded;
    encoded.clear();
    codec::encode_block(contents, codec::PageSet().set(), encoded);
    return sink.put(block, encoded);
  });
}

Result<protocol::Checkpoint> receive_restore(net::BlockingLink& link, Rebuild& rebuild) {
  Result<protocol::Checkpoint> checkpoint = receive_all(link, rebuild);
  if (!checkpoint) report_failure(link, checkpoint.error());
  return checkpoint;
}

}  // namespace ccr::resync
