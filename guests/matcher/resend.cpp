#include "guests/matcher/resend.h"

#include <algorithm>

namespace ccr::matcher {

void Resend::search(const History& history) {
  Mark cursor = cursor_;
  Mark mark{};
  for (size_t step = 0; step < kEventsPerStep && cursor.position != 0; ++step) {
    const std::optional<History::Event> event = history.find(cursor.position);
    if (!event && cursor.highest_sequence >= first_) note_loss(std::min(cursor.highest_sequence, last_));
    if (!event || event->header.sequence < first_) {
      cursor.position = 0;
      break;
    }
    const uint64_t sequence = event->header.sequence;
    if (sequence <= last_ && mark.count++ == 0) mark = {cursor.position, sequence, 1};
    cursor = {event->header.previous, sequence - 1};
  }
  if (mark.count > 0) marks_.push_front(mark);
  cursor_ = cursor;
}

std::span<const History::Event> Resend::peek(const History& history, Events& room) {
  Mark mark = marks_.front();
  size_t found = 0;
  while (found < mark.count) {
    const std::optional<History::Event> event = history.find(mark.position);
    if (!event) {
      if (mark.highest_sequence >= next) note_loss(mark.highest_sequence);
      break;
    }
    room[room.size() - ++found] = *event;
    mark = {event->header.previous, event->header.sequence - 1, mark.count};
  }
  return std::span(room).last(found);
}

}  // namespace ccr::matcher
