// A FIX engine that follows the session rules as QuickFIX does, and the firm whose reports it books.
#pragma once

#include <deque>
#include <set>

#include "tests/matcher/venue.h"

namespace ccr::testing {

struct Firm {
  explicit Firm(std::string comp_id) : name(std::move(comp_id)) {}

  void book(const Fields& report);  // which must not show that an order was entered twice
  int64_t net_shares() const;       // buys less sells, once each order's fills are seen to be whole

  std::string name;
  std::vector<std::string> orders;               // their fields; the place is the ClOrdID
  std::map<std::string, Fields> fills;           // by ExecID
  std::set<std::string> fills_on_the_wire;       // the ExecIDs that the matcher has sent, read or not
  std::map<std::string, std::string> order_ids;  // by ClOrdID
  size_t refusals = 0;
};

class Engine {
 public:
  Engine(Venue& venue, Firm& owner) : firm(owner), trader_(venue, owner.name) { trader_.disconnect(); }

  void log_on(bool resets);
  void insist();  // logs on until neither side finds the other's numbers too low
  void start_numbers_again();
  void log_out();
  void drop();  // what it has not read is lost

  void send(const std::string& fields);
  void request(const std::string& fields);
  void read(size_t most);

  Firm& firm;
  bool is_up = false;
  bool is_cut_off = false;    // its gateway is dead, and neither side knows
  size_t session_faults = 0;  // the ResendRequests, Rejects and Logouts that it has had

 private:
  struct Stored {
    std::string fields;
    std::string time;
  };

  void keep(Replies replies);
  void take(const Fields& message);
  void resend_from(uint64_t first);

  Trader trader_;
  std::deque<Fields> unread_;
  std::map<uint64_t, Stored> stored_;  // its requests, by number
  uint64_t next_in_ = 1;
  uint64_t asked_up_to_ = 0;
  bool awaits_reset_ = false;
};

}  // namespace ccr::testing
