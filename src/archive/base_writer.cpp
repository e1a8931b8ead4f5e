#include "archive/base_writer.h"

#include "archive/log_reader.h"
#include "base/hash.h"

namespace ccr::archive {
namespace {

constexpr size_t kPartSize = 8 * kMiB;  // and the rest of one write
constexpr size_t kUploadsAtOnce = 3;

}  // namespace

BaseWriter::BaseWriter(Archive archive, LogHeader last, UnixMicros now)
    : archive_(std::move(archive)),
      begun_at_(std::move(last)),
      base_{{.time = std::max(now, begun_at_.moment.time), .nonce = random_id()},
            {.era = begun_at_.era, .taken_at = begun_at_.after.index, .age_us = begun_at_.age_us}},
      parts_(archive_, std::bind_front(part_name, base_.id), kUploadsAtOnce) {}

Result<> BaseWriter::write(ByteView bytes) {
  append(part_, bytes);
  base_.manifest.bytes += bytes.size();
  return part_.size() >= kPartSize ? start_upload() : Result<>();
}

Result<> BaseWriter::copy(const backup::Head& head, backup::FileReader& blocks) {
  backup::FileWriter writer(std::bind_front(&BaseWriter::write, this));
  CCR_TRY(writer.write_head(head));
  while (const std::optional<backup::Block> block = CCR_TRY(blocks.next_block()))
    CCR_TRY(writer.write_block(block->number, block->encoded));
  return writer.finish();
}

Result<> BaseWriter::start_upload() {
  return parts_.add([part = std::exchange(part_, {})]() mutable { return std::move(part); });
}

Result<LogObject> BaseWriter::find(const protocol::Position& position, Number last) const {
  const auto is_past = [&](const LogHeader& header) {
    return header.run > begun_at_.run || header.after.index >= position.index;
  };
  const Number first = std::max(begun_at_.run, CCR_TRY(archive_.first_number()));
  // This base may be the one that gets past a damaged object.
  if (auto found = archive_.search(first, last, is_past, Archive::Unreadable::kIsBefore).past) {
    LogObject object = CCR_TRY(*found);
    bool has_it = object.header.before == position;
    CCR_TRY(for_each_entry(archive_, object, [&](const protocol::Entry& entry) -> Result<> {
      has_it |= entry.position == position;
      return {};
    }));
    if (has_it && object.header.run == begun_at_.run) return object;
  }
  return tl::unexpected(
      Error{fmt::format("the log lacks entry {}, at which the image stands", position.index), ERANGE});
}

Result<Base> BaseWriter::commit(const backup::Description& description, Peers peers, Number last) {
  if (!part_.empty()) CCR_TRY(start_upload());
  base_.manifest.parts = CCR_TRY(parts_.finish());
  const LogObject first = CCR_TRY(find(description.position, last));
  base_.id.first_object = first.header.number;
  Manifest& manifest = base_.manifest;
  manifest.first_object = first.digest;
  manifest.usable_from = std::max(description.position.index, description.exact_from);
  manifest.stands_at = description.position.index;
  manifest.log_bytes = first.header.log_bytes;
  manifest.peers = std::move(peers);
  parts_.set_kept(true);
  CCR_TRY(archive_.write(manifest_name(base_.id), encode(manifest)));
  return base_;
}

}  // namespace ccr::archive
