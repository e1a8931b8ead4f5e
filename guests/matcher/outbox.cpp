#include "guests/matcher/outbox.h"

#include <new>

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

void transmit(const Connection& connection, std::string_view bytes) {
  ccr_send(connection.id, bytes.data(), bytes.size());
}

void send_kept_output(const Connection& connection) {
  std::string output;
  output.swap(connection.arrears->output);
  if (!output.empty()) transmit(connection, output);
}

// FIX allows new messages amid a resend, but not every engine keeps them.
void transmit_new(const Connection& connection, std::string_view bytes) {
  if (is_resending(connection)) {
    if (connection.arrears->keep_output(bytes)) return;
    send_kept_output(connection);
  }
  transmit(connection, bytes);
}

}  // namespace

void Outbox::add_route(Builder& message, const Session& session, const Route* route) {
  if (route != nullptr && !route->empty()) {
    message.append(route->fields());
  } else if (session.connection != nullptr) {
    message.append(session.connection->route.fields());
  }
}

void Outbox::commit(Session& session, char type, Builder& message) {
  History::Position last_event = session.out.last_event;
  if (is_resent(type)) {
    last_event = history_.append({last_event, session.out.next_sequence, now_ms_, type}, message.body());
  }
  store(session.out, {session.out.next_sequence + 1, last_event, now_ms_});
  if (session.connection != nullptr) transmit_new(*session.connection, message.finish());
}

bool Outbox::resend(Session& session, uint64_t first, uint64_t last) {
  if (!line_.join(*session.connection)) return false;
  session.connection->arrears->resend.emplace(first, last, session.out.last_event, session.out.next_sequence);
  return continue_resend(session);
}

bool Outbox::continue_resend(Session& session) {
  std::optional<Resend>& resend = session.connection->arrears->resend;
  try {
    for (; resend->is_searching() && line_.may_work(now_ms_); line_.charge(Resend::kEventsPerStep))
      resend->search(history_);
  } catch (const std::bad_alloc&) {
    return false;
  }
  while (!resend->is_searching() && resend->has_more() && line_.may_work(now_ms_)) {
    Resend::Events room;
    const std::span<const History::Event> events = resend->take(history_, room);
    for (const History::Event& event : events) resend_event(session, *resend, event);
    line_.charge(ArrearsLine::kWorkToResend * std::ssize(events) + 1);
  }
  if (resend->is_searching() || resend->has_more()) return true;

  const uint64_t first = resend->first();
  const uint64_t last_lost = resend->last_lost();
  fill_gap(session, resend->next, resend->last() + 1);
  abandon_resend(*session.connection);
  store(session.out.sent_ms, now_ms_);
  if (last_lost != 0) announce_loss(session, first, last_lost);
  return true;
}

void Outbox::abandon_resend(const Connection& connection) {
  if (!is_resending(connection)) return;
  connection.arrears->resend.reset();
  send_kept_output(connection);
}

void Outbox::resend_event(const Session& session, Resend& resend, const History::Event& event) const {
  const auto& [header, body] = event;
  fill_gap(session, resend.next, header.sequence);
  Builder message(header.type, {kCompId, session.name.view(), header.sequence, now_ms_, header.time_ms});
  transmit(*session.connection, message.append(body).finish());
  resend.next = header.sequence + 1;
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
  add_route(message, session, nullptr);
  transmit(*session.connection,
           message.character(tag::kGapFillFlag, 'Y').number(tag::kNewSeqNo, next).finish());
}

}  // namespace ccr::matcher
