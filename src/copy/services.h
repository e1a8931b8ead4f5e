// What all of a host's copies share. Every part may be used from any thread, and outlives the copies.
#pragma once

#include "copy/agreed_clock.h"
#include "copy/client_device.h"
#include "copy/descriptor_budget.h"
#include "copy/event_ration.h"
#include "copy/guest_logs.h"
#include "copy/host_stops.h"
#include "copy/memory_budget.h"
#include "copy/repair_turns.h"
#include "copy/scrubber.h"
#include "copy/shared_link.h"
#include "copy/workers.h"
#include "directory/contact.h"
#include "net/datagrams.h"
#include "net/pollers.h"
#include "notary/client.h"
#include "peers/beats.h"
#include "peers/local_network.h"
#include "peers/prober.h"
#include "protocol/liveness/late_arrivals.h"
#include "protocol/replication/log.h"
#include "witness/last_records.h"
#include "witness/notes_file.h"
#include "witness/stopgaps.h"
#include "witness/store.h"

namespace ccr::copy {

inline constexpr uint64_t kLeastFreeDisk = 16 * kMiB;  // for a witness to start, or to start again

// What a copy asks of the host that keeps it.
class Keeper {
 public:
  virtual ~Keeper() = default;

  // A copy is where its host is now, whatever its files say.
  virtual protocol::Member housed_here(const protocol::Member& member) const = 0;
  virtual bool hands_primaries_on() const = 0;  // once a workload has failed over to it
  virtual Path program_path(const std::string& hash) const = 0;
  // As a witness starts from its disk, and with each later record.
  virtual void on_witness_record(protocol::CopyId /*witness*/, witness::Store& /*store*/,
                                 const protocol::Record& /*record*/) {}
  virtual void on_witness_fill(const protocol::Record& /*record*/, const protocol::Log& /*log*/) {
  }  // by a primary

  // Whether this host knows that another site has taken that workload over (A4).
  virtual bool is_claimed(const protocol::Record& /*record*/) { return false; }

  // The rest block.
  virtual Result<> trade_claims(const protocol::Member& /*with*/, protocol::WorkloadId /*workload*/) {
    return {};
  }
  virtual Result<Blob> load_program(const protocol::Spec& spec) = 0;  // then program_path is sound too
  virtual Result<Blob> program_to_send(const protocol::Spec& spec) { return load_program(spec); }
  virtual bool would_delete(protocol::CopyId copy, const protocol::Record& known) = 0;
};

struct Services {
  Keeper& keeper;
  const Path data;
  directory::Directory& directory;
  const net::Security& security;
  MemoryBudget memory;
  SharedLink link;
  std::optional<net::Datagrams> datagrams{};  // from before the first copy
  std::optional<AgreedClock> clock{};         // likewise
  peers::Prober prober{security};
  peers::Beats beats{security};
  notary::Client notaries{directory, security};
  peers::LocalNetwork local_network{};
  directory::Contact etcd_contact{directory, [this](const directory::Contact::Work& work) {
                                    workers.start([this, work] { work(workers.stop_token()); },
                                                  Workers::Thread::kReused);
                                  }};
  ClientDevice client_device{};
  DescriptorBudget descriptors{};
  HostStops stops{};
  RepairTurns repair_turns{};
  protocol::LateArrivals late_arrivals{};
  GuestLogs logs{};
  EventRation events{};
  std::vector<witness::Note> old_notes;  // of legacy records; read once, before the host listens
  witness::LastRecords last_records{data};
  // These three are one, unless a folder was on another file system when the host started.
  const std::shared_ptr<witness::DiskBudget> data_disk = std::make_shared<witness::DiskBudget>(data);
  const std::shared_ptr<witness::DiskBudget> disk = witness::budget_for(data / "witness", {data_disk});
  const std::shared_ptr<witness::DiskBudget> stopgaps_disk =
      witness::budget_for(data / "stopgaps", {data_disk, disk});
  witness::Stopgaps stopgaps{data / "stopgaps", *stopgaps_disk};
  std::atomic<Time> cannot_log_from = Time::max();  // by the last test of those
  Scrubber scrubber{};
  net::Pollers pollers{net::Pollers::Watcher::kOwner};
  Workers workers{};

  bool disk_has(uint64_t bytes, uint64_t files = witness::kLeastFreeInodes) const {
    return disk->free_bytes(files).value_or(bytes) >= bytes;
  }
};

}  // namespace ccr::copy
