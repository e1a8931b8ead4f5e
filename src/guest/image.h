// The guest's two views of its image: its own, which is write-protected, and an alias that never is.
//
// userfaultfd protects single pages cheaply, but breaks up huge ones. So each zone of the guest's view is
// simply read-only until one of its pages must be opened, and only then is it split and left to userfaultfd.
#pragma once

#include <array>

#include "channel/image_layout.h"
#include "guest/system.h"

namespace ccr::guest {

// The sandbox allows mprotect only with this as a fourth argument, which no library passes.
inline constexpr uint32_t kOwnCallMark = 0x63637221;

class Image {
 public:
  // Each zone may become a mapping of its own, and Linux limits their number.
  static constexpr size_t kMaxZones = 4096;
  using Zones = std::array<uint64_t, kMaxZones / 64>;  // a bit for each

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
  void move_globals_in(std::span<const Elf64_Phdr> segments) const;
  void map_scratch() const;  // private memory behind the globals, for libc to start in
  // Over the globals and any scratch. Private views differ once written, so use each address through one
  // only.
  void map(bool is_private = false) const;

  // A store to a protected page raises SIGSEGV, or SIGBUS once its zone is split.
  void watch();  // before the sandbox closes
  void protect_all() const;
  void unprotect(channel::PageRun run) const;
  void protect(channel::PageRun run) const;        // its first and last pages were unprotected
  void protect_again(channel::PageRun run) const;  // any

  const Zones& split_zones() const { return *split_zones_; }
  size_t split_count() const { return split_count_; }
  // Splits and warms those that are not split yet, until `is_wanted` turns false.
  void split_early(const Zones& zones, bool (*is_wanted)()) const;

  // Moves the dense parts of the image to huge pages. It copies them, so nobody should be waiting.
  void use_huge_pages() const;
  // Fills both views' page tables for the resident pages, from block `first` to `end`, until `is_wanted`
  // turns false. The host may be writing the image and punching holes in it. Returns how many blocks had any.
  BlockNumber warm(BlockNumber first, BlockNumber end, bool (*is_wanted)()) const;

  // Bit 0 of each byte tells whether that page has memory. Reading one that has none would allocate it.
  static void find_resident(PageNumber first, std::span<uint8_t> resident);
  PageNumber skip_holes(PageNumber first) const;  // the first from there on that may hold anything but zeros
  void clear(channel::PageRun run) const;         // and gives the memory back

 private:
  static bool has(const Zones& zones, size_t zone) { return (zones[zone / 64] >> zone % 64 & 1) != 0; }
  channel::PageRun pages_of(size_t zone) const;
  void split(size_t zone) const;
  void set_protection(channel::PageRun run, uint64_t mode) const;
  void warm_block(PageNumber first, int advice) const;

  uint8_t* base_;
  channel::ImageLayout layout_;
  mutable bool is_private_ = false;
  int faults_fd_ = -1;
  uint32_t zone_pages_ = 0;
  Zones* split_zones_ = nullptr;
  mutable size_t split_count_ = 0;
};

// Maps a memfd, or private memory if `fd` is -1, over whatever is at `address`.
void map_at(uintptr_t address, size_t size, int fd, const char* step, bool is_private = false);

// Puts the rings and the front of the pool on huge pages.
void use_huge_pages_for_channel();

}  // namespace ccr::guest
