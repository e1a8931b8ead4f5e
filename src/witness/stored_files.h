// A witness's files as of one moment, for a reader that follows its log from the outside. While this lives,
// no merge frees what it covers. It may outlive its store. The calls block.
#pragma once

#include "witness/catalog.h"

namespace ccr::witness {

// How far a reader is. It serves one copy, through any number of merges.
struct LogCursor {
  protocol::Position last;
  std::optional<LogTail> batch{};  // if known: no earlier one has the next entry
};

class StoredFiles {
 public:
  StoredFiles(Folder folder, std::shared_ptr<const ImageFile> image, Durable durable)
      : folder_(std::move(folder)), image_(std::move(image)), durable_(std::move(durable)) {}

  const Manifest& manifest() const { return *durable_.manifest; }
  const protocol::Position& checkpoint() const {
    return manifest().checkpoint.position;
  }  // the log follows it
  protocol::Index released() const { return std::max(durable_.state.released.index, checkpoint().index); }
  uint64_t log_bytes() const;  // roughly

  // Visits the next entries up to `through`, or as many as the log has, until they have `enough_bytes`. Fails
  // with ERANGE if the cursor is before the checkpoint, or of another history.
  Result<> read_log(LogCursor& cursor, protocol::Index through, size_t enough_bytes, Pace& pace,
                    const std::function<void(const protocol::Entry&)>& visit) const;
  // One at a time, as codec::encode_block made them.
  Result<> read_image(Pace& pace, const std::function<Result<>(BlockNumber, ByteView)>& visit) const;

 private:
  Result<SegmentReader> open_at(const LogTail& batch, Pace& pace) const;
  Result<Batch> next_batch(SegmentReader& reader, SegmentNumber number) const;
  Result<LogTail> seek(protocol::Index after, Pace& pace) const;

  Folder folder_;
  std::shared_ptr<const ImageFile> image_;
  Durable durable_;
};

}  // namespace ccr::witness
