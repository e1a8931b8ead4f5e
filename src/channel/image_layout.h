// Where each part of a guest's state lies in its image. The guest maps the whole image over its own globals,
// so that its heap follows them. Host and guest both work this out from the program's headers; the guest does
// so before libc has started, so nothing here may call into a library.
#pragma once

#include <elf.h>

#include "base/bytes.h"
#include "base/page.h"

namespace ccr::channel {

inline constexpr size_t kMaxHeapSize = 4096 * kGiB;
inline constexpr size_t kMaxArgumentsSize = 256 * kKiB;  // strings and pointers
inline constexpr size_t kMaxConnections = size_t{1} << 18;
inline constexpr size_t kSpanRecordSize = 64;
inline constexpr size_t kTimerOffset = 24;  // in the runtime's page, of every version: when it is due, or 0
// There too: how often the table of connections has doubled.
inline constexpr size_t kDoublingsOffset = 36;
inline constexpr size_t kOldDoublingsOffset = 44;  // of version 1
// There too, from version 2: see channel/generation.h.
inline constexpr size_t kGenerationOffset = kPageSize - sizeof(uint64_t);
inline constexpr size_t kFirstConnectionSlots = 512;

// The alias is the image again, never write-protected. AMD's caches find a line by the low bits of its
// virtual address, so those are the same as in the guest's own view.
inline constexpr uintptr_t kAliasAddress = 0x5000'1000'0000;
// Where the runtime has its channel, its tables and its stacks, none of which is state.
inline constexpr uintptr_t kRuntimeAreaAddress = 0x6000'0000'0000;
inline constexpr uintptr_t kRuntimeAreaEnd = 0x6500'0000'0000;

constexpr uint64_t round_up(uint64_t value, uint64_t unit) { return (value + unit - 1) / unit * unit; }

struct ProgramInfo {
  uint64_t data_address =
      0;                   // of its globals: the first that stays writable after relocation, and all after it
  uint64_t data_size = 0;  // in whole pages
  uint64_t thread_local_size = 0;
  // Only inspect_program sets the rest.
  bool has_errands = false;          // its runtime is of version 2 or later
  bool protects_after_fill = false;  // likewise: a parked guest of version 1 protects single pages at once
  bool can_save = false;
  bool can_load = false;
  bool can_save_roots = false;
  bool can_load_roots = false;
  bool has_on_restore = false;
  bool has_main = false;
  bool may_fork = false;            // it links libc's function
  bool tells_ports_apart = false;   // its runtime is of 0.5.0 or later
  bool has_extended_calls = false;  // ccr_connect, ccr_port or ccr_send_many
  uint32_t layer_version = 0;       // of a program with a `main`; 0 if ccr 0.5 linked it
};

// `data_size` is 0 unless the program has a RELRO segment, and globals on pages of their own after it.
// A runtime of version 1 overlooks segments that are read-only.
inline ProgramInfo read_segments(std::span<const Elf64_Phdr> segments, uint32_t version) {
  ProgramInfo program;
  uint64_t relro_end = 0;
  for (const Elf64_Phdr& segment : segments) {
    if (segment.p_type == PT_GNU_RELRO) relro_end = segment.p_vaddr + segment.p_memsz;
    if (segment.p_type == PT_TLS) program.thread_local_size = segment.p_memsz + segment.p_align;
  }
  if (relro_end == 0 || relro_end % kPageSize != 0) return program;
  for (const Elf64_Phdr& segment : segments) {
    const uint64_t end = segment.p_vaddr + segment.p_memsz;
    if (segment.p_type != PT_LOAD || end <= relro_end) continue;
    if ((segment.p_flags & PF_W) == 0 && (program.data_address == 0 || version == 1)) continue;
    if (program.data_address == 0) {
      program.data_address = std::max(relro_end, segment.p_vaddr / kPageSize * kPageSize);
    }
    program.data_size = round_up(end, kPageSize) - program.data_address;
  }
  return program;
}

// Offsets into the image, each on a page boundary. The globals are at 0. Unused parts stay holes.
// A guest of version 1 has the heap last, which gives the same size.
struct ImageLayout {
  ImageLayout(const ProgramInfo& program, uint64_t heap_bytes)
      : heap_pages(round_up(heap_bytes, kBlockSize) / kPageSize), size(program.data_size) {
    const auto take = [this](uint64_t bytes) {
      return (size += round_up(bytes, kPageSize)) - round_up(bytes, kPageSize);
    };
    thread_block = take(program.thread_local_size + 64 * kKiB);
    arguments = take(kMaxArgumentsSize + 2 * kPageSize);
    runtime = take(kPageSize);
    connections = take(4 * kMaxConnections * sizeof(uint64_t));
    heap = take(heap_pages * kPageSize);
    stale_pages = take(heap_pages / 8);
    page_owners = take(heap_pages * sizeof(uint32_t));
    spans = take((heap_pages + 1) * kSpanRecordSize);
    size = round_up(size, kBlockSize);
  }

  PageNumber page_count() const { return static_cast<PageNumber>(size / kPageSize); }

  uint64_t heap_pages;
  uint64_t size;
  uint64_t thread_block;  // what libc allocates before malloc works: thread-local storage, mostly
  uint64_t arguments;     // argv, the environment and the auxiliary vector
  uint64_t runtime;       // the clock, the timer, and the roots of the allocator and the connection set
  uint64_t connections;
  uint64_t heap;         // the same for any size, so that no pointer changes in a resize
  uint64_t stale_pages;  // this and the next two are the allocator's tables
  uint64_t page_owners;
  uint64_t spans;
};

}  // namespace ccr::channel
