// One workload on a few hosts, with its gateways, its clients and etcd, and the means to break them.
#pragma once

#include "tests/sim/copy.h"
#include "tests/sim/gateway.h"
#include "tests/sim/notaries.h"
#include "tests/sim/subnet.h"

namespace ccr::sim {

// What differs between runs besides their faults. Durations are upper limits.
struct Shape {
  size_t hosts = 5;
  size_t notaries = kNotaries;  // hosts with no other role are added to reach this
  size_t gateways = 2;
  Duration latency = 200us;
  Duration request_gap = 60ms;
  Duration timer_gap = 300ms;
  Duration chunk_time = 1ms;
  Duration sync_time = 2ms;
  Duration transfer_time = 200ms;
  Credit credit;           // the most that a replica grants
  size_t ballast = 0;      // of each chunk. Such a guest is not paced, so that it can fill any queue.
  size_t event_bytes = 0;  // that each event adds to its epoch
  size_t ring_events = 24;
  Duration fixed_epoch{};       // only the record says so
  bool fragile_images = false;  // a guest that stops may spoil its image
  bool hides_culprits = false;  // a crash names no input
  bool carries_pulses = true;
  bool dials = false;                // its guest
  bool gateway_folder = false;       // the first gateway has --data
  bool has_address = false;          // in place of gateways
  uint64_t client_loss_percent = 0;  // of its packets. As many are late, or come twice
  size_t first_host = 0;
  size_t racks = 0;  // hosts are dealt out to them like cards
  bool survives_rack = false;
  std::string standby_host;  // if not empty, it takes the standby while it can, and nothing else
};

struct Host {
  struct Backup {
    NotaryDisk notary;
    std::vector<std::shared_ptr<Disk>> disks;
    StopgapLog stopgap;
  };

  Machine& machine;
  std::vector<std::shared_ptr<Disk>> disks;
  int disk_stalls = 0;
  bool disk_full = false;
  bool log_full = false;             // a witness can store all but entries
  bool has_room_for_witness = true;  // a new one
  bool has_slow_share = false;
  bool is_backlogged = false;           // so its replicas grant no credit
  uint64_t spare_bytes = 48 * kMiB;     // of memory, for what a laggard lacks
  bool takes_witnesses = true;          // of other hosts
  std::optional<Record> last_record{};  // of its primaries and standbys, on its disk
  Released note{};                      // the same
  std::shared_ptr<LateArrivals> late_arrivals = std::make_shared<LateArrivals>();
  std::shared_ptr<copy::SharedLink> link = std::make_shared<copy::SharedLink>(0);
  NotaryState notary{};
  std::optional<Backup> backup{};
  bool is_drained = false;  // as a notary
  bool loses_time = false;  // to its hypervisor, by its own count

  bool can_write() const { return disk_stalls == 0 && !disk_full; }
  bool answers(const Machine& asker) const {
    return machine.running && !machine.paused() && asker.talks_to(machine);
  }
  Notary as_notary() const { return {machine.name(), {}, notary.disk.id, notary.boot}; }
  void lose_notes() {
    last_record.reset();
    note = {};
  }
};

// Where the `ccr` command runs. No fault strikes it.
class Operator final : public Process {
 public:
  using Process::Process;

 private:
  Time step(Time /*now*/) override { return Time::max(); }
};

class Cluster {
 public:
  // With `beside`, one more workload on the same hosts. They share links, clocks, stalls and cuts, but each
  // has its own etcd and gateways, and must be told of a kill or a power cut.
  Cluster(World& in, const Shape& of, const Cluster* beside = nullptr);

  // The last that was sealed. Without notaries, whatever etcd holds.
  const Record& record() const { return previous_.has_notaries() ? previous_ : etcd.state().record; }
  Copy* find(CopyId id);
  Copy* holder(Role role);  // by the record; null if that copy is not running
  Host& host_named(const std::string& name);
  std::vector<Host*> all_hosts();  // the notaries' too
  std::vector<Machine*> machines();
  bool is_protected();  // or it lacks only a third disk or rack, and the cluster has none
  bool all_answered() const;
  bool remembers_version(uint64_t version);  // or a later one: some running copy does
  // A recorded copy, one more host, etcd and a gateway all work and reach each other, and the copy reaches
  // two disks that work. It also reaches a quorum, and if it is a witness that has restarted, the other
  // witness.
  bool could_serve();
  bool run_until(const std::function<bool()>& condition, Duration limit, Duration step = 20ms);

  uint64_t new_id() { return ++last_id_; }
  Result<Member> place(Copy& asker, const HostWish& wish);
  void reopen(Host& host, const std::shared_ptr<Disk>& disk);

  void on_signed(const Record& record, const Signature& signature);

  // What a host that wants to delete something finds out, as host::Custody does.
  Lookup read_record(const Host& asker);
  bool is_serving(const Host& asker);

  void restore_etcd(const Lookup& backup);
  // Stops a protected workload's hosts and gateways, and leaves etcd and all disks as 0.4.0 would have.
  void stop_as_old_release();

  // Of all that a host has on its disk. For the last two it must be down.
  void back_up(Host& host);
  void roll_back(Host& host);
  void wipe(Host& host);
  void lose_stopgaps();  // of every host, which is one more disk's fault

  void share_disks(const SharedDisks& shared) {  // every host knows at once
    shared_disks = shared;
    observer.on_disks_shared(shared);
  }

  std::string rack_of(const Host& host) const {
    return std::string(shared_disks.rack_of(host.machine.name()));
  }

  // Of a host or a gateway.
  void kill(Machine& machine);
  void power_off(Machine& machine);
  void start(Machine& machine);
  void reset_links(const Machine& machine);
  bool has_folder(const Machine& gateway) const {
    return shape.gateway_folder && &gateway == &gateway_machines.front();
  }
  Gateway* gateway_on(const Machine& machine);
  const Gateway* find_gateway(GatewayId id) const;  // null unless it runs under that id

  World& world;
  Shape shape;
  Observer observer;
  Etcd etcd;
  Notaries notaries{*this};
  Switchboard switchboard;
  std::deque<Host> hosts;
  std::deque<Host> notary_hosts;  // they take no copies
  std::deque<Machine> gateway_machines;
  std::optional<Subnet> subnet;         // of an address
  std::optional<Record> served_record;  // in the one gateway's folder
  Machine console{world, "console"};
  Operator command{world, console};
  SharedDisks shared_disks;
  bool trading = true;

  Time last_reply{};
  Duration longest_wait{};            // for a reply
  int resets = 0;                     // of a gateway's clients
  std::map<std::string, int> events;  // how often each was noted
  uint64_t steps = 0;                 // of all copies and gateways
  int guest_crashes = 0;
  int bad_luck = 0;  // crashes that no input caused

 private:
  void create(Record record);
  void on_stored(const Record& record);
  void on_record(const Record& record);
  void announce(const Record& record);
  Copy& add_copy(Host& host, const Member& member, std::shared_ptr<Disk> disk, std::optional<Record> known,
                 int64_t revision = 0);
  void reclaim_spares(Host& host);
  void tend_stopgaps();

  std::deque<Machine> host_machines_;
  uint64_t last_id_ = 0;
  Record previous_;
  std::deque<Copy> copies_;  // the dead too
  std::deque<Gateway> gateways_;
};

}  // namespace ccr::sim
