#include "tests/sim/cluster.h"

namespace ccr::sim {
namespace {

constexpr uint64_t kIdsOfOneWorkload = 1'000'000;

std::string describe(const Record& record) {
  std::string text = fmt::format("version {}, term {}, primary {} {}", record.version, record.term,
                                 record.primary.host, record.primary.id);
  for (const Member& replica : record.replicas) {
    text += fmt::format(", {} {} {}", name_of(replica.role), replica.host, replica.id);
  }
  for (const Member& laggard : record.lagging)
    text += fmt::format(", lagging {} {} {}", name_of(laggard.role), laggard.host, laggard.id);
  if (record.has_notaries())
    text += fmt::format(", floor {}.{}, notaries", record.floor.term, record.floor.index);
  for (const Notary& notary : record.notaries) text += fmt::format(" {}/{}", notary.host, notary.boot);
  if (const std::optional<Bridge>& bridge = record.bridge) {
    text += fmt::format(", bridge {} {} from {} {}", bridge->log.host, bridge->log.id, bridge->witness.host,
                        bridge->witness.id);
  }
  return record.halted.empty() ? text : text + ", halted: " + record.halted;
}

}  // namespace

Cluster::Cluster(World& in, const Shape& of, const Cluster* beside)
    : world(in), shape(of), observer(in), etcd(in, std::bind_front(&Cluster::on_stored, this)) {
  switchboard.latency = shape.latency;
  switchboard.carries_pulses = shape.carries_pulses;
  if (beside != nullptr) {
    last_id_ = beside->last_id_ + kIdsOfOneWorkload;
    for (const Host& host : beside->hosts)
      hosts.push_back({.machine = host.machine, .late_arrivals = host.late_arrivals, .link = host.link});
    for (const Host& host : beside->notary_hosts) notary_hosts.push_back({.machine = host.machine});
  }
  while (hosts.size() < shape.hosts)
    hosts.push_back({host_machines_.emplace_back(world, fmt::format("h{}", hosts.size()))});
  while (hosts.size() + notary_hosts.size() < shape.notaries)
    notary_hosts.push_back({host_machines_.emplace_back(world, fmt::format("n{}", notary_hosts.size()))});
  for (Host* host : all_hosts()) {
    switchboard.machines[host->machine.name()] = &host->machine;
    notaries.start(*host);
  }
  if (shape.racks > 0) {
    SharedDisks::Racks racks;
    for (const Host* host : all_hosts())
      racks.emplace(host->machine.name(), fmt::format("r{}", racks.size() % shape.racks));
    share_disks({.racks = std::make_shared<SharedDisks::Racks>(racks), .by_rack = shape.survives_rack});
  }
  const Member first{new_id(), Role::kPrimary, hosts.at(shape.first_host).machine.name(), {}};
  Record created{.primary = first};
  created.spec.rack = shared_disks.rack_of(first.host);
  created.spec.survives_rack = shape.survives_rack;
  created.spec.fixed_epoch_ns = shape.fixed_epoch / 1ns;
  if (shape.dials) created.spec.streams = StreamKind::kExtended;
  if (shape.has_address) {
    created.spec.address = "10.0.0.2/24";
    created.spec.port = Subnet::kPort;
    subnet.emplace(*this);
  }
  create(std::move(created));
  observer.facts(first.id).whole = true;
  Copy& copy = add_copy(hosts.at(shape.first_host), first, nullptr, record(), etcd.state().revision);
  copy.handle([&] { copy.node().start_as_first_primary(copy.machine().clock()); });
  while (gateways_.size() < shape.gateways) {
    gateways_.emplace_back(*this, gateway_machines.emplace_back(world, fmt::format("g{}", gateways_.size())));
  }
  tend_stopgaps();
}

void Cluster::create(Record record) {
  record.sealers = record.notaries = notaries.first_list(record);
  etcd.put(record);
  for (const Notary& named : record.notaries) {
    NotaryState& notary = host_named(named.host).notary;
    notary.entry.sign({record, true});
    notary.disk.entry = notary.entry;
    on_signed(record, {Signature::Verdict::kSigned, named.disk, named.boot});
  }
}

void Cluster::on_stored(const Record& record) {
  world.trace("etcd: {}", describe(record));
  if (!record.has_notaries()) on_record(record);
  announce(record);
}

void Cluster::on_signed(const Record& record, const Signature& signature) {
  if (!observer.on_signed(record, signature)) return;
  world.trace("sealed: {}", describe(record));
  on_record(record);
}

void Cluster::on_record(const Record& record) {
  observer.on_record(record, record.has_notaries() && etcd.has_forgotten(record));
  previous_ = record;
}

void Cluster::restore_etcd(const Lookup& backup) {
  world.trace("etcd is restored: {}", describe(backup.record));
  etcd.restore(backup);
  etcd.machine.powered = true;
  announce(backup.record);
}

void Cluster::announce(const Record& record) {
  for (Gateway& gateway : gateways_) {  // their watches, which may stay silent
    if (!gateway.alive() || !gateway.machine().talks_to(etcd.machine) || world.random.one_in(3)) continue;
    gateway.post(world.random.between(1ms, 50ms), [&gateway, record] { gateway.on_record(record); });
  }
}

Copy* Cluster::find(CopyId id) {
  const auto found = switchboard.listeners.find(id);
  return found == switchboard.listeners.end() ? nullptr : static_cast<Copy*>(found->second);
}

Copy* Cluster::holder(Role role) {
  const Member* member = role == Role::kPrimary ? &record().primary : record().replica(role);
  return member == nullptr ? nullptr : find(member->id);
}

Host& Cluster::host_named(const std::string& name) {
  std::deque<Host>& kind = name.starts_with('n') ? notary_hosts : hosts;
  return *std::ranges::find(kind, name, [](const Host& host) { return host.machine.name(); });
}

std::vector<Host*> Cluster::all_hosts() {
  std::vector<Host*> all;
  for (std::deque<Host>* kind : {&hosts, &notary_hosts}) {
    for (Host& host : *kind) all.push_back(&host);
  }
  return all;
}

std::vector<Machine*> Cluster::machines() {
  std::vector<Machine*> all{&etcd.machine};
  for (Host* host : all_hosts()) all.push_back(&host->machine);
  for (Machine& machine : gateway_machines) all.push_back(&machine);
  return all;
}

Gateway* Cluster::gateway_on(const Machine& machine) {
  const auto found = std::ranges::find_if(
      gateways_, [&](const Gateway& gateway) { return gateway.alive() && &gateway.machine() == &machine; });
  return found == gateways_.end() ? nullptr : &*found;
}

const Gateway* Cluster::find_gateway(GatewayId id) const {
  const auto found = std::ranges::find(gateways_, id, &Gateway::id);
  return found != gateways_.end() && found->alive() ? &*found : nullptr;
}

bool Cluster::is_protected() {
  Copy* copy = holder(Role::kPrimary);
  if (copy == nullptr || copy->primary() == nullptr || copy->primary()->term() != record().term) return false;
  const Status status = copy->primary()->status(copy->machine().clock());
  return status.state == Status::State::kProtected || lacks_only_room(status.reason);
}

bool Cluster::all_answered() const {
  if (subnet) return subnet->all_answered();
  return std::ranges::all_of(gateways_, [](const Gateway& gateway) {
    return !gateway.alive() || (gateway.connected() && gateway.all_answered());
  });
}

bool Cluster::remembers_version(uint64_t version) {
  return std::ranges::any_of(
      copies_, [&](Copy& copy) { return copy.alive() && copy.node().record().version >= version; });
}

bool Cluster::could_serve() {
  const auto works = [&](const Machine& machine) { return machine.running && !machine.paused(); };
  const auto is_sound = [&](const Host& host) {
    return works(host.machine) && host.machine.talks_to(etcd.machine);
  };
  const auto has_disk = [](const Host& host) { return host.disk_stalls == 0 && !host.disk_full; };
  const auto reaches_two_disks = [&](const Host& from) {
    return std::ranges::count_if(hosts, [&](const Host& host) {
             return is_sound(host) && has_disk(host) && from.machine.talks_to(host.machine);
           }) >= 2;
  };
  const auto can_help = [&](const Host& first, const Host& second) {
    const auto reaches_both = [&](const Machine& gateway) {
      return works(gateway) && gateway.talks_to(first.machine) && gateway.talks_to(second.machine);
    };
    return &first != &second && is_sound(second) && reaches_two_disks(first) &&
           first.machine.talks_to(second.machine) &&
           (subnet || std::ranges::any_of(gateway_machines, reaches_both));
  };
  const auto is_usable = [&](const Copy* copy) {
    return copy != nullptr && copy->facts().whole && !copy->facts().destroyed && is_sound(copy->host()) &&
           (copy->facts().member.role != Role::kWitness || has_disk(copy->host()));
  };
  // A primary that only lacks a disk is not replaced, even if its standby could reach one.
  const auto may_lead = [&](const Copy* copy) {
    const Copy* primary = holder(Role::kPrimary);
    if (copy == primary || !is_usable(primary)) return true;
    const auto backs_it = [&](const Member& one) {
      const Host& host = host_named(one.host);
      return &host != &primary->host() && host.answers(primary->machine());
    };
    return reaches_two_disks(primary->host()) || std::ranges::none_of(record().replicas, backs_it);
  };
  const auto can_vouch = [&](const Copy& copy) {
    const auto is_heard = [&](const Member& witness) {
      const Host& host = host_named(witness.host);
      return host.answers(copy.machine()) && has_disk(host);
    };
    const std::vector<Member> witnesses = record().witnesses();
    return copy.facts().member.role != Role::kWitness ||
           std::ranges::count(witnesses, copy.facts().member) > 0 || std::ranges::all_of(witnesses, is_heard);
  };
  const auto can_go_on = [&](const Copy* copy) {
    return is_usable(copy) && may_lead(copy) && notaries.could_seal(copy->machine()) && can_vouch(*copy) &&
           std::ranges::any_of(hosts, [&](const Host& other) { return can_help(copy->host(), other); });
  };
  if (const std::optional<Bridge>& bridge = record().bridge) {
    const Copy* log = find(bridge->log.id);
    const Copy* lapsed = find(bridge->witness.id);
    if (is_usable(log) && can_go_on(lapsed) && log->machine().talks_to(lapsed->machine())) return true;
  }
  return can_go_on(holder(Role::kPrimary)) ||
         std::ranges::any_of(record().replicas, [&](const Member& one) { return can_go_on(find(one.id)); });
}

bool Cluster::run_until(const std::function<bool()>& condition, Duration limit, Duration step) {
  for (const Time deadline = world.now() + limit; !condition(); world.run_for(step)) {
    if (world.now() >= deadline) return false;
  }
  return true;
}

Copy& Cluster::add_copy(Host& host, const Member& member, std::shared_ptr<Disk> disk,
                        std::optional<Record> known, int64_t revision) {
  Member booted = member;
  booted.boot = disk ? new_id() : 0;
  return copies_.emplace_back(*this, host, booted, std::move(disk),
                              std::move(known).value_or(Record{.version = 0, .term = 0}), revision);
}

Result<Member> Cluster::place(Copy& asker, const HostWish& wish) {
  std::vector<Host*> candidates;
  for (Host& host : hosts) {
    const Machine& machine = host.machine;
    const bool answers = machine.running && !machine.paused() && asker.machine().talks_to(machine);
    const bool suits = std::ranges::count(wish.avoid, machine.name()) == 0 &&
                       std::ranges::count(wish.avoid_racks, rack_of(host)) == 0 &&
                       (wish.wanted.empty() || wish.wanted == machine.name());
    const bool has_role = wish.here ? &host == &asker.host() : host.takes_witnesses || wish.any_disk;
    if (!answers || !suits || (wish.role == Role::kWitness && !has_role)) continue;
    if (wish.role != Role::kWitness || (!host.disk_full && host.has_room_for_witness))
      candidates.push_back(&host);
  }
  if (wish.role == Role::kPrimary && candidates.size() > 1) std::erase(candidates, &asker.host());
  const auto is_misplaced = [&](const Host* host) {
    return (host->machine.name() == shape.standby_host) != (wish.role == Role::kStandby);
  };
  if (!std::ranges::all_of(candidates, is_misplaced)) std::erase_if(candidates, is_misplaced);
  const auto is_in_other_rack = [&](const Host* host) { return rack_of(*host) != record().spec.rack; };
  if (wish.role != Role::kWitness && !std::ranges::all_of(candidates, is_in_other_rack))
    std::erase_if(candidates, is_in_other_rack);
  if (candidates.empty() && !wish.shunned.empty()) return fail("{} is passed over", wish.shunned.front());
  if (candidates.empty()) return fail("no host has room for a {}", name_of(wish.role));

  Host& host = *world.random.pick(candidates);
  if (wish.role != Role::kPrimary) reclaim_spares(host);
  Member member{new_id(), wish.role, host.machine.name(), {}};
  std::shared_ptr<Disk> disk;
  if (wish.role == Role::kWitness)
    disk = host.disks.emplace_back(
        std::make_shared<Disk>(observer.facts(member.id), Random(world.random).one_in(3)));
  Copy& copy = add_copy(host, member, disk, std::nullopt);
  copy.handle([&] {
    const Time now = host.machine.clock();
    wish.role == Role::kPrimary ? copy.node().start_restoring(asker.node().self(), now)
                                : copy.node().start_empty(now);
  });
  return member;
}

void Cluster::reclaim_spares(Host& host) {
  for (Copy& copy : copies_) {
    if (!copy.alive() || &copy.host() != &host) continue;
    copy.post(0ms, [&copy] { copy.node().refresh(); });
    copy.post(world.random.between(1ms, 200ms), [&copy, asked = host.machine.clock()] {
      if (copy.node().is_spare(asked)) copy.offer_to_close("a resync takes its place");
    });
  }
}

void Cluster::back_up(Host& host) {
  host.backup = {host.notary.disk, host.disks, observer.stopgap_on(host.machine.name())};
  std::erase_if(host.backup->disks,
                [](const auto& disk) { return !disk->facts().whole || disk->facts().destroyed; });
  for (const std::shared_ptr<Disk>& disk : host.backup->disks) disk->back_up();
}

// Copies that were made since are gone, and those that were deleted since are back.
void Cluster::roll_back(Host& host) {
  if (!host.backup) return;
  world.trace("FAULT roll back the disk of {}", host.machine.name());
  observer.check_second_copy();
  observer.on_rolled_back(host.machine.name());
  for (const std::shared_ptr<Disk>& disk : host.disks) disk->facts().destroyed = true;
  host.lose_notes();
  host.notary.disk = host.backup->notary;
  observer.stopgap_on(host.machine.name()) = host.backup->stopgap;
  host.disks = host.backup->disks;
  for (const std::shared_ptr<Disk>& disk : host.disks) disk->facts().destroyed = !disk->roll_back();
}

void Cluster::wipe(Host& host) {
  world.trace("FAULT wipe the disk of {}", host.machine.name());
  observer.check_second_copy();
  observer.on_wiped(host.machine.name());
  for (const std::shared_ptr<Disk>& disk : host.disks) disk->facts().destroyed = true;
  host.lose_notes();
  host.notary.disk = {};
  observer.stopgap_on(host.machine.name()) = {};
}

void Cluster::lose_stopgaps() {
  for (const Host& host : hosts) observer.stopgap_on(host.machine.name()) = {};
  observer.on_logs_lost();
}

void Cluster::kill(Machine& machine) {
  machine.running = false;
  if (switchboard.machines.contains(machine.name())) notaries.crash(host_named(machine.name()));
  for (Copy& copy : copies_) {
    if (&copy.machine() == &machine) copy.kill();
  }
  if (Gateway* gateway = gateway_on(machine)) gateway->kill();
  machine.resume();
}

void Cluster::power_off(Machine& machine) {
  machine.powered = false;
  kill(machine);
  machine.reset_clock();
}

void Cluster::start(Machine& machine) {
  machine.powered = true;
  if (std::exchange(machine.running, true) || &machine == &etcd.machine) return;
  if (!switchboard.machines.contains(machine.name())) return void(gateways_.emplace_back(*this, machine));
  Host* host = &host_named(machine.name());
  notaries.start(*host);
  host->late_arrivals = std::make_shared<LateArrivals>();
  host->link = std::make_shared<copy::SharedLink>(0);
  std::erase_if(host->disks, [](const auto& disk) { return disk->facts().destroyed; });
  for (const std::shared_ptr<Disk>& disk : host->disks) reopen(*host, disk);
}

void Cluster::reopen(Host& host, const std::shared_ptr<Disk>& disk) {
  const Disk::Contents& contents = disk->contents();
  const Position& base = contents.base.checkpoint.position;
  std::vector<Position> entries(contents.log.size());
  std::ranges::transform(contents.log, entries.begin(), &Entry::position);
  Copy& copy = add_copy(host, disk->facts().member, disk, contents.record);
  if (disk->facts().bridge_base) {
    BridgeSummary summary{Log(base).history(), contents.released};
    for (const Position& entry : entries) {
      summary.history.extend(entry);
      summary.ends_an_epoch |= entry.ends_epoch != 0;
    }
    copy.node().start_handing_back(std::move(summary), host.machine.clock());
  } else {
    copy.node().start_from_disk(contents.term, base, entries, host.machine.clock());
  }
  copy.post(0ms, [] {});
}

void Cluster::reset_links(const Machine& machine) {
  for (Copy& copy : copies_) {
    if (&copy.machine() == &machine) copy.reset_links();
  }
  if (Gateway* gateway = gateway_on(machine)) gateway->reset_links();
}

}  // namespace ccr::sim
