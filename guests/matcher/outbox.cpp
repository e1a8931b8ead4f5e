#include "guests/matcher/outbox.h"

#include "guests/matcher/execution.h"
#include "guests/matcher/short_text.h"

namespace ccr::matcher {
namespace {

using namespace fix;

constexpr int64_t kRecentMs = 1'000;

// Reject is the only session message that FIX sends again.
bool is_resent(char type) {
  using namespace msg_type;
  return type == kExecutionReport || type == kOrderCancelReject || type == kBusinessMessageReject ||
         type == kNews || type == kReject;
}

}  // namespace

void Outbox::transmit(Connection& connection, std::string_view bytes) const {
  store(connection.sent_ms, now_ms_);
  ccr_send(connection.id, bytes.data(), bytes.size());
}

void Outbox::send_kept_output(Connection& connection) const {
  std::string output;
  output.swap(connection.arrears->output);
  if (!output.empty()) transmit(connection, output);
}

void Outbox::add_route(Builder& message, const Session& session, const Route* route) {
  if (route != nullptr && !route->empty()) {
    message.append(route->fields());
  } else if (session.connection != nullptr) {
    message.append(session.connection->route.fields());
  }
}

void Outbox::charge(int64_t work) {
  if (work > ordinary_work()) credit_->charge(work, now_ms_);
}

void Outbox::start_day(Session& session) const {
  store(session.in, {});
  store(session.day, day_);
  restart_numbers(session);
  KeptFills::number_batch(session);
}

void Outbox::restart_numbers(Session& session) {
  if (session.out.next_sequence > 1) session.count_restart();
  if (session.cancels() != Session::Cancels::kKnown) session.set_cancels(Session::Cancels::kLost);
  store(session.out, {});
  KeptFills::unnumber(session.fills);
}

void Outbox::commit(Session& session, char type, Builder& message) {
  Session::Outbound out = session.out;
  if (out.next_sequence % History::kNumbersPerMilestone == 0) out.milestone = out.last_event;
  if (is_resent(type)) {
    out.last_event =
        history_.append({out.last_event, out.milestone, out.next_sequence, now_ms_, type}, message.body());
  }
  ++out.next_sequence;
  store(session.out, out);
  if (session.connection == nullptr) return;
  Connection& connection = *session.connection;
  const std::string_view bytes = message.finish();
  // FIX allows new messages amid a resend, but not every engine keeps them.
  if (is_resending(connection)) {
    if (connection.arrears->keep_output(bytes, line_.reserve())) return;
    send_kept_output(connection);
  }
  transmit(connection, bytes);
}

// QuickFIX takes nothing beyond a gap for a sign of life, so a resend also goes on by one number.
void Outbox::send_heartbeat(Session& session) {
  Connection& connection = *session.connection;
  if (is_resending(connection)) resend_next(session, *connection.arrears->resend);
  send(session, msg_type::kHeartbeat, [](Builder&) {});
  if (is_resending(connection)) send_kept_output(connection);
}

void Outbox::send_fill(Fill& fill) {
  Session& session = *fill.order->session;
  const Route route = fill.order->route();
  send(session, msg_type::kExecutionReport, [&](Builder& report) { add_fill(report, fill); }, &route);
  store(fill.sequence, session.out.next_sequence - 1);
  store(fill.time_ms, now_ms_);
  const bool is_sent = session.connection != nullptr && !session.connection->gone;
  store(fill.sent, is_sent ? Fill::Sent::kAtOnce : Fill::Sent::kNo);
  KeptFills::append(session.fills, fill);
}

bool Outbox::has_fills_to_settle(const Session& session) const {
  const Fill* oldest = session.fills.oldest;
  return KeptFills::has_waiting(session.fills) ||
         (oldest != nullptr && now_ms_ - oldest->time_ms >= kRecentMs);
}

// A copy that is rejected at once is not late, and another would fare no better. A fill then waits until the
// trader has taken a TestRequest.
bool Outbox::repeat_fill(Session& session, uint64_t sequence) {
  Fill* fill = find_fill(session, sequence);
  if (fill == nullptr) return false;
  store(fill->sent, Fill::Sent::kNo);
  if (fill->again && now_ms_ - fill->time_ms < kRecentMs) return true;
  KeptFills::unlink_found(session.fills);
  store(fill->again, true);
  send_fill(*fill);
  return true;
}

void Outbox::repeat(Session& session, uint64_t sequence) {
  const History::Position position = seek_event(session, sequence);
  const std::optional<History::Event> event = history_.find(position);
  if (position != 0 && !event) return announce_loss(session, sequence, sequence);
  if (!event || event->header.sequence != sequence || event->header.repeated) return;
  const bool is_copy =
      event->body.starts_with("97=Y") || event->body.find("97=Y") != std::string_view::npos;
  if (is_copy && now_ms_ - event->header.time_ms < kRecentMs) return;
  history_.mark_repeated(position);  // a Reject beyond a gap comes twice
  Builder message(event->header.type, {kCompId, session.name.view(), session.out.next_sequence, now_ms_});
  if (!is_copy) message.character(tag::kPossResend, 'Y');
  commit(session, event->header.type, message.append(event->body));
}

void Outbox::doubt(const Connection& connection) {
  Session& session = *connection.session;
  const uint64_t sequence = connection.first_carried;
  KeptFills::doubt(session.fills, connection.logon_answer);
  if (sequence > 1 && seek_event(session, sequence - 1) != 0)
    announce(session, 1, sequence - 1, "may have been rejected: a gap fill hides your answers");
}

bool Outbox::resend(Session& session, uint64_t first, uint64_t last) {
  if (!line_.join(*session.connection)) return false;
  session.connection->arrears->resend.emplace(first, last, session.out.last_event, session.out.next_sequence);
  return continue_resend(session);
}

bool Outbox::continue_resend(Session& session) {
  Resend& resend = *session.connection->arrears->resend;
  for (; resend.is_searching() && credit_->may_work(now_ms_);
       credit_->charge(Resend::kEventsPerStep, now_ms_)) {
    if (!line_.reserve().spend_on([&] { resend.search(history_); })) return false;
  }
  while (!resend.is_searching() && resend.has_more() && credit_->may_work(now_ms_)) {
    if (resend_step(session, resend)) resend.pop();
  }
  if (resend.is_searching() || resend.has_more() || !resend_fills(session, resend, resend.last() + 1))
    return true;

  fill_gap(session, resend.next, resend.last() + 1);
  resend.next = resend.last() + 1;
  end_resend(*session.connection);
  return true;
}

// The next resend may begin after the gap fills of this one, so they get their News even if it breaks off.
void Outbox::end_resend(Connection& connection) {
  if (!is_resending(connection)) return;
  std::optional<Resend>& resend = connection.arrears->resend;
  const uint64_t first = resend->first();
  const uint64_t last_lost = std::min(resend->last_lost(), resend->next - 1);
  resend.reset();
  send_kept_output(connection);
  if (last_lost >= first) announce_loss(*connection.session, first, last_lost);
}

// The events of one mark, and the kept fills between them. False if the credit ran out.
bool Outbox::resend_step(Session& session, Resend& resend) {
  Resend::Events room;
  credit_->charge(1, now_ms_);
  for (const History::Event& event : resend.peek(history_, room)) {
    // A kept fill goes before its event, which lacks the Logon's route if the trader was away.
    if (!resend_fills(session, resend, event.header.sequence + 1)) return false;
    if (event.header.sequence >= resend.next) resend_event(session, resend, event);
  }
  return true;
}

// Those before the number `end`. False if the credit ran out.
bool Outbox::resend_fills(Session& session, Resend& resend, uint64_t end) {
  while (!seek_fill(session, resend.next)) {
    if (!credit_->may_work(now_ms_)) return false;
  }
  for (Fill* fill = KeptFills::found(session.fills); fill != nullptr && fill->sequence < end;
       fill = fill->next) {
    if (!credit_->may_work(now_ms_)) return false;
    resend_fill(session, resend, *fill);
  }
  return true;
}

// It needs no credit, and none of the search.
void Outbox::resend_next(Session& session, Resend& resend) {
  const uint64_t number = resend.next;
  if (number > resend.last() || !seek_fill(session, number)) return;
  if (const Fill* fill = find_fill(session, number)) return resend_fill(session, resend, *fill);
  const History::Position position = seek_event(session, number);
  const std::optional<History::Event> event = history_.find(position);
  if (event && event->header.sequence == number) return resend_event(session, resend, *event);
  if (position != 0 && !event) resend.note_loss(number);
  fill_gap(session, number, ++resend.next);
}

void Outbox::resend_fill(Session& session, Resend& resend, const Fill& fill) {
  Builder body(msg_type::kExecutionReport, {kCompId, session.name.view()});
  const Route route = fill.order->route();
  add_route(body, session, &route);
  add_fill(body, fill);
  resend_event(session, resend,
               {{0, 0, fill.sequence, fill.time_ms, msg_type::kExecutionReport}, body.body()});
}

void Outbox::resend_event(Session& session, Resend& resend, const History::Event& event) {
  const auto& [header, body] = event;
  fill_gap(session, resend.next, header.sequence);
  Builder message(header.type, {kCompId, session.name.view(), header.sequence, now_ms_, header.time_ms});
  transmit(*session.connection, message.append(body).finish());
  resend.next = header.sequence + 1;
  credit_->charge(ArrearsLine::kWorkToResend, now_ms_);
  if (Fill* fill = find_fill(session, header.sequence)) {
    store(fill->sent, Fill::Sent::kInResend);
    store(fill->resent_at, session.out.next_sequence);
  }
}

bool Outbox::seek_fill(Session& session, uint64_t sequence) {
  const int64_t steps = KeptFills::seek(session.fills, sequence);
  if (steps > ArrearsLine::kOrdinaryWork) charge(steps);
  return steps < KeptFills::kMostSteps;
}

Fill* Outbox::find_fill(Session& session, uint64_t sequence) {
  seek_fill(session, sequence);
  Fill* fill = KeptFills::found(session.fills);
  return fill != nullptr && fill->sequence == sequence ? fill : nullptr;
}

History::Position Outbox::seek_event(const Session& session, uint64_t sequence) {
  int64_t steps = 0;
  const History::Position position = history_.find_by_number(session.out.last_event, sequence, steps);
  charge(steps);
  return position;
}

// A gap fill alone would tell the trader that those numbers held nothing that matters.
void Outbox::announce_loss(Session& session, uint64_t first, uint64_t last) {
  announce(session, first, last, "are no longer held");
}

void Outbox::announce(Session& session, uint64_t first, uint64_t last, std::string_view fate) {
  send_news(session, ShortText("Reports from ", first, " to ", last, " ", fate).view());
}

void Outbox::send_news(Session& session, std::string_view headline) {
  send(session, msg_type::kNews, [&](Builder& news) {
    news.text(tag::kHeadline, headline);
    news.number(tag::kLinesOfText, 1)
        .text(tag::kText, "No fill is lost. Ask for the status of each open order");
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
