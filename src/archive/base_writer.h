// Stores one base. One thread calls it, and the calls block.
#pragma once

#include "archive/uploads.h"
#include "backup/file.h"

namespace ccr::archive {

class BaseWriter {
 public:
  // `last` is the log's end as the base is begun, and of the base's era.
  BaseWriter(Archive archive, LogHeader last, UnixMicros now);

  Result<> write(ByteView bytes);                                       // the backup's next
  Result<> copy(const backup::Head& head, backup::FileReader& blocks);  // or all of it

  // Once the log, which now ends at object `last`, has reached the description's position. Fails with ERANGE
  // if the log does not go through that.
  Result<Base> commit(const backup::Description& description, Peers peers, Number last);

 private:
  Result<> start_upload();
  Result<LogObject> find(const protocol::Position& position, Number last) const;

  const Archive archive_;
  const LogHeader begun_at_;
  Base base_;
  Bytes part_;
  Uploads parts_;
};

}  // namespace ccr::archive
