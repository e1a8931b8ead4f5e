// The whole matching engine. It owns all state, and its methods are the guest's callbacks.
#pragma once

#include "guests/matcher/market.h"
#include "guests/matcher/options.h"
#include "guests/matcher/session.h"

namespace ccr::matcher {

class Matcher {
 public:
  // Throws std::bad_alloc if the heap is too small for the options.
  explicit Matcher(const Options& options);

  void on_open(ccr_conn id);
  void on_data(ccr_conn id, std::string_view data);
  void on_close(ccr_conn id);
  void on_timer();

 private:
  Connection* find_connection(ccr_conn id) const;
  size_t consume(Connection& connection, std::string_view input);
  void start_timer_if_needed();

  Market market_;
  History history_;
  Sessions sessions_;
  HashIndex<Connection> connections_;
  Pool<Connection> connection_pool_;
  bool timer_running_ = false;
};

}  // namespace ccr::matcher
