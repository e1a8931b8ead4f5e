// Numbers, records and sends a session's messages. An outbox lives on the stack for one callback.
#pragma once

#include "guests/fix/builder.h"
#include "guests/matcher/arrears.h"

namespace ccr::matcher {

class Outbox {
 public:
  // `day` counts the daily resets so far.
  Outbox(History& history, ArrearsLine& line, int64_t now_ms, uint32_t day)
      : history_(history), line_(line), now_ms_(now_ms), day_(day) {}

  int64_t now_ms() const { return now_ms_; }

  // A session that was away at a daily reset starts again when it is next used.
  void bring_up_to_date(Session& session) const {
    if (session.day == day_) return;
    store(session.in, {});
    store(session.out, {});
    store(session.day, day_);
  }

  // Sends the session's next message, whose fields `fill` adds to a fix::Builder. A session that is not
  // logged on finds the message in the history later. Without a route, it takes that of the Logon.
  template <typename Fill>
  void send(Session& session, char type, Fill fill, const fix::Route* route = nullptr) {
    bring_up_to_date(session);
    fix::Builder message(type, {kCompId, session.name.view(), session.out.next_sequence, now_ms_});
    add_route(message, session, route);
    fill(message);
    commit(session, type, message);
  }

  template <typename Fill>
  void answer(Session& session, const fix::Message& request, char type, Fill fill) {
    const fix::Route route = fix::Route::back_from(request);
    send(session, type, fill, &route);
  }

  // Sends the numbers `first` to `last` again, with gap fills for those that the history does not hold,
  // and then a News if reports may have been among them. What the line has no credit for is left in the
  // connection's arrears. False, with nothing sent, if the heap is exhausted.
  bool resend(Session& session, uint64_t first, uint64_t last);
  bool continue_resend(Session& session);
  static void abandon_resend(const Connection& connection);

 private:
  static void add_route(fix::Builder& message, const Session& session, const fix::Route* route);
  void commit(Session& session, char type, fix::Builder& message);
  void resend_event(const Session& session, Resend& resend, const History::Event& event) const;
  void announce_loss(Session& session, uint64_t first, uint64_t last);
  void fill_gap(const Session& session, uint64_t first, uint64_t next) const;

  History& history_;
  ArrearsLine& line_;
  const int64_t now_ms_;
  const uint32_t day_;
};

}  // namespace ccr::matcher
