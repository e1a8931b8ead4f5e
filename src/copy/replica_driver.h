// The turns of a copy that follows a primary: it reports what its Storage has done, acknowledges, and
// applies. A standby and a witness each add their part.
#pragma once

#include "copy/appeal.h"
#include "copy/driver.h"
#include "copy/storage.h"

namespace ccr::copy {

class ReplicaDriver : protected Driver {
 public:
  ReplicaDriver(const Parts& parts, Storage& storage) : Driver(parts), storage_(storage) {}
  virtual ~ReplicaDriver() = default;

  virtual void on_message(protocol::Lane lane, const protocol::Message& message,
                          Time now);   // before the node
  Time step(Time now, Time earliest);  // as Node::tick
  bool is_busy() const { return entries_.is_thick(); }
  protocol::Credit restrict(protocol::Credit credit);  // of its link, to what its storage can take

 private:
  virtual void prepare(protocol::Replica& /*replica*/, Time /*now*/) {}  // first in each turn
  virtual Time tidy(Time now) { return storage_.work(now); }             // last
  virtual protocol::Refusal::Damage damage_of(const Error& /*failure*/) const {
    return protocol::Refusal::Damage::kNone;
  }

  void report_storage(protocol::Replica& replica, Time now);
  void tend_doubt(const protocol::Replica& replica, Time now);
  void on_appeal_heard(Appeal appeal, protocol::Index failed);

  Storage& storage_;
  pacing::Traffic entries_{pacing::kLongestTickToPoll};
  bool backlogged_ = false;  // the storage, at this step
  Time next_trickle_{};
  Time next_appeal_{};
};

}  // namespace ccr::copy
