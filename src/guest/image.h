// The guest's two views of its image: its own, which is write-protected, and an alias that never is.
#pragma once

#include "channel/image_layout.h"
#include "guest/system.h"

namespace ccr::guest {

class Image {
 public:
  Image(const channel::ProgramInfo& program, uint64_t heap_bytes)
      : base_(reinterpret_cast<uint8_t*>(program.data_address)), layout_(program, heap_bytes) {}

  const channel::ImageLayout& layout() const { return layout_; }
  PageNumber page_count() const { return layout_.page_count(); }
  uint8_t* page(PageNumber page) const { return base_ + page * kPageSize; }
  static uint8_t* alias(PageNumber page) {
    return reinterpret_cast<uint8_t*>(kAliasAddress) + page * kPageSize;
  }
  template <typename T>
  T* at(uint64_t offset) const {
    return reinterpret_cast<T*>(base_ + offset);
  }

  // The runtime reads and writes its own tables through the alias alone: a CPU is slow to read through one
  // view what it has just written through the other.
  template <typename T>
  static const T* table(uint64_t offset) {
    return reinterpret_cast<const T*>(kAliasAddress + offset);
  }

  // These three work before libc has started. The first two are for a new workload and a parked guest.
  void move_globals_in(const channel::ProgramInfo& program) const;
  void map_scratch() const;  // private memory behind the globals, for libc to start in
  void map() const;          // over the globals and any scratch

  void watch();  // from now on, a store to a protected page raises SIGBUS
  void protect(channel::PageRun run) const;
  void unprotect(channel::PageRun run) const;

  // Fills both views' page tables for the resident pages, from block `first` to `end`, until `is_wanted`
  // turns false. The host may be writing the image and punching holes in it.
  void warm(BlockNumber first, BlockNumber end, bool (*is_wanted)()) const;

  // Bit 0 of each byte tells whether that page has memory. Reading one that has none would allocate it.
  static void find_resident(PageNumber first, std::span<uint8_t> resident);
  static void clear(channel::PageRun run);  // and gives the memory back

 private:
  void set_protection(channel::PageRun run, uint64_t mode) const;
  void warm_block(PageNumber first) const;

  uint8_t* base_;
  channel::ImageLayout layout_;
  int faults_fd_ = -1;
};

// Maps a memfd, or private memory if `fd` is -1, over whatever is at `address`.
void map_at(uintptr_t address, size_t size, int fd, const char* step);

}  // namespace ccr::guest
