#include "guest/image.h"

#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <unistd.h>

namespace ccr::guest {

using channel::kImageFd;
using channel::PageRun;

void map_at(uintptr_t address, size_t size, int fd, const char* step) {
  const int flags = MAP_FIXED | MAP_NORESERVE | (fd < 0 ? MAP_PRIVATE | MAP_ANONYMOUS : MAP_SHARED);
  require(system_call(SYS_mmap, address, size, PROT_READ | PROT_WRITE, flags, fd, 0), step);
}

void Image::move_globals_in(const channel::ProgramInfo& program) const {
  for (uint64_t done = 0; done < program.initialized_size;) {
    done += require(system_call(SYS_pwrite64, kImageFd, base_ + done, program.initialized_size - done, done),
                    "copy its globals into its image");
  }
  map();
}

void Image::map_scratch() const {
  map_at(reinterpret_cast<uintptr_t>(base_) + layout_.thread_block, layout_.size - layout_.thread_block, -1,
         "map memory to start in");
  map_at(kAliasAddress, layout_.size, -1, "map memory to start in");
}

void Image::map() const {
  if (system_call(SYS_lseek, kImageFd, 0, SEEK_END) != static_cast<long>(layout_.size)) {
    die({"was given an image that does not fit its program and its memory size"});
  }
  map_at(reinterpret_cast<uintptr_t>(base_), layout_.size, kImageFd, "map its image");
  map_at(kAliasAddress, layout_.size, kImageFd, "map its image");
}

void Image::watch() {
  faults_fd_ =
      static_cast<int>(require(system_call(SYS_userfaultfd, UFFD_USER_MODE_ONLY), "use userfaultfd"));
  uffdio_api api{.api = UFFD_API, .features = UFFD_FEATURE_SIGBUS | UFFD_FEATURE_WP_HUGETLBFS_SHMEM};
  require(system_call(SYS_ioctl, faults_fd_, UFFDIO_API, &api), "use userfaultfd write-protect");
  uffdio_register image{.range = {reinterpret_cast<uintptr_t>(base_), layout_.size},
                        .mode = UFFDIO_REGISTER_MODE_WP};
  require(system_call(SYS_ioctl, faults_fd_, UFFDIO_REGISTER, &image), "register its image with userfaultfd");
}

void Image::protect(PageRun run) const { set_protection(run, UFFDIO_WRITEPROTECT_MODE_WP); }
void Image::unprotect(PageRun run) const { set_protection(run, UFFDIO_WRITEPROTECT_MODE_DONTWAKE); }

void Image::set_protection(PageRun run, uint64_t mode) const {
  uffdio_writeprotect change{{reinterpret_cast<uintptr_t>(page(run.first)), run.count * kPageSize}, mode};
  require(system_call(SYS_ioctl, faults_fd_, UFFDIO_WRITEPROTECT, &change), "change a page's protection");
}

void Image::warm(BlockNumber first, BlockNumber end, bool (*is_wanted)()) const {
  const auto next_data = [](long from) { return system_call(SYS_lseek, kImageFd, from, SEEK_DATA); };
  long offset = next_data(static_cast<long>(first * kBlockSize));
  while (offset >= 0 && offset / kBlockSize < end && is_wanted()) {
    const PageRun block{static_cast<PageNumber>(offset / kBlockSize * kPagesPerBlock), kPagesPerBlock};
    // Only an entry made by a write is writable as soon as it is unprotected; any other costs a second fault.
    unprotect(block);
    warm_block(block.first);
    // A hole being punched can take a page's protection with it, if the page was mapped meanwhile. The seek
    // takes the same lock as the punching, so by the time it returns that is over.
    offset = next_data(static_cast<long>((block.first + block.count) * kPageSize));
    protect(block);
  }
}

void Image::warm_block(PageNumber first) const {
  uint8_t resident[kPagesPerBlock];
  find_resident(first, resident);
  for (size_t start = 0, end = 0; start < kPagesPerBlock; start = ++end) {
    while (end < kPagesPerBlock && (resident[end] & 1) != 0) ++end;
    if (end == start) continue;
    // A failure leaves pages cold, and no more than that.
    system_call(SYS_madvise, page(first + start), (end - start) * kPageSize, MADV_POPULATE_WRITE);
    system_call(SYS_madvise, alias(first + start), (end - start) * kPageSize, MADV_POPULATE_READ);
  }
}

void Image::find_resident(PageNumber first, std::span<uint8_t> resident) {
  require(system_call(SYS_mincore, alias(first), resident.size() * kPageSize, resident.data()),
          "find its resident pages");
}

void Image::clear(PageRun run) {
  require(system_call(SYS_madvise, alias(run.first), run.count * kPageSize, MADV_REMOVE), "give memory back");
}

}  // namespace ccr::guest
