#include "guests/matcher/history.h"

#include <algorithm>
#include <cstddef>

#include "guests/matcher/hash_index.h"

namespace ccr::matcher {
namespace {

constexpr size_t kPrefetchBytes = 256;  // for the next event

}  // namespace

History::History(size_t bytes)
    : capacity_(bytes), ring_(std::make_unique_for_overwrite<char[]>(bytes)), end_(2 * bytes) {}

History::Position History::append(Header header, std::string_view body) {
  header.body_bytes = static_cast<uint32_t>(body.size());
  const size_t size = sizeof header + header.body_bytes;
  const size_t room = capacity_ - end_ % capacity_;
  const Position position = size <= room ? end_ : end_ + room;  // an event is never cut in two
  char* const to = &ring_[position % capacity_];
  store_bytes(to, &header, sizeof header);
  store_bytes(to + sizeof header, body.data(), body.size());
  store(end_, position + size);
  prefetch_lines(reinterpret_cast<const std::array<char, kPrefetchBytes>&>(
      ring_[std::min(position % capacity_ + size, capacity_ - kPrefetchBytes)]));
  return position;
}

void History::mark_repeated(Position position) {
  const bool repeated = true;
  store_bytes(&ring_[position % capacity_ + offsetof(Header, repeated)], &repeated, sizeof repeated);
}

std::optional<History::Event> History::find(Position position) const {
  if (position + capacity_ < end_) return std::nullopt;
  const char* const from = &ring_[position % capacity_];
  Event event{};
  std::memcpy(&event.header, from, sizeof event.header);
  event.body = {from + sizeof event.header, event.header.body_bytes};
  return event;
}

History::Position History::find_by_number(Position newest, uint64_t sequence, int64_t& steps) const {
  Position position = newest;
  for (auto event = find(position); event && event->header.sequence > sequence; event = find(position)) {
    ++steps;
    const std::optional<Event> far = find(event->header.milestone);
    position = far && far->header.sequence >= sequence ? event->header.milestone : event->header.previous;
  }
  return position;
}

}  // namespace ccr::matcher
