#include "posix/fork/snapshot.h"

#include "posix/files/tree.h"
#include "posix/memory/mappings.h"
#include "posix/memory/program_break.h"

namespace ccr::posix::snapshot {
namespace {

struct Snapshot : Allocated {
  explicit Snapshot(PageBits* its_pages) : pages(its_pages) {}
  ~Snapshot() { runtime::release(pages); }

  PageBits* const pages;
  const PageNumber page_count = runtime::page_count();  // a resize moves the allocator's tables
  RecordLog lines{includes};
  size_t line_count = 0;
};

Snapshot* current;

bool is_usable() { return current != nullptr && current->page_count == runtime::page_count(); }

void leave_out(channel::PageRun run) {
  for (PageNumber page = run.first, end = run.first + run.count, count = 0; page < end; page += count) {
    count = std::min(end - page, 64 - page % 64);
    current->pages[page / 64] &= ~(UINT64_MAX >> (64 - count) << page % 64);
  }
}

// A child reaches files through its parent. Returns how many bytes that saves.
size_t leave_out_files() {
  size_t saved = 0;
  for (Vector<const Node*> left{&root()}; !left.empty();) {  // the proxy's stack is too small to recurse
    const Node& folder = *left.back();
    left.pop_back();
    for (const auto& [name, node] : folder.entries) {
      if (node->is_folder()) left.push_back(node.get());
      node->contents.for_each_page([&saved](size_t /*offset*/, ByteView bytes) {
        saved += includes(bytes.data()) ? kPageSize : 0;
        leave_out({runtime::page_of(bytes.data()), 1});
      });
    }
  }
  return saved;
}

// Of each, the zeros between its guard and its deepest frame. Returns how many bytes that saves.
size_t leave_out_unused(std::span<const ByteView> stacks) {
  size_t saved = 0;
  for (const ByteView stack : stacks) {
    const size_t size = runtime::count_leading_zero_pages(stack.subspan(kPageSize)) * kPageSize;
    leave_out({runtime::page_of(stack.data()) + 1, static_cast<uint32_t>(size / kPageSize)});
    saved += size;
  }
  return saved;
}

bool log_old_lines() {
  while (const OldLine* line = old_lines::take()) {
    uint8_t* const to = current->lines.extend(sizeof *line);
    if (to == nullptr) return false;
    std::memcpy(to, line, sizeof *line);
    ++current->line_count;
  }
  return !old_lines::have_overflowed();
}

}  // namespace

bool take() {
  const size_t size = runtime::page_count() / 8;
  void* const pages = runtime::allocate(size);
  if (pages == nullptr) return false;
  current = new Snapshot(static_cast<PageBits*>(std::memset(pages, UINT8_MAX, size)));
  const size_t left_out = leave_out_files() + leave_out_unused(mapped_stacks());
  runtime::for_each_free_run(leave_out);  // the heap must not change from here on
  const ByteView unused = pages_beyond_break();
  leave_out({runtime::page_of(unused.data()), static_cast<uint32_t>(unused.size() / kPageSize)});
  const size_t copied = runtime::heap_bytes() - runtime::free_bytes() - unused.size() - left_out;
  if (copied > runtime::free_bytes()) return drop(), false;
  old_lines::start(current->pages);
  return true;
}

void drop() {
  old_lines::stop();
  delete std::exchange(current, nullptr);
}

void resume() {
  if (is_usable()) old_lines::resume(current->pages);
}

bool includes(const void* page) { return is_usable() && has_page(current->pages, runtime::page_of(page)); }

bool bring_up_to_date() {
  if (current != nullptr && !(is_usable() && log_old_lines())) drop();
  return current != nullptr;
}

Parts parts() { return {current->pages, current->lines.first(), current->line_count}; }

}  // namespace ccr::posix::snapshot
