// Says to the subnet that the address is here, and only within the lease. It also recalls what went elsewhere
// before that. It belongs to a Service.
#pragma once

#include "protocol/tcp/connection.h"

namespace ccr::protocol::tcp {

class Claims {
 public:
  explicit Claims(Commons& commons) : commons_(commons) {}

  void begin();  // a series of announcements
  void begin_recalling();
  void set_lease(Time until) { lease_ = until; }
  void set_contested(bool is_contested) { is_contested_ = is_contested; }
  void on_asked(const Neighbour& neighbour);
  void on_rival();
  Time tick();
  Time tick_recalls();

 private:
  Commons& commons_;
  Time lease_ = Time::min();
  bool is_contested_ = false;
  int owed_ = 0;  // announcements
  Duration gap_{};
  Time next_{};
  Time next_plea_{};  // for a commit, which brings a lease
  std::vector<Neighbour> askers_;
  bool had_rival_ = false;  // since the last announcement
  Duration recall_gap_{};
  Time next_recall_ = Time::max();
};

}  // namespace ccr::protocol::tcp
