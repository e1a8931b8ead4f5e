// A bounded run of bytes from one of the program's files to another.
#pragma once

#include "posix/descriptors/file.h"

namespace ccr::posix {

class Pipe {
 public:
  static constexpr size_t kPipeCapacity = 64 * kKiB, kSocketCapacity = 256 * kKiB;

  // It tells those files of changes, until their ends are closed.
  Pipe(const File& reader, const File& writer, size_t capacity)
      : reader_(&reader), writer_(&writer), capacity_(capacity) {}

  long read(Buffer to, Peek peek);
  long write(ByteView bytes);
  void close_reader();
  void close_writer();

  size_t size() const { return bytes_.size(); }
  bool is_full() const;
  bool is_broken() const { return reader_ == nullptr || writer_ == nullptr; }

  bool was_reset = false;  // and the reader has yet to hear of it

 private:
  const File* reader_;
  const File* writer_;
  size_t capacity_;
  ByteQueue bytes_;
};

}  // namespace ccr::posix
