#include "posix/base/runtime.h"

#include <ccr/uninstrumented.h>

#include "base/datagram.h"
#include "guest/runtime.h"

namespace ccr::posix::runtime {
namespace {

guest::Heap& heap() { return guest::runtime().heap(); }
guest::Image& image() { return guest::runtime().image(); }
uintptr_t offset_of(uintptr_t address) { return address - reinterpret_cast<uintptr_t>(image().page(0)); }
PageNumber page_of(uintptr_t address) { return offset_of(address) / kPageSize; }
guest::SpanId span_at(uintptr_t first) { return heap().pages().owner(reinterpret_cast<void*>(first)); }
bool holds_zeros(PageNumber page) {
  return std::memcmp(guest::Image::alias(page), guest::kZeroPage, kPageSize) == 0;
}

std::optional<Event> event_at(uint64_t position) {
  ByteView bytes(guest::shared().input.at(position), channel::InputRing::kMaxRecord);
  return take_event(bytes);
}

}  // namespace

void* allocate(size_t size) { return heap().allocate(size); }
void* allocate_pages(size_t size) { return heap().allocate_zeroed_pages(size); }
void release(void* memory) { heap().release(memory); }
void split_pages(uintptr_t first, size_t size) { heap().pages().split(span_at(first), size / kPageSize); }
bool resize_pages(uintptr_t first, size_t size) {
  return heap().pages().resize(span_at(first), size / kPageSize);
}

bool is_state(uintptr_t address, size_t size) {
  const uint64_t end = image().layout().size;
  return offset_of(address) < end && size <= end - offset_of(address);
}

bool is_zero_page(uintptr_t page) {
  return image().skip_holes(page_of(page)) != page_of(page) || holds_zeros(page_of(page));
}

void zero_pages(uintptr_t first, size_t size) {
  const PageNumber end = page_of(first + size);
  for (PageNumber page = image().skip_holes(page_of(first)); page < end;
       page = image().skip_holes(page + 1)) {
    if (!holds_zeros(page)) guest::runtime().tracker().store_zeros(image().page(page), kPageSize);
  }
}

size_t count_leading_zero_pages(ByteView pages) {
  const PageNumber first = page_of(pages.data()), end = first + pages.size() / kPageSize;
  PageNumber page = image().skip_holes(first);
  while (page < end && holds_zeros(page)) page = image().skip_holes(page + 1);
  return std::min(page, end) - first;
}

size_t free_bytes() { return (image().layout().heap_pages - heap().pages().used_pages()) * kPageSize; }

void show_refusal(size_t size) { guest::show_refusal(size / kPageSize, heap().pages().used_pages()); }

PageNumber page_count() { return image().page_count(); }
PageNumber page_of(const void* address) { return page_of(reinterpret_cast<uintptr_t>(address)); }
void shut_pages(channel::PageRun run) { guest::runtime().tracker().shut(run); }
void for_each_free_run(void (*visit)(channel::PageRun)) { heap().pages().for_each_free_run(visit); }

std::span<const uintptr_t> checked_lines() {
  size_t count = 0;
  for (const uintptr_t tag : guest::line_table().tags) {
    if (is_state(-tag)) scratch().lines[count++] = -tag;
  }
  return {scratch().lines, count};
}

void check_lines_again(std::span<const uintptr_t> lines) { guest::runtime().tracker().declare_lines(lines); }

void prepare() {
  guest::started_runtime();
  guest::map_at(Scratch::kAddress, sizeof(Scratch), -1, "map its layer's memory");
  guest::process().has_layer_memory = true;
}

void start() { guest::runtime().start(0, nullptr); }

long protect_while_starting(uintptr_t first, size_t size, int protection) {
  return guest::system_call(SYS_mprotect, first, size, protection, guest::kOwnCallMark);
}

ByteView lent_files() { return guest::runtime().files().bundle(); }

bool is_timer_set() {
  return *guest::Image::table<int64_t>(image().layout().runtime + channel::kTimerOffset) != 0;
}

bool has_input() { return guest::shared().input.written.load() != guest::shared().input.read.load(); }

uint64_t end_of_taken_input() { return guest::runtime().end_of_taken_input(); }
uint64_t end_of_arrived_input() { return guest::shared().input.written.load(); }

Waiting later_input() {
  const uint64_t first = end_of_taken_input(), end = end_of_arrived_input();
  for (uint64_t position = first; position < end;) {
    const std::optional<Event> event = event_at(position);
    if (!event || event->kind == EventKind::kOpen || event->kind == EventKind::kData) return Waiting::kClient;
    position += event->encoded_size();
  }
  return first < end ? Waiting::kOther : Waiting::kNothing;
}

void for_each_later_sender(void (*visit)(ConnectionId)) {
  const uint64_t end = end_of_arrived_input();
  for (uint64_t position = end_of_taken_input(); position < end;) {
    const std::optional<Event> event = event_at(position);
    if (!event) return;
    const bool has_more = event->kind == EventKind::kCredit && number_in(event->data) == 0;
    if (event->kind == EventKind::kData || has_more) visit(event->connection);
    position += event->encoded_size();
  }
}

Suspect suspect() {
  return {guest::shared().status.activity.load(), guest::shared().status.connection.load()};
}

void blame(Suspect suspect) {
  guest::shared().status.connection.store(suspect.connection, std::memory_order_relaxed);
  guest::shared().status.activity.store(suspect.activity, std::memory_order_relaxed);
}

bool is_epoch_wanted() { return guest::runtime().is_epoch_wanted(); }
uint64_t written_pages() { return guest::runtime().tracker().added_pages(); }

void keep_idle_epoch_open() {
  guest::runtime().renew_epoch();
  guest::count(layer_status().idle_turns);
}

void blame(ConnectionId connection) { guest::runtime().blame(connection); }

Duration hang_limit() {
  const Duration limit(guest::shared().control.hang_limit_ns.load());
  return limit != 0ns ? limit : 10s;
}

bool was_refused_memory() {
  const channel::Status& status = guest::shared().status;
  return status.heap.refusals.load() != 0 && status.heap.refusal_turn.load() == status.turns.load();
}

void put_off_hang() {
  channel::Status& status = guest::shared().status;
  if (was_refused_memory()) guest::count(status.heap.refusal_turn);
  guest::count(status.turns);
}

ByteView data_of_event(EventKind kind) {
  const std::optional<Event> event = event_at(guest::shared().input.read.load());
  return event && event->kind == kind ? event->data : ByteView();
}

void send_control(const Event& event) { guest::runtime().send_control(event); }
void publish(ByteView datagram) {
  guest::runtime().send_event({EventKind::kData, kDatagramConnection, datagram});
}

void answer_operator(EventKind kind, ByteView data) {
  guest::runtime().send_event({kind, kNoConnection, data});
}

}  // namespace ccr::posix::runtime
