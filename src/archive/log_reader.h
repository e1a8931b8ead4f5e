// Reads a stretch of an archive's log, and checks that each object names the one before it. One thread calls
// it.
#pragma once

#include "archive/archive.h"
#include "archive/prefetcher.h"

namespace ccr::archive {

// In order, from its pieces if it has any. An error may come after some were visited.
Result<> for_each_entry(const Archive& archive, const LogObject& object,
                        const std::function<Result<>(const protocol::Entry&)>& visit);

class LogReader {
 public:
  LogReader(const Archive& archive, Number first, Number last)  // which must outlive it
      : archive_(archive),
        objects_(first, last + 1, [&archive](Number number) { return archive.read(number); }) {}

  bool has_ended() const { return objects_.has_ended(); }

  Result<LogObject> next() {
    LogObject object = CCR_TRY(objects_.next());
    const LogHeader& header = object.header;
    const bool follows =
        header.previous == digest_ && (header.run == header.number || header.before == after_);
    if (digest_ && !follows) return archive_.misfit(log_name(header.number));
    digest_ = object.digest;
    after_ = header.after;
    return object;
  }

 private:
  const Archive& archive_;
  Prefetcher<LogObject> objects_;
  std::optional<Digest> digest_;
  protocol::Position after_;
};

}  // namespace ccr::archive
