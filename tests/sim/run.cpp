#include "tests/sim/run.h"

#include "tests/sim/faults.h"
#include "tests/sim/recovery.h"

namespace ccr::sim {
namespace {

constexpr Duration kProtectWithin = 10s;
constexpr Duration kHealWithin = 40s;
constexpr int kRecoveryAttempts = 3;

Shape draw_shape(Random& random, bool stormy, bool& is_stored) {
  const auto either = [&](auto usual, auto unusual) { return random.one_in(4) ? unusual : usual; };
  const size_t hosts = 3 + random.below(3);
  const size_t notaries = either(kNotaries, 3 + random.below(2));
  is_stored = is_stored && random.one_in(10);
  return {.hosts = hosts,
          .notaries = notaries,
          .gateways = 1 + random.below(3),
          .latency = either(200us, 3000us),
          .request_gap = either(200ms, 30ms),
          .timer_gap = either(400ms, 5000ms),
          .chunk_time = either(1ms, 10ms),
          .sync_time = either(2ms, 12ms),
          .transfer_time = either(150ms, 1500ms),
          .credit = {either(pacing::kUnlimitedRate, uint64_t{300'000}), either(256 * kKiB, uint64_t{600})},
          .ballast = stormy && random.one_in(100) ? 512 * kKiB : 0,
          .fragile_images = stormy && random.one_in(4),
          .carries_pulses = either(true, false)};
}

// Its guest may dirty more than its link carries, so replies queue with no fault.
bool is_overloaded(const Shape& shape) {
  return shape.ballast != 0 && shape.credit.bytes_per_second != pacing::kUnlimitedRate;
}

// The primary then knows what is usual for its replicas, so a late one steps aside at once (L1).
void warm_up(Cluster& cluster) {
  const Duration usual_gap = std::exchange(cluster.shape.request_gap, 15ms);
  cluster.world.run_for(1500ms);
  cluster.shape.request_gap = usual_gap;
}

// Faults then strike a workload that rests, and its few requests keep waking it.
void calm_down(Cluster& cluster) {
  cluster.shape.request_gap = 3s;
  cluster.shape.timer_gap = 5s;
  cluster.world.run_for(cluster.world.random.between(6s, 7s));
}

bool settle(Cluster& cluster) {
  cluster.trading = false;
  return cluster.run_until([&] { return cluster.is_protected() && cluster.all_answered(); }, kHealWithin);
}

Ending run_on_narrow_link(Cluster& cluster, Faults& faults) {
  const uint64_t version = cluster.record().version;
  faults.narrow_link();
  cluster.world.run_for(8s);
  faults.heal();
  require(settle(cluster) && cluster.record().version == version && cluster.resets == 0,
          "promise 4: a narrow link cost more than time");
  return Ending::kQuiet;
}

Ending run_quietly(Cluster& cluster) {
  const auto falters = [&] { return !cluster.is_protected(); };
  require(!cluster.run_until(falters, 6s), "protection lapsed with no fault");
  require(settle(cluster) && cluster.record().term == 1 && cluster.resets == 0, "a failover had no fault");
  return Ending::kQuiet;
}

Ending run_single_fault(Cluster& cluster, Faults& faults) {
  require(cluster.run_until([&] { return cluster.all_answered(); }, 10s, 1ms), "it never caught up");
  cluster.longest_wait = {};
  cluster.world.run_for(cluster.world.random.between(0ms, 50ms));
  faults.inject_single();
  cluster.world.run_for(2500ms);
  faults.heal();
  require(settle(cluster), "one fault left the workload unprotected, or input unanswered");
  // A client of an address resends by its own timer, which doubles.
  require(cluster.longest_wait < (cluster.shape.has_address ? 2s : 1s),
          "promise 6: one fault paused a client for {} ms", cluster.longest_wait / 1ms);
  require(cluster.resets == 0, "promise 6: one fault reset clients");
  return Ending::kSingleFault;
}

void outlast_faults(Cluster& cluster, Faults& faults) {
  World& world = cluster.world;
  for (uint64_t left = 1 + world.random.below(4); left > 0; --left) {
    world.run_for(world.random.between(0ms, world.random.one_in(2) ? 1ms : 1000ms));
    faults.inject_lasting();
  }
  const auto serves = [&, since = world.now() + 1s] { return cluster.last_reply > since; };
  world.run_for(kTimeToKnow);  // a swap may yet lean on the last fault's victim
  const bool could_serve = cluster.could_serve();
  // A swap that is under way when its maker goes deaf can leave only deaf copies in the record.
  const auto is_excused = [&] {
    return !could_serve || (cluster.etcd.unheard_swaps > 0 && !cluster.could_serve());
  };
  require(cluster.run_until([&] { return serves() || is_excused(); }, kHealWithin),
          "no service, though a recorded copy and one more host reach etcd, a quorum and a gateway");
  world.run_for(world.random.between(0s, 3s));
}

void weather_storm(Cluster& cluster, Faults& faults) {
  Random& random = cluster.world.random;
  for (uint64_t left = 2 + random.below(10); left > 0; --left) {
    faults.inject();
    if (random.one_in(3)) {  // so that the next one strikes a takeover or a change of the set
      cluster.run_until(
          [&, version = cluster.record().version] { return cluster.record().version != version; }, 2s);
      cluster.world.run_for(random.between(0ms, 60ms));
    } else {
      cluster.world.run_for(random.between(0ms, random.one_in(2) ? 100ms : 1500ms));
    }
  }
}

bool may_refuse_disks(const Observer& observer, const Record& record) {
  return observer.any_rolled_back() && (observer.forced() || !observer.has_sound_witness(record));
}

// With every host back. Anything else must take no more than a plain `ccr recover`.
bool may_need_force(Cluster& cluster) {
  const Record& last = cluster.record();
  const auto is_dead_end = [&](const Record& record) {
    const bool lacks_copy =
        !cluster.observer.is_recoverable(record) || may_refuse_disks(cluster.observer, record);
    return (lacks_copy && !cluster.observer.can_extend_a_witness(record)) ||
           cluster.notaries.lack_quorum(record.notaries, cluster.console);
  };
  // Each may be sealed, for all that anybody can tell.
  const std::vector<Record> undecided = cluster.notaries.undecided();
  const auto are_rivals = [](const Record& one, const Record& other) {
    return rank_of(one) == rank_of(other);
  };
  return (!last.has_notaries() && cluster.observer.any_host_has_forgotten()) || is_dead_end(last) ||
         !cluster.notaries.could_seal(cluster.console) || std::ranges::any_of(undecided, is_dead_end) ||
         std::ranges::adjacent_find(undecided, are_rivals) != undecided.end();
}

// Runs until the workload is back, which it returns, or needs an operator. Its time runs from `since`.
bool comes_back(Cluster& cluster, Time since) {
  const auto is_back = [&] { return cluster.is_protected() && cluster.all_answered(); };
  const auto is_halted = [&] {
    const Copy* standby = cluster.holder(Role::kStandby);
    const bool may_pass =
        cluster.record().distrusted != 0 && standby != nullptr && !standby->facts().destroyed;
    return !cluster.record().halted.empty() && !may_pass;
  };
  const auto is_down = [&] {
    const Lookup& stored = cluster.etcd.state();
    return !cluster.record().has_notaries() || !stored.record.has_notaries() || cluster.etcd.is_lost() ||
           is_halted() || !cluster.observer.recoverable() || !cluster.notaries.could_seal(cluster.console);
  };
  cluster.world.run_for(300ms);
  // Clients have stopped asking, so replies end. Only an overloaded link is given the time to drain.
  const auto is_late = [&] {
    const Time start = is_overloaded(cluster.shape) ? std::max(since, cluster.last_reply) : since;
    return cluster.world.now() - start > kHealWithin;
  };
  for (; !is_down() && !is_back(); cluster.world.run_for(20ms)) {
    require(!is_late(), "a recorded copy survives, but the workload did not come back");
  }
  require(cluster.record().halted.empty() || cluster.bad_luck >= 2 ||
              may_refuse_disks(cluster.observer, cluster.record()),
          "halted for no cause: {}", cluster.record().halted);
  return !is_down();
}

// As the command does. A primary that is restored from disk may first wait for a dead gateway.
void await_service(Cluster& cluster) {
  const auto has_ended = [&, version = cluster.record().version] {
    const bool halted = cluster.record().version != version && !cluster.record().halted.empty();
    return halted || cluster.is_protected();
  };
  cluster.run_until(has_ended, kHealWithin);
}

Ending converge(Cluster& cluster, Faults& faults) {
  faults.heal();
  cluster.trading = false;
  if (comes_back(cluster, cluster.world.now())) return Ending::kHealed;
  const auto is_short = [&](const std::vector<Notary>& list) {
    return cluster.notaries.lack_quorum(list, cluster.console);
  };
  const bool lacks_notaries = is_short(cluster.record().notaries) || is_short(cluster.record().sealers);
  const Ending if_forced = cluster.notaries.could_seal(cluster.console) ? Ending::kForced
                           : lacks_notaries                             ? Ending::kForcedForNotaries
                                                                        : Ending::kForcedForRivals;
  for (int attempt = 0; attempt < kRecoveryAttempts; ++attempt) {
    cluster.world.run_for(4s);  // the observer still checks all that is released
    const Time asked = cluster.world.now();
    const bool may_force = may_need_force(cluster);
    const bool is_safe = recover(cluster, false);
    const bool planned = is_safe || (may_force && recover(cluster, true));
    if (planned) await_service(cluster);
    if (comes_back(cluster, asked)) return cluster.observer.forced() ? if_forced : Ending::kRecovered;
    require(!is_safe || !cluster.record().halted.empty(), "`ccr recover` found a safe way, which failed");
    if (!planned && may_force && !cluster.observer.recoverable()) return Ending::kCopiesDestroyed;
  }
  throw Violation(fmt::format("`ccr recover{}` did not bring the workload back",
                              may_need_force(cluster) ? " --force" : ""));
}

Ending run_many_faults(Cluster& cluster, Faults& faults) {
  Random& random = cluster.world.random;
  if (random.one_in(4)) faults.force_one_witness();
  if (random.one_in(5)) faults.spoil_both_witnesses();
  if (!random.one_in(5)) {
    weather_storm(cluster, faults);
  } else {
    outlast_faults(cluster, faults);
  }
  return converge(cluster, faults);
}

// Faults strike before the operator's command, and at any point of what follows it.
Ending open_what_was_stored(Cluster& cluster, Faults& faults) {
  Random& random = cluster.world.random;
  require(cluster.run_until(
              [&] { return cluster.is_protected() && cluster.etcd.state().record == cluster.record(); },
              kHealWithin),
          "it was never protected");
  cluster.stop_as_old_release();
  const Lookup stored = cluster.etcd.state();
  for (Machine* machine : cluster.machines()) cluster.start(*machine);
  if (random.one_in(3)) faults.inject();
  cluster.world.run_for(1s);
  recover(cluster, false);
  cluster.world.run_for(random.between(0s, random.one_in(2) ? 30ms : 8s));
  if (random.one_in(4)) cluster.restore_etcd(stored);
  weather_storm(cluster, faults);
  return converge(cluster, faults);
}

Ending run_power_cuts(Cluster& cluster, Faults& faults) {
  Random& random = cluster.world.random;
  // Until a first replica is recorded, nothing is released and `ccr create` has not returned.
  require(cluster.run_until([&] { return !cluster.record().replicas.empty(); }, kProtectWithin),
          "it never had a replica");
  // Three that take witnesses are enough for `protected`, wherever the primary and the standby are.
  for (size_t index = 3; index < cluster.hosts.size(); ++index)
    cluster.hosts[index].takes_witnesses = random.one_in(2);
  for (uint64_t left = 1 + random.below(4); left > 0; --left) {
    if (random.one_in(3)) faults.spoil_both_witnesses();
    faults.cut_power_in_turns();
    cluster.run_until([&, version = cluster.record().version] { return cluster.record().version != version; },
                      8s);
    cluster.world.run_for(random.between(0ms, random.one_in(2) ? 30ms : 4000ms));
  }
  faults.heal();
  require(settle(cluster), "R12: every disk survived, but the workload did not come back");
  require(cluster.resets == 0, "promise 6: a power cut reset the clients of a gateway that lived");
  return Ending::kPowerCuts;
}

void restore_etcd_under_running_hosts(Cluster& cluster, Faults& faults) {
  cluster.trading = true;
  if (cluster.world.random.one_in(4)) faults.force_one_witness();
  faults.restore_etcd();
  converge(cluster, faults);
}

}  // namespace

void run_on_shared_disks(uint64_t seed, Trace trace) {
  World world(seed, trace);
  bool is_stored = false;
  Cluster cluster(world, draw_shape(world.random, true, is_stored));
  std::array<SharedDisks::Group, 2> disks;
  const size_t alone = world.random.below(cluster.hosts.size());
  for (size_t index = 0; index < cluster.hosts.size(); ++index) {
    const size_t disk = index == alone ? 1 : world.random.one_in(4) ? 1 : 0;
    disks[index == (alone + 1) % cluster.hosts.size() ? 0 : disk].insert(cluster.hosts[index].machine.name());
  }
  cluster.share_disks({{disks.begin(), disks.end()}, true});
  Faults faults(cluster);
  require(cluster.run_until([&] { return cluster.is_protected(); }, kHealWithin), "it was never protected");
  try {
    weather_storm(cluster, faults);
    converge(cluster, faults);
  } catch (const UnnoticedRollback&) {
    world.trace("a second disk went back, which no promise covers");
  }
}

void run_across_racks(uint64_t seed, Trace trace) {
  World world(seed, trace);
  bool is_stored = false;
  Shape shape = draw_shape(world.random, true, is_stored);
  shape.hosts = 6 + world.random.below(4);
  shape.notaries = kNotaries;
  shape.racks = 3;
  shape.survives_rack = true;
  Cluster cluster(world, shape);
  Faults faults(cluster);
  require(cluster.run_until([&] { return cluster.is_protected(); }, kHealWithin), "it was never protected");
  try {
    weather_storm(cluster, faults);
    if (converge(cluster, faults) != Ending::kHealed || cluster.observer.any_host_has_forgotten()) return;
  } catch (const UnnoticedRollback&) {
    return world.trace("a second disk went back, which no promise covers");
  }
  cluster.trading = true;
  world.run_for(world.random.between(3s, 4s));  // for the notaries to spread again
  const std::string lost = fmt::format("r{}", world.random.below(shape.racks));
  world.trace("FAULT rack {} is lost", lost);
  for (Host* host : cluster.all_hosts()) {
    if (cluster.rack_of(*host) == lost) cluster.power_off(host->machine);
  }
  require(settle(cluster) && cluster.record().generation == 0, "W7: it did not outlive a rack");
}

Outcome run(uint64_t seed, Trace trace, bool has_address) {
  World world(seed, trace);
  Random& random = world.random;
  const uint64_t draw = random.below(150);
  const bool stormy = draw >= 20 && draw < 100;
  bool is_stored = draw < 110 && !has_address;
  Shape shape = draw_shape(random, stormy, is_stored);
  shape.gateway_folder = draw % 3 == 0;
  shape.dials = seed % 8 == 7 && !is_stored;
  if (has_address) {
    shape.has_address = true;
    shape.gateways = 0;
    shape.dials = seed % 2 == 1;
    shape.client_loss_percent = draw >= 20 && random.one_in(2) ? 1 + random.below(10) : 0;
  }
  Cluster cluster(world, shape);
  if (has_address) cluster.subnet->loses_dismissals = seed % 3 == 0;
  for (Machine* machine : cluster.machines()) machine->bend_clock(0s, 97 + random.below(7));
  for (Host& host : cluster.hosts) {
    if (random.one_in(8)) host.spare_bytes = 0;
  }
  Faults faults(cluster);
  Outcome outcome;
  try {
    if (is_stored || draw < 20 || draw >= 110 || !random.one_in(20)) {
      const Duration limit = is_overloaded(cluster.shape) ? kHealWithin : kProtectWithin;
      require(cluster.run_until([&] { return cluster.is_protected(); }, limit), "it was never protected");
    }
    world.run_for(random.between(100ms, 300ms));
    if (seed % 5 == 0 && draw != 1) warm_up(cluster);
    if (seed % 3 == 1 && draw != 1) calm_down(cluster);
    if (is_stored) {
      outcome.ending = open_what_was_stored(cluster, faults);
    } else if (draw >= 110) {
      faults.test_the_promise();
      outcome.ending = converge(cluster, faults);
    } else if (draw >= 100) {
      outcome.ending = run_power_cuts(cluster, faults);
    } else if (stormy) {
      outcome.ending = run_many_faults(cluster, faults);
    } else if (draw == 1) {
      outcome.ending = run_on_narrow_link(cluster, faults);
    } else if (draw == 0) {
      outcome.ending = run_quietly(cluster);
    } else {
      outcome.ending = run_single_fault(cluster, faults);
      outcome.pause = cluster.longest_wait;
      if (random.one_in(2)) restore_etcd_under_running_hosts(cluster, faults);
    }
  } catch (const UnnoticedRollback&) {
    outcome.ending = Ending::kRollbackUnnoticed;
  }
  outcome.simulated = world.now().time_since_epoch();
  outcome.fingerprint = random.next();
  return outcome;
}

}  // namespace ccr::sim
