// A primary's end of its bridge (R12): the log on its own disk that goes on where a failed witness's ends. It
// outlives a restart of the guest. ReplicaSet decides when it opens and closes, and what the record says of
// it.
#pragma once

#include "protocol/record_keeper.h"

namespace ccr::protocol {

class BridgeKeeper {
 public:
  explicit BridgeKeeper(const Context& context) : context_(context) {}

  // `witness` holds the log through `held`, or through the log's base if that is later.
  void open(const Member& witness, Index held, const Log& log, Time now);
  void extend(const Log& log, Index released, Time now);  // at every tick, before the log drops anything
  void close(BridgeEnd end);

  void on_stored(const Result<Index>& held, Time now);  // the first says that its files exist
  void forgive(Duration stall) { progressed_ += stall; }

  const std::optional<Bridge>& bridge() const { return bridge_; }  // nothing while it is closed
  bool is_named() const { return bridge_ && context_.record().bridge == bridge_; }
  bool is_sound() const { return bridge_ && failure_.empty(); }
  bool has_failed() const { return bridge_ && !failure_.empty(); }
  bool is_long(Time now) const;  // no witness has ended it in good time
  Index held() const { return held_; }
  bool holds(Index index) const;  // that entry, and all that there were when it opened
  const std::string& failure() const { return failure_; }  // of the last one, also once that has closed

 private:
  void give_up(std::string reason);

  Context context_;
  std::optional<Bridge> bridge_;
  std::string failure_;
  bool exists_ = false;
  Index held_ = 0;
  Index written_ = 0;
  Index last_at_opening_ = 0;
  uint64_t bytes_ = 0;
  Time opened_{};
  Time progressed_{};
};

}  // namespace ccr::protocol
