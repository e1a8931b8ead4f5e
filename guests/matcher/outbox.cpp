#include "guests/matcher/outbox.h"

#include <algorithm>
#include <new>
#include <vector>

#include "guests/matcher/short_text.h"

namespace ccr::matcher {
namespace {

using namespace fix;

// Reject is the only session message that FIX sends again.
bool is_resent(char type) {
  using namespace msg_type;
  return type == kExecutionReport || type == kOrderCancelReject || type == kBusinessMessageReject ||
         type == kReject;
}

void transmit(const Session& session, Builder& message) {
  if (session.connection == nullptr) return;
  const std::string_view bytes = message.finish();
  ccr_send(session.connection->id, bytes.data(), bytes.size());
}

struct Found {
  std::vector<History::Position> positions;  // oldest first
  uint64_t last_lost = 0;  // the numbers up to this may have had reports that are overwritten
};

// The session's events in a range of numbers. Nothing if the heap is exhausted.
std::optional<Found> find_events(const History& history, const Session& session, uint64_t first,
                                 uint64_t last) try {
  Found found;
  uint64_t oldest_held = session.out.next_sequence;
  History::Position position = session.out.last_event;
  while (const std::optional<History::Event> event = history.find(position)) {
    oldest_held = event->header.sequence;
    if (oldest_held < first) break;
    if (oldest_held <= last) found.positions.push_back(position);
    position = event->header.previous;
  }
  if (position != 0 && oldest_held > first) found.last_lost = std::min(oldest_held - 1, last);
  std::ranges::reverse(found.positions);
  return found;
} catch (const std::bad_alloc&) {
  return std::nullopt;
}

}  // namespace

void Outbox::commit(Session& session, char type, Builder& message) {
  History::Position last_event = session.out.last_event;
  if (is_resent(type)) {
    last_event = history_.append({last_event, session.out.next_sequence, now_ms_, type}, message.body());
  }
  store(session.out, {session.out.next_sequence + 1, last_event, now_ms_});
  transmit(session, message);
}

bool Outbox::resend(Session& session, uint64_t first, uint64_t last) {
  const std::optional<Found> found = find_events(history_, session, first, last);
  if (!found) return false;
  uint64_t next = first;
  for (const History::Position position : found->positions) {
    const auto [header, body] = *history_.find(position);
    fill_gap(session, next, header.sequence);
    Builder message(header.type, {kCompId, session.name.view(), header.sequence, now_ms_, header.time_ms});
    transmit(session, message.append(body));
    next = header.sequence + 1;
  }
  fill_gap(session, next, last + 1);
  store(session.out.sent_ms, now_ms_);
  if (found->last_lost != 0) announce_loss(session, first, found->last_lost);
  return true;
}

// A gap fill alone would tell the trader that those numbers held nothing that matters.
void Outbox::announce_loss(Session& session, uint64_t first, uint64_t last) {
  send(session, msg_type::kNews, [&](Builder& news) {
    news.text(tag::kHeadline, ShortText("Reports from ", first, " to ", last, " are no longer held").view());
    news.number(tag::kLinesOfText, 1).text(tag::kText, "Ask for the status of each open order");
  });
}

void Outbox::fill_gap(const Session& session, uint64_t first, uint64_t next) const {
  if (first >= next) return;
  Builder message(msg_type::kSequenceReset, {kCompId, session.name.view(), first, now_ms_, now_ms_});
  transmit(session, message.character(tag::kGapFillFlag, 'Y').number(tag::kNewSeqNo, next));
}

}  // namespace ccr::matcher
