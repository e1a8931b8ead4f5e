// A file's bytes, in pages of the heap. A page that was never written takes none. A shared mapping is the
// file's own memory for as long as it lasts, so the two never differ.
#pragma once

#include "channel/file_request.h"
#include "posix/base/allocator.h"
#include "posix/base/byte_queue.h"

namespace ccr::posix {

class Contents {
 public:
  enum class Quota : bool { kApplies, kWaived };

  static size_t capacity() { return runtime::heap_bytes() / 2; }  // of all files together
  static size_t room();
  static size_t stored_bytes_of_all();  // but for what is mapped
  static void show_room();              // to the host

  Contents() = default;
  Contents(const Contents&) = delete;
  Contents& operator=(const Contents&) = delete;
  ~Contents() { resize(0); }

  size_t size() const { return size_; }
  size_t stored_bytes() const { return pages_.size() * kPageSize; }

  size_t read(size_t offset, Buffer to) const;
  size_t write(size_t offset, ByteView bytes,
               Quota quota = Quota::kApplies);  // returns how many there was room for
  bool reserve(size_t offset, size_t size);
  void resize(size_t size);
  // `visit` gets the offset and the bytes of each page that is no hole.
  template <typename Visit>
  void for_each_page(Visit visit) const {
    for (const auto& [index, page] : pages_) {
      const size_t offset = index * kPageSize;
      if (offset < size_ && !page.is_hole())
        visit(offset, ByteView(page.bytes, std::min(kPageSize, size_ - offset)));
    }
  }

  // These take whole pages. `memory` is from runtime::allocate_pages, and a mapping must not overlap another.
  bool is_mapped(size_t offset, size_t size) const;
  void map(size_t offset, size_t size, uintptr_t memory);
  void unmap(size_t offset, size_t size);  // of one such allocation, of which the file keeps what it needs

  // For `ccr cp --follow`. No call here may touch a byte below trimmed(), but for resize(0).
  struct History {
    channel::PrefixDigest trimmed;
    bool is_rewritten =
        false;  // since it was last empty, it has grown otherwise than by appending, or changed
  };
  size_t trimmed() const { return history_.trimmed.size; }
  const History& history() const { return history_; }
  void set_history(const History& history);  // as a restart loads it
  void note_rewrite(size_t offset);
  uint64_t digest_of_first(size_t size);  // from trimmed() to size()
  bool trim_digested();                   // the whole pages of the last digest; false if one is mapped

 private:
  struct Page {
    uint8_t* bytes;
    bool is_mapped;
    bool was_provided;  // for a write or fallocate, and not only for a mapping

    bool is_hole() const {
      return !was_provided && runtime::is_zero_page(reinterpret_cast<uintptr_t>(bytes));
    }
  };

  uint8_t* provide(size_t index, Quota quota = Quota::kApplies);

  size_t size_ = 0;
  History history_;
  channel::PrefixDigest digested_;  // at least what is trimmed
  Map<size_t, Page> pages_;         // by index
};

}  // namespace ccr::posix
