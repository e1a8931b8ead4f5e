// The turns of a copy in memory while it is not the primary. It keeps that role's driver ready.
#pragma once

#include "copy/primary_driver.h"
#include "copy/replica_driver.h"

namespace ccr::copy {

class StandbyDriver final : public ReplicaDriver {
 public:
  StandbyDriver(const Parts& parts, MemoryStorage& memory, PrimaryDriver& leader)
      : ReplicaDriver(parts, memory), memory_(memory), leader_(leader) {}

 private:
  void prepare(protocol::Replica& replica, Time /*now*/) override {
    if (const std::string why = memory_.take_parking_failure(); !why.empty()) replica.step_aside(why);
  }
  Time tidy(Time now) override {
    const Time due = leader_.stand_by(now);
    return std::min(due, memory_.work(now));
  }
  protocol::Refusal::Damage damage_of(const Error& failure) const override {
    using enum protocol::Refusal::Damage;
    return failure.kind == Error::Kind::kFailedCheck ? kFailedCheck : kNone;
  }

  MemoryStorage& memory_;
  PrimaryDriver& leader_;
};

}  // namespace ccr::copy
