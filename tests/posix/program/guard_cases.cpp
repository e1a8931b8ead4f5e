// Stores that end a program on Linux. A guest must crash at each too.
#include <fcntl.h>
#include <sys/mman.h>

#include <array>
#include <thread>

#include "tests/posix/program/cases.h"

namespace cases {
namespace {

constexpr size_t kPage = 4096;
constexpr int kAnonymous = MAP_PRIVATE | MAP_ANONYMOUS;

char* map_pages(size_t count) {
  return static_cast<char*>(mmap(nullptr, count * kPage, PROT_READ | PROT_WRITE, kAnonymous, -1, 0));
}

// Its neighbours may be written.
char* make_guard(size_t pages = 1) {
  char* const guard = map_pages(pages + 2) + kPage;
  mprotect(guard, pages * kPage, PROT_NONE);
  return guard;
}

// As code that no pass has seen would.
void store_plainly(char* to) { asm volatile("movb $0, (%0)" : : "r"(to) : "memory"); }

void store(char* to) { *static_cast<volatile char*>(to) = 0; }

void copy_to(char* to, size_t size) {
  static const std::array<char, 2 * kPage> kBytes{1};
  const volatile size_t unknown = size;
  std::memcpy(to, kBytes.data(), unknown);
}

char* null_with_index() {
  const volatile uintptr_t address = (1 << 20) + 1000;
  return reinterpret_cast<char*>(address);
}

CASE(store_to_a_guard) { store(make_guard() + 100); }
CASE(store_to_a_wide_guard) { store(make_guard(4)); }
CASE(short_copy_into_a_guard) { copy_to(make_guard() - 8, 16); }
CASE(long_copy_into_a_guard) { copy_to(make_guard() - 8, 2 * kPage); }
CASE(fill_through_a_guard) {
  const volatile size_t size = 3 * kPage;
  std::memset(make_guard() - kPage, 1, size);
}

CASE(store_to_a_guard_that_was_just_written) {
  char* const page = map_pages(1);
  store(page);
  mprotect(page, kPage, PROT_NONE);
  store(page);
}

CASE(plain_store_to_a_guard_that_was_just_open) {
  char* const page = map_pages(1);
  for (size_t offset = 0; offset < kPage; offset += 64) store_plainly(page + offset);
  mprotect(page, kPage, PROT_NONE);
  store_plainly(page);
}

CASE(store_after_munmap) {
  char* const pages = map_pages(1000);
  munmap(pages, 1000 * kPage);
  store(pages + 900 * kPage);
}

CASE(plain_store_after_munmap) {
  char* const pages = map_pages(1000);
  munmap(pages, 1000 * kPage);
  store_plainly(pages + 900 * kPage);
}

CASE(store_to_what_is_left_of_a_reservation) {
  auto* const pages = static_cast<char*>(mmap(nullptr, 4 * kPage, PROT_NONE, kAnonymous, -1, 0));
  for (const size_t page : {1, 3}) mprotect(pages + page * kPage, kPage, PROT_READ | PROT_WRITE);
  store(pages + 2 * kPage);
}

CASE(store_to_a_guard_that_was_mapped_over) {
  store(static_cast<char*>(mmap(map_pages(2), kPage, PROT_NONE, kAnonymous | MAP_FIXED, -1, 0)));
}

char* map_file(int fd, int protection) {
  write(fd, "abc", 3);
  return static_cast<char*>(mmap(nullptr, kPage, protection, MAP_SHARED, fd, 0));
}

int open_file() { return open("mapped", O_RDWR | O_CREAT | O_TRUNC, 0600); }

CASE(store_after_munmap_of_a_file) {
  const int fd = open_file();
  char* const page = map_file(fd, PROT_READ | PROT_WRITE);
  munmap(page, kPage);
  write(fd, "def", 3);
  store(page);
}

CASE(store_to_a_read_only_file) {
  const int fd = open_file();
  char* const page = map_file(fd, PROT_READ);
  write(fd, "def", 3);
  store(page);
}

CASE(store_through_null_with_an_index) { store(null_with_index()); }
CASE(copy_through_null_with_an_index) { copy_to(null_with_index(), kPage); }

// This one must not crash.
CASE(former_guards) {
  char* const guard = make_guard(4);
  linger();
  SHOW(madvise(guard - kPage, 6 * kPage, MADV_DONTNEED));
  SHOW(mprotect(guard, 4 * kPage, PROT_READ | PROT_WRITE));
  copy_to(guard, 2 * kPage);
  store_plainly(guard + 3 * kPage);
  for (int round = 0; round < 20; ++round) {
    char* const pages = map_pages(100);
    for (size_t page = 0; page < 100; ++page) store_plainly(pages + page * kPage);
    copy_to(pages, 2 * kPage);
    munmap(pages, 100 * kPage);
    if (round % 8 == 0) linger();
  }
  const int fd = open_file();
  char* const view = map_file(fd, PROT_READ);
  for (int round = 0; round < 2; ++round) {
    SHOW(write(fd, "def", 3));
    SHOW(ftruncate(fd, 4 + round));
    if (round == 0) SHOW(int{view[3]});
    if (round == 0) SHOW(munmap(view, kPage));
    linger();
  }
  // glibc unmaps a block this large, guard and all.
  constexpr size_t kLarge = 40 << 20;
  for (int round = 0; round < 2; ++round) {
    auto* const block = static_cast<char*>(aligned_alloc(kPage, kLarge));
    store(block);
    SHOW(mprotect(block, kPage, PROT_NONE));
    free(block);
  }
}

}  // namespace
}  // namespace cases
