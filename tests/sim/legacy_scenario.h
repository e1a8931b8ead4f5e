// A workload that an earlier release has stored without notaries.
#pragma once

#include "tests/sim/disk_scenario.h"

namespace ccr::sim {

class LegacyScenario : public DiskScenario {
 protected:
  LegacyScenario() : DiskScenario(Shape()) {}

  void power_everything_off() {
    for (Machine* machine : cluster.machines()) cluster.power_off(*machine);
    world.run_for(100ms);
  }
  void start_without(std::initializer_list<const Host*> late) {
    for (Machine* machine : cluster.machines()) {
      if (std::ranges::none_of(late, [&](const Host* host) { return &host->machine == machine; }))
        cluster.start(*machine);
    }
    world.run_for(1s);
  }
  void open() {
    start_without({});
    EXPECT_TRUE(recover(cluster, false));
  }
  const Record& stored() const { return cluster.etcd.state().record; }
  void expect_no_swap() {
    const uint64_t version = stored().version;
    expect_no_reply_for(30s);
    EXPECT_EQ(stored().version, version);
  }
  void expect_to_wait() {
    EXPECT_FALSE(recover(cluster, false));
    expect_no_swap();
  }
  void expect_refusal() {
    EXPECT_TRUE(
        cluster.run_until([&] { return record().halted.find("rolled back") != std::string::npos; }, 20s));
  }
  void expect_every_reply() {
    expect_service();
    expect_back_unaided();
  }
  // The observer checks nothing after force.
  void expect_every_reply_by_force() {
    EXPECT_FALSE(recover(cluster, false));
    ASSERT_TRUE(recover(cluster, true));
    expect_protected();
    EXPECT_TRUE(cluster.observer.holds_released(cluster.holder(Role::kPrimary)->facts()));
  }
};

}  // namespace ccr::sim
