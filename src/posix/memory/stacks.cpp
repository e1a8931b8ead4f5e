#include "posix/memory/stacks.h"

#include <ccr/guest.h>

#include <set>

#include "posix/base/allocator.h"

namespace ccr::posix {
namespace {

uint64_t mark;  // random, so that no client can have it stored
constinit Lazy<std::set<uintptr_t, std::less<>, Allocator<uintptr_t>>> guards;

void write_mark(uintptr_t page, uint64_t value) {
  ccr_store(reinterpret_cast<void*>(page), &value, sizeof value);
}

}  // namespace

bool place_guard(uintptr_t page) {
  if (guards->contains(page)) return true;
  if (!runtime::is_zero_page(page)) return false;
  while (mark == 0) guest::system_call(SYS_getrandom, &mark, sizeof mark);
  guards->insert(page);
  write_mark(page, mark);
  // Nothing is tracked yet. The runtime undoes this as it protects the image.
  if (runtime::is_starting()) runtime::protect_while_starting(page, kPageSize, PROT_READ);
  return true;
}

void lift_guards(uintptr_t first, size_t size) {
  for (auto page = guards->lower_bound(first); page != guards->end() && *page < first + size;
       page = guards->erase(page)) {
    if (runtime::is_starting()) runtime::protect_while_starting(*page, kPageSize, PROT_READ | PROT_WRITE);
    write_mark(*page, 0);
  }
}

void protect_guards() {
  for (const uintptr_t page : *guards) runtime::protect_while_starting(page, kPageSize, PROT_READ);
}

void zero_around_guards(uintptr_t first, size_t size) {
  const uintptr_t end = first + size;
  for (auto page = guards->lower_bound(first); page != guards->end() && *page < end;
       first = *page++ + kPageSize)
    runtime::zero_pages(first, *page - first);
  runtime::zero_pages(first, end - first);
}

}  // namespace ccr::posix

bool ccr::guest::layer::is_guard(const void* page) {
  return *static_cast<const uint64_t*>(page) == posix::mark;
}
