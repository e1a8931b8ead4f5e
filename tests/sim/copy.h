// The shipped protocol::Node in a simulated host: what host::Copy does with processes, disks and sockets,
// this does in memory. copy.cpp has its loop and its storage, bridges.cpp its bridge, and transfers.cpp its
// dealings with other hosts.
#pragma once

#include "control/extension.h"
#include "copy/shared_link.h"
#include "protocol/node.h"
#include "tests/sim/address.h"
#include "tests/sim/disk.h"
#include "tests/sim/guest_pacing.h"

namespace ccr::sim {

class Cluster;
struct Host;

class Copy final : public Endpoint, private Environment {
 public:
  // Call one of the node's start functions next, within handle(). A witness has a disk.
  Copy(Cluster& cluster, Host& host, const Member& member, std::shared_ptr<Disk> disk, Record known,
       int64_t revision);

  Node& node() { return *node_; }
  Primary* primary() { return alive() ? node_->primary() : nullptr; }
  ToyGuest* guest() { return guest_.get(); }
  std::string throttled() const { return pacing_.reason(now()); }
  Host& host() const { return host_; }
  const Facts& facts() const { return facts_; }
  void upgrade(bool in_place);                                          // within handle()
  void hold_guest(Duration duration) { next_run_ = now() + duration; }  // as a long callback does
  Mark extend(const control::Extension& request);
  void kill();
  void discard(const std::string& reason);
  void offer_to_close(const std::string& reason);  // and its host decides
  void fail_storage(const std::string& reason, Refusal::Damage damage = Refusal::Damage::kNone);

 private:
  Time step(Time now) override;
  void on_message(PeerId from, Lane lane, const Message& message) override;
  void on_link_lost(PeerId peer, Lane lane, Loss loss) override;
  void send(PeerId to, Lane lane, const Message& message) override;
  void on_lookup(const Result<Lookup>& lookup);
  std::function<void(const Result<Lookup>&)> sealing();

  void step_guest(Primary& primary, Time now);
  void advance(const Position& position, ByteView pages);
  void observe(Primary& primary);
  void check_status(const Primary& primary);
  void check_queues();
  Ticket write(Disk::Write write);
  Duration sync_time();
  void sync_soon();
  void reopen_once_there_is_room();
  // Runs `then` on the other copy once `duration` has passed and that can be reached, or else `otherwise`
  // here.
  void reach(CopyId other, Duration duration, const std::function<void(Copy&)>& then,
             const Action& otherwise);
  void answer_knock(const Member& standby, const Pulse& knock);
  void fill(CopyId target);
  void fill_heirs(std::vector<Member> heirs, const Snapshot& snapshot, const Action& then);
  void end_heirs_log(const Action& then);
  void commit_succession(const Member& successor);
  void end_resync(CopyId target, const Result<>& result);

  // protocol::Environment
  void lookup() override;
  void swap(const Record& record, int64_t expected_revision) override;
  void raise_floor(uint64_t generation, uint64_t progress) override;
  void remember(const Record& record) override;
  NotaryHealth notary_health(const Notary& notary) override;
  std::vector<Notary> spare_notaries(const Record& record) override;
  std::vector<Notary> spread_notaries(const Record& record) override;
  void send_note(const Notary& to, const NoteRequest& note, bool is_awaited) override;
  void ask_after_witness(const Member& witness) override;
  Ticket store_term(Term term) override;
  Ticket store_entry(const Entry& entry) override;
  Ticket store_truncation(Index keep_through) override;
  void apply(const Entry& entry) override;
  Credit credit() override;
  bool retain(uint64_t bytes) override;
  Readiness readiness() override;
  Result<Kept> spill(Blob bytes) override { return Kept(std::move(bytes)); }
  void write_stopgap(Term term, Mark after, std::vector<Entry> entries) override;
  void read_bridge(Index after) override;
  void run_guest() override;
  bool push_event(const Event& event) override { return guest_ && guest_->push(event); }
  std::optional<std::vector<ConnectionId>> open_connections() override {
    return guest_ ? std::optional(guest_->open_connections()) : std::nullopt;
  }
  const SharedDisks& shared_disks() override;
  void place(const HostWish& wish) override;
  LateArrivals& late_arrivals() override;
  void send_pulse(const Member& to, const Pulse& pulse) override;
  void seek_company() override;
  void start_resync(const Member& target, const Checkpoint& start) override;
  void cancel_resync() override { resync_target_ = 0; }
  void fetch(const Member& witness, Term term) override;
  void note(const std::string& event) override;

  Cluster& cluster_;
  Observer& observer_;
  Host& host_;
  Facts& facts_;
  std::shared_ptr<Disk> disk_;
  bool syncing_ = false;
  Time offered_{};  // anything on the lane for entries
  Time ready_at_{};
  std::shared_ptr<copy::SharedLink> link_;
  copy::SharedLink::Flow flow_;

  // In memory: the image, where it stands, and the entries after that.
  Image image_;
  Position applied_;
  std::deque<Position> stored_;

  // As a primary.
  std::unique_ptr<ToyGuest> guest_;
  GuestPacing pacing_;
  std::deque<Position> unreleased_;
  std::optional<uint64_t> inherited_progress_;
  bool stopping_ = false;
  Time next_run_{};
  Time next_timer_{};
  CopyId resync_target_ = 0;
  uint64_t placements_ = 0;

  std::unique_ptr<Node> node_;
  std::optional<Address> address_;
};

}  // namespace ccr::sim
