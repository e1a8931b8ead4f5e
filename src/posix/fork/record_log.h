// Records in the heap, which are only ever added to. So another process can read them meanwhile.
#pragma once

#include "posix/base/allocator.h"

namespace ccr::posix {

class RecordLog {
 public:
  struct Chunk {
    Chunk* next;
    size_t size;
    uint8_t bytes[128 * kKiB - 16];
  };

  // `shift` leads from an address of the log's to where the reader has it mapped.
  struct Reader {
    const Chunk* chunk;
    size_t offset;
    uintptr_t shift;

    const uint8_t* peek();  // null at the end
  };

  // A write to a page that `is_costly` would have to be logged in its turn, so it passes over those.
  explicit RecordLog(bool (*is_costly)(const void* page)) : is_costly_(is_costly) {}
  RecordLog(const RecordLog&) = delete;
  RecordLog& operator=(const RecordLog&) = delete;
  ~RecordLog() { clear(); }

  void clear();
  const Chunk* first() const { return first_; }
  uint8_t* extend(size_t size);  // a multiple of 8. Null if the program would be left short of memory

 private:
  Chunk* take_chunk();

  bool (*is_costly_)(const void* page);
  Chunk* first_ = nullptr;
  Chunk* last_ = nullptr;
  Vector<void*> taken_;
};

}  // namespace ccr::posix
