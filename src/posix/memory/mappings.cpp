#include "posix/memory/mappings.h"

#include <sys/mman.h>

#include <functional>

#include "channel/image_layout.h"
#include "posix/base/calls.h"
#include "posix/descriptors/table.h"
#include "posix/files/devices.h"
#include "posix/files/open_file.h"
#include "posix/fork/forwarding.h"
#include "posix/memory/stacks.h"
#include "posix/threads/ending.h"

namespace ccr::posix {
namespace {

struct Mapping {
  size_t size;
  bool awaits_guard = false;   // libc maps a stack as PROT_NONE, and then opens all but its low end
  std::shared_ptr<Node> file;  // if it is shared with one
  size_t offset = 0;
  bool is_anonymous = true;
  bool is_shared = false;
  bool is_stack = false;
  bool is_writable = false;  // as the program sees it
  bool may_be_writable = true;
  bool is_only_ready = false;    // the program has yet to ask for it
  std::shared_ptr<Node> source;  // if it is a private one of a file
};

constinit Lazy<Map<uintptr_t, Mapping>> mappings;  // by address; each is one allocation

size_t whole_pages(size_t size) { return channel::round_up(size, kPageSize); }
bool is_aligned(uintptr_t address) { return address % kPageSize == 0; }

auto find_mapping(uintptr_t address) {
  auto found = mappings->upper_bound(address);
  if (found == mappings->begin()) return mappings->end();
  --found;
  return address - found->first < found->second.size ? found : mappings->end();
}

// Makes it the start of a mapping, if it lies in one.
void split_at(uintptr_t address) {
  const auto lower = find_mapping(address);
  if (lower == mappings->end() || lower->first == address) return;
  Mapping upper = lower->second;
  const size_t size = lower->second.size = address - lower->first;
  upper.size -= size;
  upper.offset += size;
  mappings->emplace(address, upper);
  runtime::split_pages(lower->first, size);
}

template <typename Test>
bool is_all(uintptr_t address, size_t size, Test passes) {
  for (const uintptr_t end = address + size; address < end;) {
    const auto found = find_mapping(address);
    if (found == mappings->end() || !passes(found->second)) return false;
    address = found->first + found->second.size;
  }
  return true;
}

bool is_private(const Mapping& mapping) { return !mapping.is_shared; }

// Nothing tells which pages were written.
void note_writes(const Mapping& mapping) {
  if (!mapping.file || !mapping.is_writable) return;
  mapping.file->touch();
  mapping.file->contents.note_rewrite(mapping.offset);
  mapping.file->is_written = true;
}

// No store to a shared mapping reaches a private one. A writable one may pass for a copy, but not the others.
bool would_go_stale(const Mapping& wish) {
  const auto misses = [](const Mapping& view, const Mapping& shared) {
    return view.source && view.source == shared.file && !view.is_writable && shared.is_writable &&
           view.offset < shared.offset + shared.size && shared.offset < view.offset + view.size;
  };
  return std::ranges::any_of(
      *mappings, [&](const auto& entry) { return misses(wish, entry.second) || misses(entry.second, wish); });
}

bool is_as_in_file(const uint8_t* page, const Contents& contents, size_t offset) {
  for (size_t done = 0; done < kPageSize; done += kKiB) {
    uint8_t stored[kKiB] = {};
    contents.read(offset + done, stored);
    if (std::memcmp(page + done, stored, kKiB) != 0) return false;
  }
  return true;
}

long unmap(uintptr_t address, size_t size) {
  if (!is_aligned(address) || size == 0) return -EINVAL;
  const uintptr_t end = address + whole_pages(size);
  split_at(address);
  split_at(end);
  for (auto next = mappings->lower_bound(address); next != mappings->end() && next->first < end;
       next = mappings->erase(next)) {
    const auto& [first, mapping] = *next;
    lift_guards(first, mapping.size);
    if (mapping.file) {
      note_writes(mapping);
      if (!is_asked_to_end()) mapping.file->mapped_size = std::min(mapping.file->mapped_size, mapping.offset);
      mapping.file->contents.unmap(mapping.offset, mapping.size);
    } else {
      runtime::release(reinterpret_cast<void*>(first));
    }
    forbid_pages(first, mapping.size);
  }
  return 0;
}

// A private mapping of a file is left out, since it must follow the file's changes.
long forbid_unless_writable(long address, const Mapping& mapping) {
  if (address > 0 && !mapping.is_writable && !mapping.source) forbid_pages(address, mapping.size);
  return address;
}

void share_with_file(const Mapping& mapping, uintptr_t address) {
  mapping.file->contents.map(mapping.offset, mapping.size, address);
  if (mapping.offset == 0) mapping.file->mapped_size = mapping.size;
  note_writes(mapping);
}

long add_mapping(Mapping mapping) {
  // A shared one needs a record for each page, and those must not find the heap full.
  const size_t need = mapping.size + (mapping.file ? mapping.size / 32 : 0);
  const bool may_fit = has_room() && prepare_to_forbid() && need <= runtime::free_bytes();
  const auto address = reinterpret_cast<long>(may_fit ? runtime::allocate_pages(mapping.size) : nullptr);
  if (address == 0) return may_fit ? refuse(ENOMEM, Reason::kMemory) : refuse_memory(mapping.size);
  if (mapping.file) share_with_file(mapping, address);
  mappings->emplace(address, std::move(mapping));
  return address;
}

// Returns its address, or 0.
long take_ready_mapping(const Mapping& wish) {
  for (auto& [address, mapping] : *mappings) {
    if (!mapping.is_only_ready || mapping.file != wish.file || wish.offset != 0 || mapping.size < wish.size)
      continue;
    if (mapping.size > wish.size) unmap(address + wish.size, mapping.size - wish.size);
    note_writes(mapping = wish);
    return static_cast<long>(address);
  }
  return 0;
}

// Only over private mappings that are there already.
long renew_mapping(uintptr_t address, const Mapping& wish) {
  if (!is_aligned(address)) return -EINVAL;
  if (wish.is_shared || !is_all(address, wish.size, is_private)) return refuse_variant(ENOMEM, MAP_FIXED);
  split_at(address);
  split_at(address + wish.size);
  size_t offset = wish.offset;
  is_all(address, wish.size, [&](Mapping& part) {
    part.is_anonymous = wish.is_anonymous;
    part.is_writable = wish.is_writable;
    part.source = wish.source;
    part.offset = std::exchange(offset, offset + part.size);
    return true;
  });
  lift_guards(address, wish.size);
  runtime::zero_pages(address, wish.size);
  return static_cast<long>(address);
}

long map(uintptr_t address, size_t size, int protection, int flags, int fd, long offset) {
  constexpr int kLacking = MAP_32BIT | MAP_FIXED_NOREPLACE | MAP_HUGETLB | MAP_SYNC;
  if (size == 0 || offset < 0 || !is_aligned(offset) || (flags & MAP_TYPE) == 0) return -EINVAL;
  if ((protection & PROT_EXEC) != 0) return refuse_variant(EACCES, PROT_EXEC);
  if ((flags & kLacking) != 0) return refuse_variant(ENOMEM, flags & kLacking);
  if (size > runtime::heap_bytes()) return refuse_memory(size);
  const bool is_shared = (flags & MAP_TYPE) != MAP_PRIVATE;
  Mapping wish{whole_pages(size),
               protection == PROT_NONE && (flags & MAP_STACK) != 0,
               nullptr,
               static_cast<size_t>(offset),
               (flags & MAP_ANONYMOUS) != 0,
               is_shared,
               (flags & MAP_STACK) != 0,
               (protection & PROT_WRITE) != 0};
  if (!wish.is_anonymous && scratch().is_child) return refuse_in_child();
  const OpenFile* const file = as<OpenFile>(file_of(fd));
  wish.is_anonymous |= file != nullptr && file->node->open_device == open_zeros;
  if (!wish.is_anonymous) {
    if (file_of(fd) == nullptr) return -EBADF;
    if (file == nullptr || !S_ISREG(file->node->mode)) return refuse_variant(ENODEV, MAP_FILE);
    wish.may_be_writable = !is_shared || file->may_write();
    if (!file->may_read() || (wish.is_writable && !wish.may_be_writable)) return -EACCES;
    if (const long error = check_untrimmed(*file->node, offset)) return error;
    file->node->note_read(SIZE_MAX);
    (is_shared ? wish.file : wish.source) = file->node;
    file->node->has_private_mappings |= !is_shared;
    if (file->node->has_private_mappings && would_go_stale(wish))
      return refuse_variant(ENODEV, flags & MAP_TYPE);
    if (is_shared && runtime::is_starting()) {
      if (const long ready = (flags & MAP_FIXED) == 0 ? take_ready_mapping(wish) : 0)
        return forbid_unless_writable(ready, wish);
      drop_ready_mappings(wish.file.get());
    }
    if (is_shared && file->node->contents.is_mapped(offset, wish.size))
      return refuse_variant(ENODEV, MAP_SHARED);
  }
  const long result = (flags & MAP_FIXED) != 0 ? renew_mapping(address, wish) : add_mapping(wish);
  if (result > 0 && !wish.is_anonymous && !wish.file)
    file->node->contents.read(offset, {reinterpret_cast<uint8_t*>(result), wish.size});
  return forbid_unless_writable(result, wish);
}

long move_mapping(uintptr_t address, const Mapping& old, size_t size) {
  if (old.file && old.file->contents.is_mapped(old.offset + old.size, size - old.size))
    return refuse_variant(ENOMEM, MAP_SHARED);
  const long moved = add_mapping({.size = size});
  if (moved < 0) return moved;
  lift_guards(address, old.size);
  for (size_t done = 0; !old.file && done < old.size; done += kPageSize) {
    if (!runtime::is_zero_page(address + done))
      ccr_store(reinterpret_cast<void*>(moved + done), reinterpret_cast<void*>(address + done), kPageSize);
  }
  unmap(address, old.size);
  Mapping& grown = (*mappings)[moved] = old;
  grown.size = size;
  if (grown.file) share_with_file(grown, moved);
  return forbid_unless_writable(moved, grown);
}

long remap(uintptr_t address, size_t old_size, size_t size, int flags) {
  if ((flags & ~MREMAP_MAYMOVE) != 0 || old_size == 0) return refuse_variant(EINVAL, flags);
  if (!is_aligned(address) || size == 0) return -EINVAL;
  if (size > runtime::heap_bytes()) return refuse_memory(size);
  old_size = whole_pages(old_size);
  size = whole_pages(size);
  split_at(address);
  split_at(address + old_size);
  const auto found = mappings->find(address);
  if (found == mappings->end() || found->second.size != old_size) return -EFAULT;
  Mapping& mapping = found->second;
  if (size < old_size) unmap(address + size, old_size - size);
  if (size <= old_size) return static_cast<long>(address);
  if (!mapping.is_anonymous && !mapping.file) return refuse_variant(ENOMEM, MAP_PRIVATE);
  if (mapping.is_anonymous && runtime::resize_pages(address, size)) {
    runtime::zero_pages(address + std::exchange(mapping.size, size), size - old_size);
    return forbid_unless_writable(static_cast<long>(address), mapping);
  }
  return flags != 0 ? move_mapping(address, Mapping(mapping), size) : -ENOMEM;
}

// It takes rights away only for a guard: PROT_NONE on pages that end with an empty one.
long protect(uintptr_t address, size_t size, int protection) {
  if (!is_aligned(address)) return -EINVAL;
  size = whole_pages(size);
  if (size == 0) return 0;
  if (!runtime::is_state(address, size)) {
    const bool is_libcs_relro = scratch().scheduler_stack == 0 && protection == PROT_READ;
    return is_libcs_relro ? runtime::protect_while_starting(address, size, protection)
                          : refuse_variant(EACCES, protection);
  }
  const auto found = find_mapping(address + size - kPageSize);
  const bool is_mapped = found != mappings->end();
  if (protection == PROT_NONE && (!is_mapped || is_all(address, size, std::mem_fn(&Mapping::is_anonymous))) &&
      place_guard(address, size))
    return 0;
  // libc asks that for a thread's stack only if the program does, and then the whole image may run.
  if (is_mapped && found->second.awaits_guard) protection &= ~PROT_EXEC;
  if (protection != (PROT_READ | PROT_WRITE)) return refuse_variant(EACCES, protection);
  if (is_mapped && !found->second.may_be_writable) return -EACCES;
  if (Mapping wish = is_mapped ? found->second : Mapping{};
      wish.file && !std::exchange(wish.is_writable, true) && would_go_stale(wish))
    return refuse_variant(EACCES, protection);
  is_all(address, size, [](Mapping& part) {
    part.is_writable = true;
    return note_writes(part), true;
  });
  lift_guards(address, size);
  if (is_mapped && std::exchange(found->second.awaits_guard, false) && address > found->first)
    place_guard(found->first, address - found->first);
  return 0;
}

long discard(uintptr_t address, size_t size) {
  if (!runtime::is_state(address, size)) return -ENOMEM;
  if (is_all(address, size, std::mem_fn(&Mapping::is_shared))) return 0;
  if (!is_all(address, size, std::mem_fn(&Mapping::is_anonymous)))
    return refuse_variant(EINVAL, MADV_DONTNEED);
  runtime::zero_pages(address, size);
  return 0;
}

long advise(uintptr_t address, size_t size, int advice) {
  // Linux too may ignore these.
  constexpr int kHints[] = {MADV_NORMAL,     MADV_RANDOM,   MADV_SEQUENTIAL, MADV_WILLNEED,
                            MADV_FREE,       MADV_DONTFORK, MADV_DOFORK,     MADV_HUGEPAGE,
                            MADV_NOHUGEPAGE, MADV_DONTDUMP, MADV_DODUMP};
  if (!is_aligned(address)) return -EINVAL;
  if (advice == MADV_DONTNEED) return discard(address, whole_pages(size));
  return std::ranges::count(kHints, advice) != 0 ? 0 : refuse_variant(EINVAL, advice);
}

long sync_mapping(uintptr_t address, size_t size) {
  if (!is_aligned(address)) return -EINVAL;
  return is_all(address, size, [](const Mapping& part) { return note_writes(part), true; }) ? 0 : -ENOMEM;
}

}  // namespace

bool has_shared_mappings() {
  return std::ranges::any_of(*mappings, [](const auto& entry) { return entry.second.is_shared; });
}

bool has_private_mapping(const Node& file) {
  return file.has_private_mappings && std::ranges::any_of(*mappings, [&](const auto& entry) {
           return entry.second.source.get() == &file;
         });
}

Vector<ByteView> mapped_stacks() {
  Vector<ByteView> stacks;
  for (const auto& [address, mapping] : *mappings) {
    if (mapping.is_stack) stacks.emplace_back(reinterpret_cast<const uint8_t*>(address), mapping.size);
  }
  return stacks;
}

void lay_mapping_ready(const std::shared_ptr<Node>& file, size_t size) {
  if (!file->contents.is_mapped(0, size))
    add_mapping(
        {.size = size, .file = file, .is_anonymous = false, .is_shared = true, .is_only_ready = true});
}

void drop_ready_mappings(const Node* file) {
  for (auto next = mappings->begin(); next != mappings->end();) {
    const auto& [address, mapping] = *next++;
    if (mapping.is_only_ready && (file == nullptr || file == mapping.file.get()))
      unmap(address, mapping.size);
  }
}

FileChange::FileChange(Node& file, size_t offset, size_t size) : contents_(file.contents) {
  if (!file.has_private_mappings) [[likely]]
    return;
  file.has_private_mappings = false;
  for (const auto& [address, mapping] : *mappings) {
    if (mapping.source.get() != &file) continue;
    file.has_private_mappings = true;
    auto* const origin = reinterpret_cast<uint8_t*>(address - mapping.offset);
    const size_t end = std::min(offset + size, mapping.offset + mapping.size);
    for (size_t at = std::max(offset, mapping.offset), part = 0; at < end; at += part) {
      part = std::min(end - at, mapping.is_writable ? kPageSize - at % kPageSize : SIZE_MAX);
      if (!mapping.is_writable || is_as_in_file(origin + (at & -kPageSize), contents_, at & -kPageSize))
        followers_.emplace_back(at, Buffer(origin + at, part));
    }
  }
}

FileChange::~FileChange() {
  for (const auto& [offset, bytes] : followers_)
    std::ranges::fill(bytes.subspan(contents_.read(offset, bytes)), 0);
}

void define_mapping_calls() {
  define(SYS_mmap, map);
  define(SYS_munmap, unmap);
  define(SYS_mremap, remap);
  define(SYS_mprotect, protect);
  define(SYS_madvise, advise);
  define(SYS_msync, sync_mapping);
  // Whether a page is in memory is the host's business, and would not outlast a failover.
  for (const int call : {SYS_mlock, SYS_mlock2, SYS_munlock, SYS_munlockall}) define(call, [] { return 0; });
  define(SYS_mlockall, [](int flags) {
    constexpr int kWhich = MCL_CURRENT | MCL_FUTURE;
    return (flags & kWhich) != 0 && (flags & ~(kWhich | MCL_ONFAULT)) == 0 ? 0 : -EINVAL;
  });
}

}  // namespace ccr::posix
