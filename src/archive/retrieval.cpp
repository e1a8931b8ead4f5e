#include "archive/retrieval.h"

#include "archive/log_reader.h"
#include "backup/first_checkpoint.h"

namespace ccr::archive {

Retrieval::Retrieval(Archive archive, RestorePoint point)
    : archive_(point.stretch != 0 ? archive.stretch_before(point.stretch) : std::move(archive)),
      point_(std::move(point)),
      parts_(
          0, point_.manifest.parts.size(),
          [this](size_t part) { return archive_.read_part(point_.base, part, point_.manifest.parts[part]); }),
      object_(point_.base.first_object),
      digest_(point_.manifest.first_object) {}

Result<size_t> Retrieval::read_base(std::span<uint8_t> to) {
  while (unread_.empty() && !parts_.has_ended()) unread_ = CCR_TRY(parts_.next());
  const size_t count = std::min(to.size(), unread_.size());
  std::copy_n(unread_.view().data(), count, to.data());
  unread_ = unread_.slice(unread_.view().subspan(count));
  return count;
}

Result<backup::Head> Retrieval::read_head() {
  backup::Head head = CCR_TRY(base_.read_head());
  if (point_.settings) point_.settings->apply_to(head.description.spec);
  description_ = head.description;
  return head;
}

Result<> Retrieval::put_into(image::StoredSink& sink) {
  reached_ = description_.position.index;
  const protocol::Checkpoint start{description_.position, backup::first_checkpoint(description_).streams};
  CCR_TRY(sink.begin({start, point_.moment.index, description_.exact_from, description_.blocks_as_of}));
  while (const std::optional<backup::Block> block = CCR_TRY(base_.next_block()))
    CCR_TRY(sink.put(block->number, block->encoded));
  return add_entries(sink);
}

Result<> Retrieval::go_on_to(const Moment& later, image::StoredSink& sink) {
  point_.moment = later;
  point_.last_object = later.object;
  return add_entries(sink);
}

Result<> Retrieval::add_entries(image::StoredSink& sink) {
  const Number first = object_;
  for (LogReader log(archive_, first, point_.last_object); !log.has_ended();) {
    const LogObject object = CCR_TRY(log.next());
    if (object.header.number == first && object.digest != digest_) return archive_.misfit(log_name(first));
    if (object.header.number > point_.moment.object) continue;
    object_ = object.header.number;
    digest_ = object.digest;
    CCR_TRY(for_each_entry(archive_, object, [&](const protocol::Entry& entry) -> Result<> {
      if (entry.position.index <= reached_ || entry.position.index > point_.moment.index) return {};
      reached_ = entry.position.index;
      return sink.add(entry);
    }));
  }
  return {};
}

}  // namespace ccr::archive
