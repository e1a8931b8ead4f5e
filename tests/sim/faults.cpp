#include "tests/sim/faults.h"

#include <ranges>

#include "tests/sim/recovery.h"

namespace ccr::sim {
namespace {

constexpr Duration kEtcdElection = 200ms;
constexpr std::array kRoles{Role::kPrimary, Role::kPrimary, Role::kStandby, Role::kWitness};

std::string names(const std::vector<Machine*>& machines) {
  std::string text;
  for (const Machine* machine : machines) text += " " + machine->name();
  return text;
}

}  // namespace

Faults::Faults(Cluster& cluster) : cluster_(cluster), world_(cluster.world), random_(world_.random) {
  static constexpr std::array kAll{
      &Faults::crash,       &Faults::crash,          &Faults::pause,          &Faults::isolate,
      &Faults::cut_link,    &Faults::partition,      &Faults::reset_links,    &Faults::lag,
      &Faults::bend_clock,  &Faults::stop_etcd,      &Faults::trouble_etcd,   &Faults::lose_power,
      &Faults::wipe_disk,   &Faults::roll_back_disk, &Faults::stall_disk,     &Faults::fill_disk,
      &Faults::crash_guest, &Faults::send_poison,    &Faults::starve_standby, &Faults::switch_over,
      &Faults::replace,     &Faults::narrow_link,    &Faults::lose_etcd,      &Faults::roll_back_everything,
      &Faults::lose_disks,  &Faults::lose_witness,   &Faults::lose_notary,    &Faults::drain_notary,
      &Faults::refuse_links};
  for (uint64_t left = 2 + random_.below(7); left > 0; --left) kinds_.push_back(random_.pick(kAll));
  if (cluster.subnet) kinds_.push_back(random_.one_in(2) ? &Faults::upgrade : &Faults::send_poison);
}

void Faults::inject() {
  for (Host* host : cluster_.all_hosts()) {
    if (random_.one_in(2)) cluster_.back_up(*host);
  }
  (this->*random_.pick(kinds_))();
}

void Faults::inject_single() {
  static constexpr std::array kSingle{
      &Faults::crash,     &Faults::crash,       &Faults::pause,        &Faults::isolate,
      &Faults::cut_link,  &Faults::reset_links, &Faults::stop_etcd,    &Faults::stall_disk,
      &Faults::fill_disk, &Faults::crash_guest, &Faults::switch_over,  &Faults::starve_standby,
      &Faults::replace,   &Faults::wipe_disk,   &Faults::kill_gateway, &Faults::crash_with_etcd_leader};
  single_ = true;
  (this->*random_.pick(kSingle))();
}

void Faults::inject_lasting() {
  static constexpr std::array kLasting{
      &Faults::crash,     &Faults::pause,      &Faults::isolate,   &Faults::cut_link, &Faults::cut_link,
      &Faults::partition, &Faults::stall_disk, &Faults::fill_disk, &Faults::restart,  &Faults::lose_disks};
  lasting_ = true;
  (this->*random_.pick(kLasting))();
}

void Faults::heal() {
  world_.trace("FAULTS END");
  for (Action& undo : undos_) {
    if (undo) std::exchange(undo, nullptr)();
  }
}

Host& Faults::victim() {
  const std::vector<Host*> hosts = cluster_.all_hosts();
  Copy* copy = cluster_.holder(random_.pick(kRoles));
  return copy == nullptr || random_.one_in(5) ? *random_.pick(hosts) : copy->host();
}

Machine& Faults::party() {
  return !single_ && !cluster_.subnet && random_.one_in(5) ? random_.pick(cluster_.gateway_machines)
                                                           : victim().machine;
}

Duration Faults::duration() {
  static constexpr std::array kLimits{80ms, 300ms, 1000ms, 2500ms, 8000ms};
  return random_.between(1ms, random_.pick(kLimits));
}

void Faults::begin(const std::string& what, Action undo) {
  world_.trace("FAULT {}", what);
  Action& pending = undos_.emplace_back([this, what, undo = std::move(undo)] {
    world_.trace("END OF {}", what);
    undo();
  });
  if (!lasting_) end_after(duration(), pending);
}

void Faults::end_after(Duration delay, Action& pending) {
  world_.after(delay, [&pending] {
    if (pending) std::exchange(pending, nullptr)();
  });
}

void Faults::take_down(Machine& machine) {
  const bool loses_power = random_.one_in(2);
  begin((loses_power ? "power off " : "kill ") + machine.name(),
        [this, &machine] { cluster_.start(machine); });
  loses_power ? cluster_.power_off(machine) : cluster_.kill(machine);
}

void Faults::crash() { take_down(party()); }

void Faults::restart() {
  Machine& machine = victim().machine;
  if (!machine.running) return;
  world_.trace("FAULT restart {}", machine.name());
  cluster_.power_off(machine);
  cluster_.start(machine);
}

void Faults::lose_power() {
  for (Machine* machine : cluster_.machines()) {
    if (cluster_.gateway_on(*machine) != nullptr && random_.one_in(2)) continue;
    begin("power off " + machine->name(), [this, machine] { cluster_.start(*machine); });
    cluster_.power_off(*machine);
  }
}

// The fault after this one meets a lone witness.
void Faults::lose_witness() {
  if (Copy* witness = cluster_.holder(Role::kWitness)) take_down(witness->machine());
  world_.run_for(random_.between(0ms, 600ms));
  if (const Kind next = random_.pick(kinds_); next != &Faults::lose_witness) (this->*next)();
}

void Faults::lose_notary() {
  const std::vector<Notary>& notaries = cluster_.record().notaries;
  if (!notaries.empty()) take_down(cluster_.host_named(random_.pick(notaries).host).machine);
}

void Faults::drain_notary() {
  Host& host = victim();
  host.is_drained = true;
  begin("drain the notary of " + host.machine.name(), [&host] { host.is_drained = false; });
}

// The primary's host can keep no witness, and perhaps no other host can take a witness.
void Faults::lose_disks() {
  const Copy* primary = cluster_.holder(Role::kPrimary);
  for (Host& host : cluster_.hosts) {
    if (random_.one_in(3) && (primary == nullptr || &host != &primary->host())) continue;
    random_.one_in(2) ? fill_disk_of(host) : stall_disk_of(host);
  }
  if (Copy* witness = cluster_.holder(Role::kWitness)) take_down(witness->machine());
}

void Faults::force_one_witness() {
  Copy* witness = cluster_.holder(Role::kWitness);
  if (witness == nullptr) return;
  world_.trace("FAULT no host takes a witness");
  for (Host& host : cluster_.hosts) host.takes_witnesses = false;
  undos_.emplace_back([this] {
    for (Host& host : cluster_.hosts) host.takes_witnesses = true;
  });
  cluster_.kill(witness->machine());
  world_.run_for(random_.between(100ms, 300ms));
  cluster_.start(witness->machine());
}

// The primary's disk fails before its witness is lost or after, and the next fault may strike at any step.
void Faults::spoil_both_witnesses() {
  const Copy* primary = cluster_.holder(Role::kPrimary);
  if (primary == nullptr) return;
  const auto spoil_disk = [this, &host = primary->host()] {
    random_.one_in(2) ? fill_disk_of(host) : stall_disk_of(host);
  };
  const bool disk_goes_first = random_.one_in(2);
  if (disk_goes_first) spoil_disk();
  force_one_witness();
  if (!disk_goes_first) spoil_disk();
  world_.run_for(random_.between(0ms, random_.one_in(2) ? 10ms : 400ms));
}

// Every host and perhaps etcd, in any order and at any spacing. They return in the same way, and the next
// round may begin before all have.
void Faults::cut_power_in_turns() {
  std::vector<Machine*> left = cluster_.machines();
  std::erase_if(left, [&](const Machine* machine) {
    return machine == &cluster_.etcd.machine ? random_.one_in(2) : cluster_.gateway_on(*machine) != nullptr;
  });
  Copy* witness = cluster_.holder(Role::kWitness);
  Machine* next = witness != nullptr && random_.one_in(2) ? &witness->machine() : random_.pick(left);
  lasting_ = true;
  const size_t earlier = undos_.size();
  for (; next != nullptr; next = left.empty() ? nullptr : random_.pick(left)) {
    begin("power off " + next->name(), [this, next] { cluster_.start(*next); });
    cluster_.power_off(*next);
    std::erase(left, next);
    world_.run_for(duration() / 4);
  }
  for (Action& undo : undos_ | std::views::drop(earlier)) end_after(duration() / 2, undo);
}

void Faults::pause() {
  Machine& machine = party();
  if (!machine.running) return;
  begin("pause " + machine.name(), [&machine] { machine.resume(); });
  machine.pause();
}

std::vector<Machine*> Faults::others(const std::vector<Machine*>& side) {
  std::vector<Machine*> rest = cluster_.machines();
  std::erase_if(rest, [&](Machine* machine) { return std::ranges::count(side, machine) > 0; });
  return rest;
}

void Faults::cut(const std::vector<Machine*>& from, const std::vector<Machine*>& to, bool both_ways) {
  std::vector<std::pair<Machine*, Machine*>> routes;
  for (Machine* sender : from) {
    for (Machine* receiver : to) {
      routes.emplace_back(sender, receiver);
      if (both_ways) routes.emplace_back(receiver, sender);
    }
  }
  for (const auto& [sender, receiver] : routes) sender->cut_off.insert(receiver);
  begin(fmt::format("cut{} {}{}", names(from), both_ways ? "<>" : ">", names(to)), [routes] {
    for (const auto& [sender, receiver] : routes) sender->cut_off.erase(sender->cut_off.find(receiver));
  });
}

void Faults::isolate() {
  const std::vector<Machine*> alone{&party()};
  random_.one_in(2) ? cut(alone, others(alone), random_.one_in(2))
                    : cut(others(alone), alone, random_.one_in(2));
}

void Faults::cut_link() {
  Machine* one = &party();
  Machine* other = random_.one_in(4) ? &cluster_.etcd.machine : &party();
  if (one != other) cut({one}, {other}, random_.one_in(2));
}

// A primary that lives then looks gone, and is deposed within its lease. Some gateways may not hear of that.
void Faults::refuse_links() {
  Machine* one = &party();
  Machine* other = &party();
  if (one == other) return;
  one->refused.insert(other);
  begin(fmt::format("refuse {} at {}", one->name(), other->name()),
        [one, other] { one->refused.erase(one->refused.find(other)); });
  if (!cluster_.subnet && random_.one_in(2)) cut({&random_.pick(cluster_.gateway_machines)}, {one}, true);
}

void Faults::partition() {
  std::vector<Machine*> side = cluster_.machines();
  std::erase_if(side, [&](Machine*) { return random_.one_in(2); });
  cut(side, others(side), random_.one_in(2));
}

void Faults::reset_links() {
  const Machine& machine = party();
  world_.trace("FAULT reset links of {}", machine.name());
  cluster_.reset_links(machine);
}

void Faults::lag() {
  Machine& machine = party();
  machine.lag = random_.between(1ms, random_.one_in(2) ? 40ms : 400ms);
  begin(fmt::format("lag {} by {} ms", machine.name(), machine.lag / 1ms), [&machine] { machine.lag = {}; });
}

void Faults::narrow_link() {
  Machine& machine = victim().machine;
  machine.entry_time = random_.between(10ms, 300ms);
  begin(fmt::format("narrow the link of {} to an entry in {} ms", machine.name(), machine.entry_time / 1ms),
        [&machine] { machine.entry_time = {}; });
}

void Faults::kill_gateway() {
  cluster_.subnet ? crash() : take_down(random_.pick(cluster_.gateway_machines));
}

void Faults::crash_with_etcd_leader() {
  crash();
  cluster_.etcd.machine.powered = false;
  world_.after(kEtcdElection, [this] { cluster_.etcd.machine.powered = true; });
}

void Faults::bend_clock() {
  Machine& machine = party();
  cluster_.observer.clocks_sane = false;
  const Duration jump = random_.one_in(2) ? duration() : 0s;
  const int64_t percent = 1 + random_.below(random_.one_in(2) ? 100 : 400);
  machine.bend_clock(jump, percent);
  begin(fmt::format("clock of {} jumps {} ms and runs at {}%", machine.name(), jump / 1ms, percent),
        [&machine] { machine.bend_clock(0s, 100); });
}

void Faults::stop_etcd() {
  cluster_.etcd.machine.powered = false;
  begin("stop etcd", [this] { cluster_.etcd.machine.powered = true; });
}

void Faults::trouble_etcd() {
  ++cluster_.etcd.troubles;
  begin("trouble etcd", [this] { --cluster_.etcd.troubles; });
}

void Faults::lose_etcd() {
  cluster_.etcd.lose_everything();
  begin("lose etcd's data", [this] { recover(cluster_, false); });
}

void Faults::restore_etcd() {
  const Lookup folders = cluster_.etcd.state();
  const Lookup snapshot = cluster_.etcd.snapshot();
  for (uint64_t left = 1 + random_.below(3); left > 0; --left) {
    inject_lasting();
    world_.run_for(random_.between(0ms, 3s));
  }
  cluster_.etcd.machine.powered = false;
  const bool is_quick = random_.one_in(3);
  world_.run_for(is_quick ? random_.between(kTimeToKnow, 1s) : kOutOfTouchAfter + random_.between(1s, 3s));
  if (!is_quick && cluster_.remembers_version(folders.record.version + 1))
    return cluster_.restore_etcd(folders);
  // Whoever knows better may be away for any time.
  for (Machine* machine : cluster_.machines()) {
    if (machine != &cluster_.etcd.machine && random_.one_in(3)) take_down(*machine);
  }
  cluster_.restore_etcd(snapshot);
  world_.run_for(random_.between(0s, 12s));
}

void Faults::wipe_disk() {
  Host& host = victim();
  take_down(host.machine);
  cluster_.wipe(host);
}

void Faults::roll_back_disk() {
  Host& host = victim();
  take_down(host.machine);
  cluster_.roll_back(host);
}

// With the gateways gone too, only etcd can tell.
void Faults::roll_back_everything() {
  if (!random_.one_in(4)) return;
  for (Machine& gateway : cluster_.gateway_machines) take_down(gateway);
  for (Host* host : cluster_.all_hosts()) {
    take_down(host->machine);
    cluster_.roll_back(*host);
  }
}

void Faults::stall_disk() { stall_disk_of(victim()); }

void Faults::stall_disk_of(Host& host) {
  ++host.disk_stalls;
  begin("stall the disk of " + host.machine.name(), [&host] { --host.disk_stalls; });
}

void Faults::fill_disk() { fill_disk_of(victim()); }

void Faults::fill_disk_of(Host& host) {
  host.disk_full = true;
  begin("fill the disk of " + host.machine.name(), [&host] { host.disk_full = false; });
}

void Faults::starve_standby() {
  Copy* standby = cluster_.holder(Role::kStandby);
  if (standby == nullptr) return;
  world_.trace("FAULT starve the standby");
  standby->handle([standby] { standby->fail_storage("it is out of memory"); });
}

void Faults::command(const std::string& what, const std::function<void(Copy&, Primary&)>& action) {
  Copy* copy = cluster_.holder(Role::kPrimary);
  if (copy == nullptr) return;
  world_.trace("FAULT {}", what);
  copy->handle([copy, action] {
    if (copy->primary() != nullptr) action(*copy, *copy->primary());
  });
}

void Faults::crash_guest() {
  ++cluster_.bad_luck;
  command("crash the guest", [](Copy& copy, Primary&) { copy.guest()->doom(); });
}

void Faults::send_poison() {
  if (cluster_.subnet) {
    world_.trace("FAULT send poison");
    return cluster_.subnet->send_request(random_.one_in(4) ? Request::Effect::kHang
                                                           : Request::Effect::kCrash);
  }
  Gateway* gateway = cluster_.gateway_on(random_.pick(cluster_.gateway_machines));
  if (gateway == nullptr) return;
  world_.trace("FAULT send poison through {}", gateway->machine().name());
  const Request::Effect effect = random_.one_in(4) ? Request::Effect::kHang : Request::Effect::kCrash;
  gateway->handle([gateway, effect] { gateway->send_request(effect); });
}

void Faults::switch_over() {
  command("switch over",
          [](Copy& copy, Primary& primary) { (void)primary.switch_over(copy.machine().clock()); });
}

// The model makes an heir for each copy, and a real upgrade always fills two witnesses.
void Faults::upgrade() {
  command("upgrade", [in_place = random_.one_in(2)](Copy& copy, Primary&) {
    if (copy.node().record().witnesses().size() == 2) copy.upgrade(in_place);
  });
}

void Faults::replace() {
  const Role role = random_.one_in(2) ? Role::kStandby : Role::kWitness;
  command(fmt::format("replace the {}", name_of(role)),
          [role](Copy&, Primary& primary) { (void)primary.replicas().replace(role, ""); });
}

}  // namespace ccr::sim
