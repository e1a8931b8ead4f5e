// What a Node asks of its storage, and of other copies' hosts. The rules of protocol/environment.h apply.
#pragma once

#include "protocol/messages.h"
#include "protocol/replication/shared_disks.h"
#include "protocol/streams/streams.h"

namespace ccr::protocol {

// Writes become durable in order. A copy in memory has nothing to wait for, and always returns 0.
using Ticket = uint64_t;

inline constexpr uint64_t kStopgapBatchBytes = kMiB;  // and then one more entry

struct HostWish {
  Role role = Role::kStandby;  // kPrimary: to restore from this copy
  std::vector<std::string> avoid;
  std::string wanted;                      // if not empty, this host or none
  bool exposed = false;                    // no replica on another host is well
  bool here = false;                       // a witness on the primary's own host, whatever that host's roles
  bool any_disk = false;                   // the same on any other host with room
  std::vector<std::string> shunned{};      // those of `avoid` that have failed lately
  std::vector<std::string> avoid_racks{};  // W7
};

class ReplicationEnvironment {
 public:
  virtual ~ReplicationEnvironment() = default;

  // A replica's copy; on_stored, or on_store_failed.
  virtual Ticket store_term(Term term) = 0;
  virtual Ticket store_entry(const Entry& entry) = 0;
  virtual Ticket store_truncation(Index keep_through) = 0;
  // In order, for entries that will never be dropped. A standby patches its image. A witness gets no body,
  // and a standby's may be spilled.
  virtual void apply(const Entry& entry) = 0;
  virtual Credit credit() = 0;
  virtual Readiness readiness() = 0;           // as far as the guest and the host's link go
  virtual Result<Kept> spill(Blob bytes) = 0;  // fails if the host has no room for them
  // This copy keeps that much in memory for laggards now, in all. False if the host has no room for more.
  virtual bool retain(uint64_t bytes) = 0;
  virtual Duration unix_time() { return {}; }  // only for annotations; 0 leaves them out

  // Adds them to this host's stopgap log (W6), or with none tests its disk. They may be spilled. Each term
  // has one call under way at most; on_stopgap_written.
  virtual void write_stopgap(Term term, Mark after, std::vector<Entry> entries) = 0;

  virtual void read_bridge(Index after) = 0;  // for a Handback: one or more entries; on_bridge_read

  // Other copies.
  virtual const SharedDisks& shared_disks() {  // as last heard; good until this event or tick ends
    static const SharedDisks none;
    return none;
  }
  // Before a place() for which no reply waits, at each tick until it may. So many replicas are well.
  virtual bool may_repair(size_t /*replicas*/) { return true; }
  // on_placed, unless another call follows first.
  virtual void place(const HostWish& wish) = 0;
  // The target gets on_seeded and on_filled, and then this end on_resynced. One at a time. It must
  // outlast a restart of the guest.
  virtual void start_resync(const Member& target, const Checkpoint& start) = 0;
  virtual void cancel_resync() = 0;
  // Asks a witness for its digest at that entry, so that it replays its log. It refuses entries if that
  // fails.
  virtual void test_witness(const Member& /*witness*/, Index /*index*/) {}
  virtual void fetch(const Member& witness, Term term) = 0;  // its copy at restore_point(); on_fetched
};

}  // namespace ccr::protocol
