// The turns of a witness, and what only a copy on disk does: it waits for room, asks for fresh images, and
// gets its workload restored.
#pragma once

#include "control/messages.h"
#include "copy/disk_storage.h"
#include "copy/replica_driver.h"
#include "copy/restores.h"

namespace ccr::copy {

class WitnessDriver final : public ReplicaDriver {
 public:
  WitnessDriver(const Parts& parts, DiskStorage& disk) : ReplicaDriver(parts, disk), disk_(disk) {}

  void on_message(protocol::Lane lane, const protocol::Message& message, Time now) override;
  bool is_disk_full(Time now);
  bool must_reopen() const { return must_reopen_; }          // from its files, so its copy must end
  void report(control::CopyReport& report, Time now) const;  // adds to what the node has told

  // witness_driver_restore.cpp
  void place_restore(const protocol::HostWish& wish);
  void accept_restore(const RestoreRequest& request, net::Incoming incoming);

 private:
  void prepare(protocol::Replica& replica, Time now) override;
  Time tidy(Time now) override;
  protocol::Refusal::Damage damage_of(const Error& failure) const override;

  void keep_log_until_read(uint64_t record_version);
  void keep_log_if_heir(const protocol::Entry& entry);
  Time await_room(Time now);
  void ask_for_renewal();
  void on_restore_failed(const Error& error);

  DiskStorage& disk_;
  bool must_reopen_ = false;
  bool is_heir_ = false;
  std::set<uint64_t> unread_versions_;  // of the record; each is a reader of its store
  std::optional<Time> next_room_check_;
  Time next_disk_check_{};
  bool disk_is_full_ = false;
  Time next_rehearsal_{};
  std::string restore_obstacle_;  // since a primary last led it
};

}  // namespace ccr::copy
