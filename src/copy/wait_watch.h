// Where a primary's input waits. It times each batch through the guest and the replicas, hears from the
// gateways what they see, and names the stage of any wait of over a second. No I/O; one thread.
#pragma once

#include <deque>
#include <map>

#include "base/recent.h"
#include "control/messages.h"
#include "protocol/messages.h"

namespace ccr::copy {

class WaitWatch {
 public:
  // What else the primary knows of why input waits.
  struct Circumstances {
    double guest_busy_share = 0;
    Duration running_callback{};
    std::string restraint;  // why the guest is slowed or paused for its replicas, or empty
    bool paused_for_gateway = false;
    std::string upgrade{};  // what has paused the guest lately, if that was an upgrade
  };

  explicit WaitWatch(Time now = {}) : began_(now), looked_(now) {}

  void on_message(protocol::GatewayId from, const protocol::Message& message, Time now);
  void on_own_input(protocol::GatewayId address, uint64_t end, Time now);  // that stream has come so far
  void on_link_lost(protocol::GatewayId gateway) { gateways_.erase(gateway); }
  // Before on_progress, for each replica that replies wait for.
  void on_held(const protocol::Member& replica, protocol::Index held, Time now);
  // `consumed(gateway)` is how much of its input the entries through `last` have consumed.
  void on_progress(protocol::Index last, protocol::Index released,
                   const std::function<uint64_t(protocol::GatewayId)>& consumed, Time now);

  void on_rest(Time now) { rested_ = now; }  // the next look may take a round
  bool is_due(Time now) const { return now - looked_ >= 100ms; }
  // Returns an event for each stage at which long waits have just begun.
  std::vector<std::string> look(const Circumstances& circumstances, Time now);
  control::WaitReport report(Time now);

 private:
  struct Batch {
    uint64_t end;
    uint64_t bytes;
    Time arrived;
  };
  struct Gateway {
    std::deque<Batch> unconsumed;
    uint64_t end = 0;
    Time heard;
    protocol::Waits waits;
    bool is_news = false;  // `waits`, since the last look

    std::string name() const { return waits.gateway.empty() ? "a gateway" : "gateway " + waits.gateway; }
  };
  struct Held {
    protocol::Index index;
    uint64_t bytes;
    Time arrived;
    Time consumed;
    protocol::CopyId held_last_by = 0;
  };
  struct Replica {
    control::AckReport report;
    protocol::Index held = 0;
    RecentDurations times;
    bool is_awaited = false;  // on_held has named it since the last on_progress
  };
  struct Spell {  // of long waits at one stage
    uint64_t count = 0;
    Time until{};
    Duration longest{};
    std::string cause;
  };
  struct Finding {
    control::Stage stage;
    std::string cause;
  };

  static void on_input(Gateway& gateway, uint64_t end, uint64_t bytes, Time now);
  void take_consumed(Gateway& gateway, uint64_t offset, Time now);
  Duration age_of_oldest(Time now);
  Finding explain(const Gateway& gateway, const Circumstances& circumstances, Time now) const;
  Finding explain_here(const Circumstances& circumstances, Time now) const;
  void record(Duration wait, const Finding& finding, Time now, std::vector<std::string>& events);

  Time began_;
  Time rested_{};
  Time looked_;
  protocol::Index last_ = 0;
  std::map<protocol::GatewayId, Gateway> gateways_;
  std::deque<Held> held_;
  std::map<protocol::CopyId, Replica> replicas_;
  RecentDurations for_guest_;
  RecentDurations for_replicas_;
  std::optional<RecentDurations> own_replies_;  // at an address, where no gateway times them
  RecentPeak unread_{5s};
  Duration longest_here_{};  // since the last look

  // These outlast the time that a gateway takes to report the same wait.
  RecentPeak peak_for_guest_{1s};
  RecentPeak peak_for_replicas_{1s};
  RecentPeak peak_silence_{1s};
  std::array<Spell, control::kStages.size()> spells_;
};

}  // namespace ccr::copy
