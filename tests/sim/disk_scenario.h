// What the scenarios of witnesses, notes and laggards share.
#pragma once

#include <gmock/gmock.h>

#include "tests/sim/scenario.h"

namespace ccr::sim {

using testing::HasSubstr;

class DiskScenario : public Scenario {
 protected:
  explicit DiskScenario(const Shape& shape = {.hosts = 3}) : Scenario(shape) {}

  void SetUp() override {
    Scenario::SetUp();
    cluster.events.clear();
  }

  Primary& leader() { return *cluster.holder(Role::kPrimary)->primary(); }
  Status leaders_status() { return leader().status(cluster.holder(Role::kPrimary)->machine().clock()); }
  bool is_released_in(Term term) {
    Copy* copy = cluster.holder(Role::kPrimary);
    return copy != nullptr && copy->primary() != nullptr && leader().term() == term &&
           leader().released() != 0;
  }
  CopyId witness_on(const Host* host) const {  // in sync, or 0
    const std::vector<Member> witnesses = record().witnesses();
    const auto found = std::ranges::find(witnesses, host->machine.name(), &Member::host);
    return found == witnesses.end() ? 0 : found->id;
  }
  bool lags(const Host* host) const {
    return std::ranges::count(record().lagging, host->machine.name(), &Member::host) > 0;
  }
  int count_events(std::string_view part) const {
    int total = 0;
    for (const auto& [text, count] : cluster.events)
      total += text.find(part) == std::string::npos ? 0 : count;
    return total;
  }

  // As with a large guest, none ends in time to shorten a pause.
  void stall_transfers() { cluster.shape.transfer_time = 10000h; }
  void resume_transfers() { cluster.shape.transfer_time = Shape().transfer_time; }
  // So that the copies' hosts may all fail, and leave a quorum. The shape needs five hosts for them.
  void seat_notaries_apart() {
    for (Host& host : cluster.hosts) host.is_drained = true;
    expect_protected();
    cluster.longest_wait = {};
  }
  void cut_power() {
    for (Host* host : cluster.all_hosts()) cluster.power_off(host->machine);
    world.run_for(1s);
  }
  void start_all() {
    for (Host* host : cluster.all_hosts()) cluster.start(host->machine);
  }
  void restart_gateways() {  // so that none remembers a reply
    for (Machine& gateway : cluster.gateway_machines) cluster.power_off(gateway);
    for (Machine& gateway : cluster.gateway_machines) cluster.start(gateway);
  }
  void mend_disks() {
    for (Host* host : cluster.all_hosts()) {
      host->takes_witnesses = host->has_room_for_witness = true;
      host->disk_full = false;
      host->disk_stalls = 0;
    }
  }

  void expect_no_reply_for(Duration time) {
    world.run_for(20ms);
    const Time last_reply = cluster.last_reply;
    world.run_for(time);
    EXPECT_EQ(cluster.last_reply, last_reply);
  }
  void expect_reply_within(Duration limit) {
    EXPECT_TRUE(cluster.run_until([&, since = world.now()] { return cluster.last_reply > since; }, limit));
  }
  void expect_holding(std::string_view reason) {
    world.run_for(1s);
    expect_no_reply_for(3s);
    EXPECT_EQ(leaders_status().state, Status::State::kHolding);
    EXPECT_THAT(leaders_status().reason, HasSubstr(reason));
  }
  void expect_pause_under(Duration limit) {
    world.run_for(2s);
    expect_service();
    EXPECT_LT(cluster.longest_wait / 1ms, limit / 1ms);
  }
  void expect_to_outlive_a_power_cut() {
    cut_power();
    resume_transfers();
    mend_disks();
    start_all();
    cluster.trading = false;
    expect_back_unaided();
  }
};

}  // namespace ccr::sim
