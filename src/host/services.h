// What all parts of a host share. Every part may be used from any thread, and outlives the copies.
#pragma once

#include "copy/services.h"
#include "host/archive_claims.h"
#include "host/archive_lags.h"
#include "host/archived_witnesses.h"
#include "host/chores.h"
#include "host/custody.h"
#include "host/disk_probe.h"
#include "host/fill_preludes.h"
#include "host/host.h"
#include "host/known_hosts.h"
#include "host/log_custody.h"
#include "host/old_images.h"
#include "host/programs.h"
#include "host/steal.h"
#include "notary/upkeep.h"

namespace ccr::host {

using copy::kLeastFreeDisk;

inline std::string folder_name(protocol::CopyId id) { return fmt::format("{:016x}", id); }

struct Services final : copy::Keeper, copy::Services {
  Services(const Options& given, directory::Directory& etcd, const net::Security& keys)
      : copy::Services{*this,
                       given.data,
                       etcd,
                       keys,
                       copy::MemoryBudget(given.memory_bytes, given.overcommit),
                       copy::SharedLink(given.uplink_bytes_per_second)},
        options(given) {}

  const Options& options;
  Chores chores{workers};
  Programs programs{*this};
  Custody custody{*this};
  LogCustody log_custody{*this};
  DiskProbe disk_probe{*this};
  Steal steal;
  std::atomic<bool> is_short_of_cpu = false;  // as in HostInfo
  KnownHosts known_hosts{*this};
  OldImages old_images;
  ArchiveClaims archive_claims{*this};
  ArchiveLags archive_lags;
  FillPreludes fill_preludes;
  ArchivedWitnesses archived_witnesses{*this};
  std::atomic<bool> is_leaving = false;          // a new process is taking over, so this one takes no copies
  std::atomic<bool> is_evicting = false;         // see host/eviction.h
  std::unique_ptr<ccr::notary::Service> notary;  // these two from before the first request
  std::optional<ccr::notary::Upkeep> notary_upkeep;
  std::function<Result<>(const Path&, bool check_at_once)> open_copy;  // makes a copy of a folder; blocks

  net::Address address() const { return options.advertise.value_or(options.listen); }
  Path programs_folder() const { return data / "programs"; }
  Path witness_folder() const { return data / "witness"; }
  Path bridges_folder() const { return data / "bridges"; }
  Path witness_path(protocol::CopyId id) const { return witness_folder() / folder_name(id); }
  Path bridge_path(protocol::CopyId id) const { return bridges_folder() / folder_name(id); }
  witness::Options witness_options() {
    const bool is_given = options.log_limit_bytes != 0;
    return {.log_limit = is_given ? options.log_limit_bytes : kGiB,
            .quick_write = witness::kHandOverTime,
            .merges_only_if_it_pays = !is_given,
            .least_log_to_renew = 32 * kMiB,
            .disk = disk,
            .borrow_memory = [this] {
              return [this, loan = std::make_shared<copy::MemoryBudget::Booking>()](uint64_t bytes) {
                return memory.lend(*loan, bytes);
              };
            }};
  }

  protocol::Member housed_here(const protocol::Member& member) const override {
    return {member.id, member.role, options.name, address().text(), member.boot};
  }
  bool hands_primaries_on() const override {
    return options.move_back && !options.takes(protocol::Role::kPrimary);
  }
  void on_witness_record(protocol::CopyId witness, witness::Store& store,
                         const protocol::Record& record) override {
    archived_witnesses.on_record(witness, store, record);
  }
  void on_witness_fill(const protocol::Record& record, const protocol::Log& log) override {
    if (!record.archives.empty()) fill_preludes.note(record.spec.id, log);
  }
  bool is_claimed(const protocol::Record& record) override {
    return !archive_claims.halt_for(record).empty();
  }
  Result<> trade_claims(const protocol::Member& with, protocol::WorkloadId workload) override {
    return archive_claims.trade_with(with, workload);
  }
  Path program_path(const std::string& hash) const override { return programs.sound_path(hash); }
  Result<Blob> load_program(const protocol::Spec& spec) override { return programs.load(spec); }
  Result<Blob> program_to_send(const protocol::Spec& spec) override { return programs.bytes_of(spec); }
  bool would_delete(protocol::CopyId copy, const protocol::Record& known) override {
    return custody.would_delete(copy, known);
  }
};

}  // namespace ccr::host
