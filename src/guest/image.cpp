#include "guest/image.h"

#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>

#include "base/huge_page.h"

namespace ccr::guest {

using channel::kImageFd;
using channel::PageRun;

namespace {

// Or a negative number if there is none.
long next_data(uint64_t offset) { return system_call(SYS_lseek, kImageFd, offset, SEEK_DATA); }

bool is_dense_huge_page(uint64_t offset) {
  uint8_t resident[kPagesPerHugePage];
  Image::find_resident(static_cast<PageNumber>(offset / kPageSize), resident);
  return is_dense(std::ranges::count_if(resident, [](uint8_t flags) { return (flags & 1) != 0; }),
                  kPagesPerHugePage);
}

}  // namespace

void use_huge_pages_for_channel() {
  constexpr size_t kBusyBytes = 14 * kMiB;  // the pool's share holds an epoch of 3,000 orders
  for (size_t offset = 0; offset < kBusyBytes; offset += kHugePageSize) {
    system_call(SYS_madvise, kChannelAddress + offset, kPageSize, MADV_POPULATE_WRITE);
  }
  system_call(SYS_madvise, kChannelAddress, kBusyBytes, kCollapseAdvice);
}

void map_at(uintptr_t address, size_t size, int fd, const char* step, bool is_private) {
  const int flags = MAP_FIXED | MAP_NORESERVE |
                    (fd < 0       ? MAP_PRIVATE | MAP_ANONYMOUS
                     : is_private ? MAP_PRIVATE
                                  : MAP_SHARED);
  require(system_call(SYS_mmap, address, size, PROT_READ | PROT_WRITE, flags, fd, 0), step);
}

// Nothing is mapped between two segments.
void Image::move_globals_in(std::span<const Elf64_Phdr> segments) const {
  const auto base = reinterpret_cast<uintptr_t>(base_);
  for (const Elf64_Phdr& segment : segments) {
    if (segment.p_type != PT_LOAD) continue;
    const uintptr_t end = segment.p_vaddr + segment.p_filesz;
    for (uintptr_t from = std::max(segment.p_vaddr, base); from < end;) {
      from += require(system_call(SYS_pwrite64, kImageFd, from, end - from, from - base),
                      "copy its globals into its image");
    }
  }
  map();
}

void Image::map_scratch() const {
  // libc takes the rest of the program's last page for itself, though that page may be one of constants.
  require(
      system_call(SYS_mprotect, base_ + layout_.thread_block - kPageSize, kPageSize, PROT_READ | PROT_WRITE),
      "map memory to start in");
  map_at(reinterpret_cast<uintptr_t>(base_) + layout_.thread_block, layout_.size - layout_.thread_block, -1,
         "map memory to start in");
  map_at(kAliasAddress, layout_.size, -1, "map memory to start in");
}

void Image::map(bool is_private) const {
  if (system_call(SYS_lseek, kImageFd, 0, SEEK_END) != static_cast<long>(layout_.size)) {
    die({"was given an image that does not fit its program and its memory size"});
  }
  is_private_ = is_private;
  map_at(reinterpret_cast<uintptr_t>(base_), layout_.size, kImageFd, "map its image", is_private);
  map_at(kAliasAddress, layout_.size, kImageFd, "map its image", is_private);
}

void Image::watch() {
  faults_fd_ =
      static_cast<int>(require(system_call(SYS_userfaultfd, UFFD_USER_MODE_ONLY), "use userfaultfd"));
  uffdio_api api{.api = UFFD_API, .features = UFFD_FEATURE_SIGBUS | UFFD_FEATURE_WP_HUGETLBFS_SHMEM};
  require(system_call(SYS_ioctl, faults_fd_, UFFDIO_API, &api), "use userfaultfd write-protect");
  zone_pages_ = channel::round_up((page_count() + kMaxZones - 1) / kMaxZones, kPagesPerHugePage);
  split_zones_ = allocate_private<Zones>(1);
}

void Image::protect_all() const {
  require(system_call(SYS_mprotect, base_, layout_.size, PROT_READ, kOwnCallMark), "protect its image");
}

void Image::unprotect(PageRun run) const {
  for (size_t zone = run.first / zone_pages_; zone <= (run.first + run.count - 1) / zone_pages_; ++zone) {
    if (!has(split_zones(), zone)) split(zone);
  }
  set_protection(run, UFFDIO_WRITEPROTECT_MODE_DONTWAKE);
}

void Image::protect(PageRun run) const { set_protection(run, UFFDIO_WRITEPROTECT_MODE_WP); }

PageRun Image::pages_of(size_t zone) const {
  const auto first = static_cast<PageNumber>(zone * zone_pages_);
  return {first, std::min(zone_pages_, page_count() - first)};
}

void Image::split(size_t zone) const {
  const PageRun run = pages_of(zone);
  uffdio_register pages{.range = {reinterpret_cast<uintptr_t>(page(run.first)), run.count * kPageSize},
                        .mode = UFFDIO_REGISTER_MODE_WP};
  require(system_call(SYS_ioctl, faults_fd_, UFFDIO_REGISTER, &pages), "register its image with userfaultfd");
  protect(run);
  require(system_call(SYS_mprotect, pages.range.start, pages.range.len, PROT_READ | PROT_WRITE, kOwnCallMark),
          "leave part of its image to userfaultfd");
  (*split_zones_)[zone / 64] |= uint64_t{1} << zone % 64;
  ++split_count_;
}

void Image::split_early(const Zones& zones, bool (*is_wanted)()) const {
  for (size_t zone = 0; zone * zone_pages_ < page_count() && is_wanted(); ++zone) {
    if (!has(zones, zone) || has(split_zones(), zone)) continue;
    split(zone);
    const PageRun run = pages_of(zone);
    warm(run.first / kPagesPerBlock, (run.first + run.count) / kPagesPerBlock, is_wanted);
  }
}

void Image::set_protection(PageRun run, uint64_t mode) const {
  uffdio_writeprotect change{{reinterpret_cast<uintptr_t>(page(run.first)), run.count * kPageSize}, mode};
  long result = -EAGAIN;
  while (result == -EAGAIN) result = system_call(SYS_ioctl, faults_fd_, UFFDIO_WRITEPROTECT, &change);
  require(result, "change a page's protection");
}

// Each call waits for all busy CPUs, so one covers a whole run.
void Image::use_huge_pages() const {
  for (long data = next_data(0); data >= 0;) {
    const uint64_t start = data - data % kHugePageSize;
    uint64_t end = start;
    while (end + kHugePageSize <= layout_.size && is_dense_huge_page(end)) end += kHugePageSize;
    if (end > start) system_call(SYS_madvise, alias(0) + start, end - start, kCollapseAdvice);
    data = next_data(end + kHugePageSize);
  }
}

BlockNumber Image::warm(BlockNumber first, BlockNumber end, bool (*is_wanted)()) const {
  BlockNumber warmed = 0;
  for (long offset = next_data(first * kBlockSize); offset >= 0 && offset / kBlockSize < end && is_wanted();
       ++warmed) {
    const PageRun block{static_cast<PageNumber>(offset / kBlockSize * kPagesPerBlock), kPagesPerBlock};
    const bool is_split = has(split_zones(), block.first / zone_pages_);
    // Only an entry made by a write is writable as soon as it is unprotected; any other costs a second fault.
    if (is_split) unprotect(block);
    warm_block(block.first, is_split ? MADV_POPULATE_WRITE : MADV_POPULATE_READ);
    // A hole being punched can take a page's protection with it, if the page was mapped meanwhile. The seek
    // takes the same lock as the punching, so by the time it returns that is over.
    offset = next_data((block.first + block.count) * kPageSize);
    if (is_split) protect(block);
  }
  return warmed;
}

void Image::warm_block(PageNumber first, int advice) const {
  uint8_t resident[kPagesPerBlock];
  find_resident(first, resident);
  for (size_t start = 0, end = 0; start < kPagesPerBlock; start = ++end) {
    while (end < kPagesPerBlock && (resident[end] & 1) != 0) ++end;
    if (end == start) continue;
    // A failure leaves pages cold, and no more than that.
    system_call(SYS_madvise, page(first + start), (end - start) * kPageSize, advice);
    system_call(SYS_madvise, alias(first + start), (end - start) * kPageSize, MADV_POPULATE_READ);
  }
}

void Image::find_resident(PageNumber first, std::span<uint8_t> resident) {
  require(system_call(SYS_mincore, alias(first), resident.size() * kPageSize, resident.data()),
          "find its resident pages");
}

// Not by mincore, which takes a page that is swapped out for a hole.
PageNumber Image::skip_holes(PageNumber first) const {
  if (is_private_) return first;
  const long data = next_data(first * kPageSize);
  return data >= 0 ? static_cast<PageNumber>(data / kPageSize) : data == -ENXIO ? page_count() : first;
}

// Linux drops a page's protection if another process maps it meanwhile, as a dying child of fork may.
void Image::clear(PageRun run) const {
  require(system_call(SYS_madvise, alias(run.first), run.count * kPageSize, MADV_REMOVE), "give memory back");
  protect_again(run);
}

void Image::protect_again(PageRun run) const {
  for (PageNumber first = run.first, end = 0; first < run.first + run.count; first = end) {
    const PageRun zone = pages_of(first / zone_pages_);
    end = std::min(run.first + run.count, zone.first + zone.count);
    if (has(split_zones(), first / zone_pages_)) protect({first, end - first});
  }
}

}  // namespace ccr::guest
