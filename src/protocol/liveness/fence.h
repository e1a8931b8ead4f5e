// When a new primary may begin to release (R6): once its predecessors' leases have run out, or no gateway
// would take their output any more. At an address the predecessor's packet filter stands in for the gateways:
// once that is dismissed, it passes nothing more (journal/dismissal.md).
//
// A predecessor can release only epochs that the successor has inherited, and output goes only to gateways
// that those epochs name. So a gateway that the successor does not know of has nothing to get from it.
#pragma once

#include <set>

#include "protocol/record/record_keeper.h"

namespace ccr::protocol {

// One copy's time as the primary of one term.
struct Tenure {
  uint64_t generation = 0;
  Term term = 0;
  CopyId primary = 0;

  bool operator==(const Tenure&) const = default;
};

Tenure tenure_of(const Record& record);

class Fence {
 public:
  // It tells the gateways of the term. `lease_end` is that of any lease which this copy has granted.
  Fence(const Context& context, const Streams& inherited, Time lease_end, bool is_from_disk,
        const Tenure& predecessor = {});

  void on_message(PeerId from, const Message& message, Time now);  // of this primary's term

  // Whose filter to dismiss. One takes that only after a release, and so answers for all earlier terms too.
  const std::optional<Tenure>& to_dismiss() const { return to_dismiss_; }
  void on_receipt(const Tenure& dismissed) { has_receipt_ |= dismissed == to_dismiss_; }

  // Good only once every awaited replica has answered, since each says what it has granted.
  bool is_closed(Time now) const {
    return now >= lease_end_ || (knows_gateways_ && unfenced_.empty()) || has_receipt_;
  }
  Time lease_end() const { return lease_end_; }  // likewise. Datagrams pass no gateway, so they wait for it
  Time due(Time now) const { return is_closed(now) ? Time::max() : lease_end_; }

 private:
  Time lease_end_;
  bool knows_gateways_;
  std::set<GatewayId> unfenced_;  // they may still take output from an earlier term
  std::optional<Tenure> to_dismiss_;
  bool has_receipt_ = false;
};

}  // namespace ccr::protocol
