// What one copy knows of the health of its record's notaries, and which list the next record should name
// (N5). It only decides when to swap: a wrong guess costs time, and the signatures keep it from costing more.
#pragma once

#include "protocol/record/environment.h"

namespace ccr::protocol {

inline constexpr size_t kFewestNotaries = 3;  // that a list shrinks to
inline constexpr Duration kShrinkNotariesAfter = 10s;

class NotaryPanel {
 public:
  explicit NotaryPanel(NotaryWatch& watch) : watch_(watch) {}

  void on_record();                                        // it has changed
  void tick(const Record& record, bool renews, Time now);  // only a primary renews

  // A notary that has only just been asked counts as well for the first of these, and as gone for the last.
  const std::optional<Time>& lacks_quorum_since() const { return lacks_quorum_since_; }
  std::vector<std::string> gone() const;                   // their hosts
  bool has_quorum_without(const std::string& host) const;  // and without those that are slow
  const std::optional<std::vector<Notary>>& renewal() const { return renewal_; }  // if the list should change

 private:
  struct Seat {
    Notary named;
    NotaryHealth health;
    Time gone_since;     // or the last look, unless it is gone
    Time leaving_since;  // likewise

    bool is_well() const { return health.state == NotaryHealth::State::kWell; }
    bool is_gone() const { return health.state == NotaryHealth::State::kGone; }
    const Notary& holder() const { return is_well() ? health.current : named; }
  };

  void look(const Record& record, Time now);
  bool is_well() const;  // it has all its seats, and none needs another holder
  std::vector<Notary> next_list(const Record& record, Time now) const;

  NotaryWatch& watch_;
  std::vector<Seat> seats_;
  std::optional<Time> lacks_quorum_since_;
  std::optional<std::vector<Notary>> renewal_;
  Time next_look_{};
  std::vector<Notary> spread_;  // as last asked for
  Time next_spread_{};
};

}  // namespace ccr::protocol
