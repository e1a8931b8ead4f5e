// The cluster's records in etcd; docs/formats/etcd.md has the keys. Any thread may call. Every call blocks:
// usually for a few milliseconds, and for about two seconds before it fails.
//
// Each change is one transaction, and is safe to apply twice.
//   Create: if the name, the port and the id's tombstone are absent, it writes the record and the port.
//   Swap: if `mod_revision` is as expected, no restore was marked since the read, and the stored record has
//     the same id and a lower rank. One that changes ports or an address also claims those (claims.h).
//   Remove: writes the tombstone, and removes the floors, and the record and port if they have this id.
// Under an alarm etcd answers reads and refuses writes. So once in 2 s a host makes a look-up as a write: a
// put to `probe` whose condition never holds. An election renews every lease, so each day's first event also
// deletes the expired ones. A day whose counts under `event-index` and `events` differ is read from `events`.
//
// A daemon renews its lease every 1.5 s, and checks its entry every 10 s. A host never watches: it looks up
// its copies' records every 3 s, or every second while their peers are silent. It reads `probe` when a report
// depends on a standby of its. A gateway watches its racks' records, and reads `changed` every 200 ms, or
// every 20 ms while clients wait; it fetches all records once a minute, and its draining mark every second.
// In a large fleet, Etcd::stretch lengthens those intervals. Look-ups and swaps are repeated at the next
// member after 50 ms, or later if etcd has been slow, and other requests after 300 ms.
#pragma once

#include <algorithm>
#include <functional>
#include <memory>
#include <optional>
#include <stop_token>

#include "base/error.h"
#include "directory/config.h"
#include "directory/nodes.h"
#include "net/security.h"

namespace ccr::directory {

class Etcd;
class HostLists;

struct WorkloadChanges {
  std::vector<protocol::Record> changed;      // new ones too
  std::vector<protocol::WorkloadId> removed;  // apply these first: a changed record may reuse the port
};

struct UnreadableRecord {
  std::string name;
  std::string problem;    // names the key
  bool is_newer = false;  // not damaged, but in a later version's format
  int64_t revision = 0;

  std::string describe() const { return is_newer ? problem : problem + ": run `ccr recover " + name + "`"; }
};

struct Listing {
  std::vector<protocol::Lookup> readable;  // both by name
  std::vector<UnreadableRecord> unreadable;

  const UnreadableRecord* find_unreadable(const std::string& name) const {
    const auto found = std::ranges::find(unreadable, name, &UnreadableRecord::name);
    return found == unreadable.end() ? nullptr : &*found;
  }
};

class Directory {
 public:
  // Checks the configuration, but does not contact etcd. `secret` signs records and tombstones, and checks
  // them.
  static Result<std::unique_ptr<Directory>> open(const Config& config,
                                                 std::optional<net::Security> secret = {});
  ~Directory();

  // Linearizable. If the name now belongs to another id, this one is kDeleted or kMissing.
  Result<protocol::Lookup> lookup(const std::string& name, protocol::WorkloadId id);
  // The same, but it fails while etcd takes no writes, so that a standby that could not take over does not
  // count as ready.
  Result<protocol::Lookup> lookup_if_writable(const std::string& name, protocol::WorkloadId id);
  // Writes `record` if the stored one has that revision, the same id and a lower rank. Won or lost, it
  // returns what is there afterwards. After an error the swap may still apply.
  Result<protocol::Lookup> swap(const protocol::Record& record, int64_t expected_revision);
  // The same, together with its claims. Fails with EEXIST if another workload has one.
  Result<protocol::Lookup> swap_and_claim(const protocol::Record& record, int64_t expected_revision);
  // As swap, but also over a beaten record of an equal rank, and with its claims, whoever had them.
  Result<protocol::Lookup> put_back(const protocol::Record& sealed, int64_t expected_revision);
  // The same over a record of any rank, which nobody may sign (N8).
  Result<protocol::Lookup> put_over_unproven(const protocol::Record& held, int64_t expected_revision);
  // Writes `record` over a damaged one, unless that has changed, and returns what is there afterwards.
  Result<protocol::Lookup> replace(const UnreadableRecord& damaged, const protocol::Record& record);
  // Fails with EEXIST if the name or port is another workload's, or this id was removed. Repeating it is
  // harmless. After any other error it may still apply, but for EAGAIN: the primary's host is being drained.
  Result<protocol::Lookup> create(const protocol::Record& record);
  Result<protocol::Lookup> put_back_lost(const protocol::Record& record);  // the same, whoever is drained
  // Leaves a tombstone even if there is no record yet, so that a create still under way fails.
  // Returns false, and does nothing, if a revision is given and the record's is another.
  Result<bool> remove(const protocol::Spec& spec, std::optional<int64_t> revision = {});
  // Frees its name and port for another workload, and closes the port. Its copies stay.
  Result<> set_aside(const protocol::Spec& spec);
  // Never lowers it, and does nothing once the workload is removed.
  Result<> raise_floor(protocol::WorkloadId id, uint64_t generation, uint64_t progress);

  // These three leave Lookup::floor at 0.
  Result<std::optional<protocol::Lookup>> find(const std::string& name);
  Result<std::vector<protocol::Lookup>> list();  // by name; fails if any is unreadable
  Result<Listing> list_each();
  Result<bool> is_deleted(protocol::WorkloadId id);
  Result<bool> is_deleted_with_secret(protocol::WorkloadId id);  // any writer to etcd can leave a tombstone
  Result<> check_unclaimed(const protocol::Spec& spec);  // EEXIST if another has its address or a port

  // Calls back on this thread until `stop`: once with every record as soon as etcd answers, even if there
  // are none, and then with what changed. Outlasts any failure of etcd. A workload is removed only if it is
  // deleted or set aside. Whenever `is_urgent` says so, it checks at once that its watch has missed nothing.
  // Given `racks`, it may leave out the workloads of all others.
  void follow_workloads(const std::function<void(const WorkloadChanges&)>& callback,
                        const std::stop_token& stop, const std::function<bool()>& is_urgent = {},
                        const std::vector<std::string>& racks = {});

  // Those whose Registration is alive, by name. etcd sends only what has changed since this process last
  // asked, and with no `max_age` the answer is as fresh as any read. All, unless a rack is given.
  Result<std::vector<HostInfo>> hosts(const std::string& rack = "", Duration max_age = {});
  // All, for whoever asks again and again. In a large fleet it may be some seconds old.
  Result<std::vector<HostInfo>> recent_hosts();
  // In a large fleet, only those of this host's rack and of a few that follow it. Otherwise all.
  Result<std::vector<HostInfo>> hosts_nearby(Duration max_age = {});
  // Those nearby, those of the record's rack, and those that it or its spec names.
  Result<std::vector<HostInfo>> hosts_around(const protocol::Record& record, Duration max_age);
  // Whether a daemon may read all hosts or all records. After a power cut all of a large fleet would, so each
  // waits for a turn, which comes within some seconds of its start.
  bool has_turn_to_read_all() const;
  bool may_be_in_mass_start() const;           // for twice as long as all those turns take
  bool has_racks_nearby();                     // so that is not all
  void set_own_rack(const std::string& rack);  // before any other thread calls
  Result<std::vector<HostInfo>> hosts_named(const std::vector<std::string>& names);  // in that order
  Result<std::vector<HostInfo>> hosts_of(const protocol::Record& record);  // its primary's and replicas'
  Result<std::vector<std::string>> host_names();
  Result<std::vector<GatewayInfo>> gateways();
  // The name's owner comes first. There are others only if it took the name while their leases had lapsed.
  Result<std::vector<GatewayInfo>> gateways_named(const std::string& name);
  Result<> set_draining(const std::string& host, bool draining);  // outlives the host's registration
  Result<bool> is_draining(const std::string& host);

  Result<> add_event(LoggedEvent event);  // kept for a week
  // The newest `limit`, oldest first; of one workload unless that is empty.
  Result<std::vector<LoggedEvent>> events(const std::string& workload, size_t limit);

  Etcd& etcd() { return *etcd_; }

 private:
  explicit Directory(std::unique_ptr<Etcd> etcd);
  Result<protocol::Lookup> insert(const protocol::Record& record, const std::string& unless_draining);

  std::unique_ptr<Etcd> etcd_;
  std::unique_ptr<HostLists> host_lists_;
  std::optional<net::Security> secret_;
  const Time opened_ = Clock::now();
  const uint64_t place_in_line_;
};

}  // namespace ccr::directory
