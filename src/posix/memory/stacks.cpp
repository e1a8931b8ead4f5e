#include "posix/memory/stacks.h"

#include <set>

#include "guest/layer.h"
#include "posix/base/allocator.h"

constinit ccr::guest::layer::ForbiddenPages ccr::guest::layer::forbidden_pages{};

namespace ccr::posix {
namespace {

using guest::layer::forbidden_pages;

constinit Lazy<std::set<uintptr_t, std::less<>, Allocator<uintptr_t>>> guards;  // the last page of each

// The heap calls this too, so it must not allocate.
void set_bits(uintptr_t address, size_t size, bool is_forbidden) {
  const size_t first = runtime::page_of(reinterpret_cast<void*>(address));
  const size_t end = std::min(first + size / kPageSize, forbidden_pages.page_count);
  for (size_t page = first, count = 0; page < end; page += count) {
    count = std::min(end - page, 64 - page % 64);
    const uint64_t bits = ~uint64_t{0} >> (64 - count) << page % 64;
    uint64_t& word = forbidden_pages.words[page / 64];
    if (const uint64_t wanted = is_forbidden ? word | bits : word & ~bits; word != wanted) word = wanted;
  }
}

bool is_forbidden_page(uintptr_t address) {
  const size_t page = runtime::page_of(reinterpret_cast<void*>(address));
  return page < forbidden_pages.page_count && (forbidden_pages.words[page / 64] >> page % 64 & 1) != 0;
}

}  // namespace

// A resize adds pages. Any store here may fault, and the handler must then find a whole table.
bool prepare_to_forbid() {
  const size_t page_count = runtime::page_count();
  if (forbidden_pages.page_count >= page_count) return true;
  auto* const words = static_cast<uint64_t*>(runtime::allocate_pages(page_count / 8 + sizeof(uint64_t)));
  if (words == nullptr) return false;
  std::copy_n(forbidden_pages.words, (forbidden_pages.page_count + 63) / 64, words);
  std::atomic_signal_fence(std::memory_order_seq_cst);
  uint64_t* const former = std::exchange(forbidden_pages.words, words);
  std::atomic_signal_fence(std::memory_order_seq_cst);
  forbidden_pages.page_count = page_count;
  if (former != nullptr) runtime::release(former);
  return true;
}

void forbid_pages(uintptr_t first, size_t size) {
  set_bits(first, size, true);
  runtime::shut_pages(
      {runtime::page_of(reinterpret_cast<void*>(first)), static_cast<uint32_t>(size / kPageSize)});
}

bool place_guard(uintptr_t first, size_t size) {
  const uintptr_t last = first + size - kPageSize;
  if (!runtime::is_zero_page(last) || !prepare_to_forbid()) return false;
  guards->insert(last);
  forbid_pages(first, size);
  // Nothing is tracked yet. The runtime undoes this as it protects the image.
  if (runtime::is_starting()) runtime::protect_while_starting(last, kPageSize, PROT_READ);
  return true;
}

void lift_guards(uintptr_t first, size_t size) {
  guest::layer::allow_pages(first, size);
  guards->erase(guards->lower_bound(first), guards->lower_bound(first + size));
}

// The set may also have guards of memory that was freed with them in it.
void protect_guards() {
  for (const uintptr_t page : *guards) {
    if (is_forbidden_page(page)) runtime::protect_while_starting(page, kPageSize, PROT_READ);
  }
}

OwnWrite::OwnWrite(uintptr_t page) : page_(page), was_forbidden_(is_forbidden_page(page)) {
  if (was_forbidden_) set_bits(page_, kPageSize, false);
  std::atomic_signal_fence(std::memory_order_seq_cst);
}

OwnWrite::~OwnWrite() {
  std::atomic_signal_fence(std::memory_order_seq_cst);
  if (was_forbidden_) forbid_pages(page_, kPageSize);
}

}  // namespace ccr::posix

void ccr::guest::layer::allow_pages(uintptr_t first, size_t size) {
  using namespace posix;
  if (forbidden_pages.page_count == 0) return;
  if (posix::runtime::is_starting()) {
    for (auto page = guards->lower_bound(first); page != guards->end() && *page < first + size; ++page)
      posix::runtime::protect_while_starting(*page, kPageSize, PROT_READ | PROT_WRITE);
  }
  set_bits(first, size, false);
}
