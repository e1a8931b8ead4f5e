#include "posix/memory/program_break.h"

#include "channel/image_layout.h"
#include "posix/base/calls.h"
#include "posix/base/runtime.h"

namespace ccr::posix {
namespace {

uintptr_t first, current;
size_t reserved;

size_t largest_wish() { return runtime::free_bytes() / 2 & -kPageSize; }
uintptr_t page_end(uintptr_t address) { return channel::round_up(address, kPageSize); }

// Many only ask where it is. They get the start of a large free run, and one page of it.
void choose_place() {
  for (size_t size = largest_wish(); first == 0 && size >= kPageSize; size /= 2)
    first = current = reinterpret_cast<uintptr_t>(runtime::allocate_pages(size));
  if (first != 0) runtime::resize_pages(first, reserved = kPageSize);
}

void reserve() {
  for (size_t size = largest_wish(); reserved == kPageSize && size > kPageSize;
       size = size / 2 & -kPageSize) {
    if (runtime::resize_pages(first, size)) reserved = size;
  }
}

// It fails by returning the old one.
uintptr_t move_break(uintptr_t wish) {
  if (first == 0) choose_place();
  if (first == 0 || wish < first || wish == current) return current;
  reserve();
  if (wish - first > reserved) return refuse_memory(wish - current), current;
  if (wish > page_end(current)) runtime::zero_pages(page_end(current), page_end(wish) - page_end(current));
  return current = wish;
}

}  // namespace

ByteView pages_beyond_break() {
  return {reinterpret_cast<const uint8_t*>(page_end(current)), first + reserved - page_end(current)};
}

void define_break_calls() { define(SYS_brk, move_break); }

}  // namespace ccr::posix
