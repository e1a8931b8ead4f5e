// Numbers, records and sends a session's messages. An outbox lives on the stack for one callback.
#pragma once

#include "guests/fix/builder.h"
#include "guests/matcher/history.h"
#include "guests/matcher/session.h"

namespace ccr::matcher {

class Outbox {
 public:
  Outbox(History& history, int64_t now_ms) : history_(history), now_ms_(now_ms) {}

  int64_t now_ms() const { return now_ms_; }

  // Sends the session's next message, whose fields `fill` adds to a fix::Builder. A session that is not
  // logged on finds the message in the history later.
  template <typename Fill>
  void send(Session& session, char type, Fill fill) {
    fix::Builder message(type, {kCompId, session.name.view(), session.out.next_sequence, now_ms_});
    fill(message);
    commit(session, type, message);
  }

  // Sends the numbers `first` to `last` again, with gap fills for those that the history does not hold,
  // and then a News if reports may have been among them. False, with nothing sent, if the heap is exhausted.
  bool resend(Session& session, uint64_t first, uint64_t last);

 private:
  void commit(Session& session, char type, fix::Builder& message);
  void announce_loss(Session& session, uint64_t first, uint64_t last);
  void fill_gap(const Session& session, uint64_t first, uint64_t next) const;

  History& history_;
  const int64_t now_ms_;
};

}  // namespace ccr::matcher
