// Numbers, records and sends a session's messages. An outbox lives on the stack for one callback.
#pragma once

#include "guests/fix/builder.h"
#include "guests/matcher/arrears.h"
#include "guests/matcher/kept_fills.h"

namespace ccr::matcher {

class Outbox {
 public:
  // `day` counts the daily resets so far.
  Outbox(History& history, ArrearsLine& line, KeptFills& fills, int64_t now_ms, uint32_t day)
      : history_(history), line_(line), fills_(fills), now_ms_(now_ms), day_(static_cast<uint16_t>(day)) {}

  int64_t now_ms() const { return now_ms_; }

  // For work that grows with a book or a history. More than the ordinary is charged to the line's credit, or
  // to the one that `pay_from` has named. Input that has waited in the line comes at no gateway's pace, so no
  // work of it is ordinary.
  void charge(int64_t work);
  int64_t ordinary_work() const { return credit_ == &line_.credit ? 0 : ArrearsLine::kOrdinaryWork; }
  void pay_from(Credit& credit) { credit_ = &credit; }
  bool is_overdrawn() const { return credit_->is_overdrawn(now_ms_); }

  // A session that was away at a daily reset starts again when it is next used.
  void bring_up_to_date(Session& session) const {
    if (session.day != day_) start_day(session);
  }

  // Sends the session's next message, whose fields `write` adds to a fix::Builder. A session that is not
  // logged on finds the message in the history later. Without a route, it takes that of the Logon.
  template <typename Write>
  void send(Session& session, char type, Write write, const fix::Route* route = nullptr) {
    bring_up_to_date(session);
    fix::Builder message(type, {kCompId, session.name.view(), session.out.next_sequence, now_ms_});
    add_route(message, session, route);
    write(message);
    commit(session, type, message);
  }

  template <typename Write>
  void answer(Session& session, const fix::Message& request, char type, Write write) {
    const fix::Route route = fix::Route::back_from(request);
    send(session, type, write, &route);
  }

  // Takes one that is in no queue, and keeps it in its session's.
  void send_fill(Fill& fill);

  // Whether one has waited so long that the trader should be asked for a receipt.
  bool has_fills_to_settle(const Session& session) const;

  // Starts the session's own numbers again. Its kept fills wait for new ones.
  static void restart_numbers(Session& session);

  // The trader has answered the TestRequest with the number `sequence`.
  void take_receipt(Session& session, uint64_t sequence) { fills_.take_receipt(session.fills, sequence); }

  // Takes a slice of the search for the session's first kept fill from that number on. True once it has
  // ended.
  bool seek_fill(Session& session, uint64_t sequence);

  // Each sends a message again under a new number, with PossResend. The first needs that search to have
  // ended, and is false if that is no kept fill. The second sends a News if it is no longer held.
  bool repeat_fill(Session& session, uint64_t sequence);
  void repeat(Session& session, uint64_t sequence);

  // The trader may have rejected any message of its earlier connections, unheard. Its kept fills will come
  // again. Nothing tells which other reports it lacks, so if it has had any, it gets a News.
  void doubt(const Connection& connection);

  void send_heartbeat(Session& session);                        // at once, even amid a resend
  void send_news(Session& session, std::string_view headline);  // of reports that the trader may lack

  // Sends the numbers `first` to `last` again, with gap fills for those that are not held, and then a News if
  // reports may have been among them. What there is no credit for is left in the connection's arrears.
  // False, with nothing sent, if the heap is exhausted.
  bool resend(Session& session, uint64_t first, uint64_t last);
  bool continue_resend(Session& session);
  void end_resend(Connection& connection);  // if there is one, however far it has come

 private:
  static void add_route(fix::Builder& message, const Session& session, const fix::Route* route);
  void start_day(Session& session) const;
  void commit(Session& session, char type, fix::Builder& message);
  bool resend_step(Session& session, Resend& resend);
  bool resend_fills(Session& session, Resend& resend, uint64_t end);
  void resend_next(Session& session, Resend& resend);
  void resend_fill(Session& session, Resend& resend, const Fill& fill);
  void resend_event(Session& session, Resend& resend, const History::Event& event);
  Fill* find_fill(Session& session, uint64_t sequence);  // with that number, once the search is near
  History::Position seek_event(const Session& session, uint64_t sequence);
  void announce_loss(Session& session, uint64_t first, uint64_t last);
  void announce(Session& session, uint64_t first, uint64_t last, std::string_view fate);
  void transmit(Connection& connection, std::string_view bytes) const;
  void send_kept_output(Connection& connection) const;
  void fill_gap(const Session& session, uint64_t first, uint64_t next) const;

  History& history_;
  ArrearsLine& line_;
  Credit* credit_ = &line_.credit;
  KeptFills& fills_;
  const int64_t now_ms_;
  const uint16_t day_;
};

}  // namespace ccr::matcher
