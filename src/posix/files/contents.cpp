#include "posix/files/contents.h"

#include <ccr/guest.h>

#include <algorithm>

#include "posix/memory/stacks.h"

namespace ccr::posix {
namespace {

size_t stored_pages;  // of all files, but for those that are mapped

uintptr_t address_of(const uint8_t* page) { return reinterpret_cast<uintptr_t>(page); }

}  // namespace

size_t Contents::stored_bytes_of_all() { return stored_pages * kPageSize; }

size_t Contents::room() {
  return std::min(capacity() - std::min(capacity(), stored_pages * kPageSize), runtime::free_bytes());
}

// Only a change is written, since the host keeps reading that cache line.
void Contents::show_room() {
  const auto show = [](std::atomic<uint64_t>& shown, uint64_t value) {
    if (shown.load(std::memory_order_relaxed) != value) shown.store(value, std::memory_order_relaxed);
  };
  show(runtime::layer_status().files_used_bytes, stored_pages * kPageSize);
  show(runtime::layer_status().files_capacity_bytes, stored_pages * kPageSize + room());
}

uint8_t* Contents::provide(size_t index, Quota quota) {
  const auto next = pages_.lower_bound(index);
  if (next != pages_.end() && next->first == index) {
    if (!next->second.was_provided) next->second.was_provided = true;
    return next->second.bytes;
  }
  const bool may_fit = (room() != 0 || quota == Quota::kWaived) && has_room();
  auto* const bytes = static_cast<uint8_t*>(may_fit ? runtime::allocate_pages(kPageSize) : nullptr);
  if (bytes == nullptr) return nullptr;
  ++stored_pages;
  pages_.emplace_hint(next, index, Page{bytes, false, true});
  return bytes;
}

size_t Contents::read(size_t offset, Buffer to) const {
  if (offset < trimmed() && !to.empty()) guest::die({"would have read zeros for a file's trimmed part"});
  const size_t count = std::min(to.size(), size_ - std::min(offset, size_));
  for (size_t done = 0, part = 0; done < count; done += part, offset += part) {
    part = std::min(count - done, kPageSize - offset % kPageSize);
    if (const auto page = pages_.find(offset / kPageSize); page != pages_.end()) {
      std::memmove(to.data() + done, page->second.bytes + offset % kPageSize, part);
    } else {
      std::memset(to.data() + done, 0, part);
    }
  }
  return count;
}

size_t Contents::write(size_t offset, ByteView bytes, Quota quota) {
  if (offset != size_) note_rewrite(offset);
  size_t done = 0;
  for (size_t part = 0; done < bytes.size(); done += part, offset += part) {
    part = std::min(bytes.size() - done, kPageSize - offset % kPageSize);
    uint8_t* const page = provide(offset / kPageSize, quota);
    if (page == nullptr) break;
    const OwnWrite own(address_of(page));
    std::memmove(page + offset % kPageSize, bytes.data() + done, part);
    size_ = std::max(size_, offset + part);
  }
  return done;
}

bool Contents::reserve(size_t offset, size_t size) {
  if (size > stored_bytes() + room()) return false;
  for (size_t index = std::max(offset, trimmed()) / kPageSize; index * kPageSize < offset + size; ++index) {
    if (provide(index) == nullptr) return false;
  }
  return true;
}

void Contents::resize(size_t size) {
  if (size == 0) set_history({});
  if (size < digested_.size) digested_ = history_.trimmed;
  if (std::exchange(size_, size) < size) return note_rewrite(size);
  for (auto page = pages_.lower_bound(size / kPageSize); page != pages_.end();) {
    auto& [bytes, is_mapped, was_provided] = page->second;
    const size_t kept = page->first == size / kPageSize ? size % kPageSize : 0;
    if (kept != 0 || is_mapped) {
      if (!runtime::is_zero_page(address_of(bytes))) {
        const OwnWrite own(address_of(bytes));
        std::memset(bytes + kept, 0, kPageSize - kept);
      }
      was_provided &= kept != 0;
      ++page;
    } else {
      runtime::release(bytes);
      --stored_pages;
      page = pages_.erase(page);
    }
  }
}

void Contents::set_history(const History& history) {
  history_ = history;
  digested_ = history.trimmed;
}

void Contents::note_rewrite(size_t offset) {
  if (!history_.is_rewritten) history_.is_rewritten = true;
  if (offset < digested_.size) digested_ = history_.trimmed;
}

uint64_t Contents::digest_of_first(size_t size) {
  if (size < digested_.size) digested_ = history_.trimmed;
  for (;;) {
    uint8_t page[kPageSize] = {};  // this stack is not state
    const size_t count = read(digested_.size, Buffer(page).first(std::min(kPageSize, size - digested_.size)));
    if (count < kPageSize) return count == 0 ? digested_.value : digested_.and_page(page).value;
    digested_ = digested_.and_page(page);
  }
}

bool Contents::trim_digested() {
  if (is_mapped(0, digested_.size)) return false;
  for (auto page = pages_.begin(); page != pages_.end() && page->first < digested_.size / kPageSize;
       page = pages_.erase(page)) {
    runtime::release(page->second.bytes);
    --stored_pages;
  }
  history_.trimmed = digested_;
  return true;
}

bool Contents::is_mapped(size_t offset, size_t size) const {
  return std::any_of(pages_.lower_bound(offset / kPageSize), pages_.lower_bound((offset + size) / kPageSize),
                     [](const auto& page) { return page.second.is_mapped; });
}

void Contents::map(size_t offset, size_t size, uintptr_t memory) {
  for (size_t done = 0; done < size; done += kPageSize) {
    Page& page = pages_[(offset + done) / kPageSize];
    uint8_t* const former =
        std::exchange(page, {reinterpret_cast<uint8_t*>(memory + done), true, page.bytes != nullptr}).bytes;
    if (former == nullptr) continue;
    if (!runtime::is_zero_page(address_of(former))) ccr_store(page.bytes, former, kPageSize);
    runtime::release(former);
    --stored_pages;
  }
}

void Contents::unmap(size_t offset, size_t size) {
  for (size_t done = 0; done < size; done += kPageSize) {
    Page& page = pages_[(offset + done) / kPageSize];
    if (done + kPageSize < size) runtime::split_pages(address_of(page.bytes), kPageSize);
    if (page.is_hole() || (!page.was_provided && offset + done >= size_)) {
      runtime::release(page.bytes);
      pages_.erase((offset + done) / kPageSize);
    } else {
      page = {page.bytes, false, true};
      ++stored_pages;
    }
  }
}

}  // namespace ccr::posix
