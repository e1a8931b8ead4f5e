// The whole matching engine. It owns all state, and its methods are the guest's callbacks.
#pragma once

#include "guests/matcher/arrears.h"
#include "guests/matcher/logon_queue.h"
#include "guests/matcher/market.h"
#include "guests/matcher/options.h"
#include "guests/matcher/session.h"
#include "guests/matcher/strangers.h"

namespace ccr::matcher {

class Matcher {
 public:
  // Throws std::bad_alloc if the heap is too small for the options.
  explicit Matcher(const Options& options);
  Matcher(const Matcher&) = delete;
  Matcher& operator=(const Matcher&) = delete;
  ~Matcher();

  void on_open(ccr_conn id);
  void on_data(ccr_conn id, std::string_view data);
  void on_close(ccr_conn id);
  void on_timer();
  void on_restore();

 private:
  friend struct SavedState;

  Outbox open_outbox();
  void cancel_loaded_sweeps();
  void take_up_loaded_work();
  Connection* add_connection(ccr_conn id);  // null if the heap is exhausted
  Connection* find_connection(ccr_conn id) const;
  void take_input(Connection& connection, Outbox& outbox, std::string_view data);
  size_t consume(Connection& connection, Outbox& outbox, std::string_view input);
  // False if it must wait, and nothing was done with it.
  bool take_message(Connection& connection, Outbox& outbox, std::string_view bytes, bool is_whole);
  void hold(Connection& connection, Outbox& outbox);
  void make_room_for_strangers(size_t bytes);
  void keep_for_later(Connection& connection, std::string_view input);
  void take_logon(Connection& connection, Outbox& outbox, const fix::Message& logon, std::string_view bytes);
  bool has_right_password(ccr_conn id, const fix::Message& logon);
  void check_next_logon();
  void take_again(Connection& connection, std::string_view earlier_input);
  void tick(Connection& connection, Outbox& outbox);
  void take_kept_input(Connection& connection, Outbox& outbox);
  void look_for_receipt(Connection& connection, Outbox& outbox);
  void take_last_turn(Connection& connection, Outbox& outbox);
  void work_off_arrears();
  void end_catching_up_if_done();
  void settle(Connection& connection);
  void start_timer_if_needed();

  Market market_;
  History history_;
  Sessions sessions_{market_.slots};
  HashIndex<Connection> connections_;
  ArrearsLine arrears_{market_.reserve};
  enum class Timer : uint8_t { kOff, kForTick, kForArrears } timer_ = Timer::kOff;
  int64_t next_tick_ms_ = 0;  // 0 if none is due
  const bool allow_user_tags_;
  uint32_t day_ = 0;           // the daily resets so far
  int64_t last_reset_ms_ = 0;  // of the last of those or the last restore, or 0
  int64_t next_reset_ms_ = INT64_MAX;
  LogonQueue logons_{market_.reserve};
  Strangers strangers_;
  const Connection* admitted_ = nullptr;  // while the Logon whose password was right is handled
  bool is_just_loaded_ = false;
};

}  // namespace ccr::matcher
