// All the sessions of one server, from logon to logout, without I/O: bytes and time go in, bytes come out.
// One thread at a time calls it. After an error only its measurements are of use.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "bench/load/arrivals.h"
#include "bench/load/ledger.h"
#include "bench/load/measurements.h"
#include "bench/load/order_flow.h"
#include "bench/load/session.h"

namespace ccr::load {

class Traders {
 public:
  enum class Phase : uint8_t {
    kLoggingOn,
    kReady,
    kTrading,
    kDraining,  // no more requests; waiting for the last answers
    kSweeping,  // asking the status of every resting order, and cancelling it
    kLoggingOut,
    kFinished,
  };

  // The settings and the timetable outlive this.
  Traders(const Settings& settings, const Timetable& timetable, uint32_t server, Time now);
  Traders(const Traders&) = delete;
  Traders& operator=(const Traders&) = delete;

  void connected(uint32_t session, Time now);
  // An error unless the session has logged out or may reconnect. Yields whether to connect again.
  Result<bool> disconnected(uint32_t session);
  Result<> receive(uint32_t session, std::string_view bytes, Time now);

  // Each starts to fetch what receive() will need, and reads what the one before it fetched.
  void prefetch_session(uint32_t session) const;
  void prefetch_requests(uint32_t session) const;
  void prefetch_orders(uint32_t session) const;

  // Once the phase is kReady and the timetable has started.
  void start();
  // Makes the requests that are due, and moves on to the next phase when it can.
  Result<> advance(Time now);
  // Heartbeats and timeouts; call it several times a second.
  Result<> tick(Time now);
  Time next_due() const;

  // The sessions that have had new output since flushed() was last called.
  std::span<const uint32_t> unflushed() const { return unflushed_; }
  std::string& output(uint32_t session) { return sessions_[session].output(); }
  void flushed(Time now);

  Phase phase() const { return phase_; }
  const Measurements& measurements() const { return measurements_; }

 private:
  struct Stream {
    std::string partial_message;
    bool unflushed = false;
    bool abandoned = false;  // it dropped while logging out
  };

  void enter(Phase phase, Time now);
  void trade_open_loop(Time now);
  void trade_closed_loop(Time now);
  void draw(Time intended);
  void offer_drawn(Time now);
  void sweep(Time now);
  void submit(const Request& request, Time now);
  void note_output(uint32_t session);
  Result<> handle(uint32_t session, std::string_view frame, Time now);
  void note_answer(const Request& request, Time now);
  bool all_sessions_are(Session::State state) const;

  const Settings& settings_;
  const Timetable& timetable_;
  uint32_t server_;
  Phase phase_ = Phase::kLoggingOn;
  Time phase_began_;
  Ledger ledger_;
  OrderFlow flow_;
  std::optional<Arrivals> arrivals_;  // in an open loop, once started
  std::vector<Session> sessions_;
  std::vector<Stream> streams_;
  std::vector<Request> drawn_;  // while their sessions are fetched
  std::vector<uint32_t> unflushed_;
  std::vector<Time> unflushed_intents_;
  uint64_t unanswered_ = 0;
  Measurements measurements_;
};

}  // namespace ccr::load
