// Random faults. Each one schedules its own end, and heal() brings all ends forward.
#pragma once

#include <list>

#include "tests/sim/cluster.h"

namespace ccr::sim {

class Faults {
 public:
  // A run draws from a few kinds only, which finds more than always drawing from all of them.
  explicit Faults(Cluster& cluster);

  void inject();
  void inject_single();       // one that clients may notice only as a pause of under a second
  void inject_lasting();      // one that ends only with heal()
  void cut_power_in_turns();  // and nothing else, so every disk survives
  void test_the_promise();
  void force_one_witness();  // until heal(), no host has that role
  void spoil_both_witnesses();
  void narrow_link();
  void restore_etcd();
  void heal();

 private:
  using Kind = void (Faults::*)();

  Host& victim();  // mostly one that has a role
  Machine& party();
  Duration duration();
  void begin(const std::string& what, Action undo);
  void end_after(Duration delay, Action& pending);
  void take_down(Machine& machine);
  void cause_swaps();
  void await_half_signed_swap(std::vector<Lookup>& backups);
  void strike(Host& faulty, const Lookup& backup);
  void try_other_hosts();
  void stall_disk_of(Host& host);
  void fill_disk_of(Host& host);
  void cut(const std::vector<Machine*>& from, const std::vector<Machine*>& to, bool both_ways);
  std::vector<Machine*> others(const std::vector<Machine*>& side);
  void command(const std::string& what, const std::function<void(Copy&, Primary&)>& action);

  void crash();
  void pause();
  void isolate();
  void cut_link();
  void refuse_links();
  void partition();
  void reset_links();
  void lag();
  void kill_gateway();
  void crash_with_etcd_leader();
  void bend_clock();
  void stop_etcd();
  void trouble_etcd();
  void lose_etcd();
  void restart();
  void lose_power();
  void lose_witness();
  void lose_notary();
  void drain_notary();
  void lose_disks();
  void wipe_disk();
  void roll_back_disk();
  void roll_back_everything();
  void stall_disk();
  void fill_disk();
  void starve_standby();
  void crash_guest();
  void send_poison();
  void switch_over();
  void replace();
  void upgrade();

  Cluster& cluster_;
  World& world_;
  Random& random_;
  std::vector<Kind> kinds_;
  bool single_ = false;
  bool lasting_ = false;
  std::list<Action> undos_;  // empty ones are done
};

}  // namespace ccr::sim
