// A FIX session, which lasts for ever, and a connection, which carries at most one session at a time.
#pragma once

#include <array>

#include "guests/fix/frame.h"
#include "guests/fix/route.h"
#include "guests/matcher/credit.h"
#include "guests/matcher/fill.h"
#include "guests/matcher/history.h"
#include "guests/matcher/named_table.h"

namespace ccr::matcher {

inline constexpr std::string_view kCompId = "TIDEWATER";

// Owned by the Matcher, from ccr_on_open to ccr_on_close.
struct alignas(64) Connection {
  ccr_conn id = 0;
  struct Session* session = nullptr;  // from its Logon on
  Connection* next_in_bucket = nullptr;
  uint32_t hash = 0;
  bool closing = false;
  bool gone = false;              // closed, with input still to be handled
  bool logged_out = false;        // the session has let go of it, and the trader is to disconnect
  uint8_t repeated_requests = 0;  // for one gap
  uint16_t restarts = 0;          // its session's, as of its Logon
  uint64_t last_ahead = 0;        // the latest number seen beyond a gap, or 0 if there is no gap
  uint64_t logout_ahead = 0;      // the number of a Logout that waits for a gap to close
  int64_t heartbeat_ms = 0;       // 0 turns heartbeats off
  int64_t sent_ms = 0;            // of our latest message
  int64_t received_ms = 0;        // of the trader's, by our clock
  int64_t waited_ms = 0;          // for whatever the trader owes
  uint64_t test_request = 0;      // the number of ours whose answer will show that fills have arrived, or 0
  uint64_t tested_at = 0;         // the trader's next number when that last changed
  int64_t answer_due_ms = 0;      // if the TestRequest was for its silence, or else 0
  uint64_t own_logon = 0;      // the number of the trader's Logon, or 0 once it has passed over earlier ones
  uint64_t first_carried = 0;  // the lowest number of ours that was sent or asked for here
  size_t skip_bytes = 0;       // what is still to come of a message that is too long
  size_t partial_bytes = 0;
  struct Arrears* arrears = nullptr;
  Credit credit{};            // for its work outside the line, which it joins when this is spent
  uint64_t logon_answer = 0;  // the number of our Logon
  fix::Route route{};         // back to its Logon's sender
  std::array<char, fix::kMaxMessageBytes> partial;  // the start of a message whose end has not come

  void release_session();
};

// Owned by the Matcher.
struct alignas(64) Session {
  struct Inbound {
    uint64_t next_sequence = 1;
    int64_t peer_time_ms = 0;  // the SendingTime of the latest message
  };
  struct Outbound {
    uint64_t next_sequence = 1;
    History::Position last_event = 0;
    History::Position milestone = 0;  // for the next event's header
  };
  // The reports of orders that were canceled unasked. They are lost if its numbers start again before a
  // receipt for them. While they are untested, no TestRequest has followed them.
  enum class Cancels : uint8_t { kKnown, kUnconfirmed, kLost, kUntested };
  struct Flags {  // a slot has one byte left for them
    bool uses_poss_resend : 1;
    bool is_withdrawing : 1;  // all its live orders await their cancel, and trade no more
    uint8_t cancels : 2;
    uint8_t causes : 2;  // of those cancels
  };
  enum Cause : uint8_t { kDisconnect = 1, kLimit = 2, kEither = kDisconnect | kLimit };

  Inbound in;
  Outbound out;
  FillQueue fills;
  uint64_t highest_forgotten = 0;  // OrderTable's summary of the ClOrdIDs that it has lost
  int64_t reset_ms = 0;  // by SendingTimes: no request from before its last ResetSeqNumFlag is later
  Connection* connection = nullptr;  // while logged on
  Session* next_in_bucket = nullptr;
  uint32_t hash = 0;
  uint16_t day = 0;           // to which `in` and `out` belong
  uint16_t new_accounts = 0;  // that its orders were the first to name, up to Market::kOrdinaryCount
  uint32_t live_orders = 0;
  uint16_t restarts = 0;  // changes whenever used numbers may be used again, and never back to 0
  Flags flags{};
  Name name;  // the trader's SenderCompID

  void note_poss_resend() { store(flags, {true, flags.is_withdrawing, flags.cancels, flags.causes}); }
  void set_withdrawing(bool is_so) {
    store(flags, {flags.uses_poss_resend, is_so, flags.cancels, flags.causes});
  }
  void set_cancels(Cancels cancels) {
    const uint8_t causes = cancels == Cancels::kKnown ? 0 : flags.causes;
    store(flags, {flags.uses_poss_resend, flags.is_withdrawing, static_cast<uint8_t>(cancels), causes});
  }
  void add_cause(Cause cause) {
    const auto causes = static_cast<uint8_t>(flags.causes | cause);
    store(flags, {flags.uses_poss_resend, flags.is_withdrawing, flags.cancels, causes});
  }
  Cause cause() const { return static_cast<Cause>(flags.causes); }
  Cancels cancels() const { return Cancels{flags.cancels}; }
  void count_restart() { store(restarts, restarts % UINT16_MAX + 1); }
};

inline void Connection::release_session() {
  if (session == nullptr) return;
  if (session->connection == this) store(session->connection, nullptr);
  store(session, nullptr);
}

using Sessions = NamedTable<Session, 1 << 20>;

}  // namespace ccr::matcher
