// One copy of a workload on this host: a protocol::Node, its links and its storage. Each turn of its loop
// goes to the driver of its present role. It lives on a thread of its own, and other threads reach it only
// through its mailbox.
#pragma once

#include "base/mapping.h"
#include "copy/bookings.h"
#include "copy/primary_driver.h"
#include "copy/stalls.h"
#include "copy/witness_driver.h"
#include "directory/routine.h"
#include "peers/peers.h"
#include "witness/bridge_log.h"

namespace ccr::copy {

class Copy final : private protocol::Environment {
 public:
  Copy(Services& services, protocol::Spec spec, const protocol::Member& member);
  ~Copy() override;

  // One of these comes first.
  // Then guest_started, and then lead.
  Result<> start_guest(std::shared_ptr<image::Image> image, const std::string& files_hash);
  Result<> start_heir(std::shared_ptr<image::Image> image, const protocol::Checkpoint& checkpoint,
                      std::optional<Bequest> bequest);                                      // R14
  void start_seeded(std::shared_ptr<image::Image> image) { use_memory(std::move(image)); }  // then lead
  Result<> start_standby(std::shared_ptr<image::Image> image, image::Lineage lineage = {});
  Result<> start_restore(std::shared_ptr<image::Image> image, const protocol::Member& source);
  Result<> start_witness(std::shared_ptr<witness::Store> store,
                         const std::optional<witness::Recovered>& recovered);
  Result<> start_handback(const witness::OpenedBridge& bridge);
  Result<bool> guest_started() { return leader_->guest_started(); }
  void lead(const protocol::Lookup& created, protocol::Streams streams);

  // Runs until the copy is of no more use, and returns why, or until leave(), and returns nothing.
  std::optional<std::string> run();
  void set_claimed(bool claimed) { claimed_ = claimed; }  // as for a Primary, which it may yet become
  void leave() { leaving_ = true; }
  void discard(std::string reason) { discarded_ = std::move(reason); }
  OldImage close_for_image(std::string reason);  // discards a replica; the image is null for a witness
  Rejoin& rejoin() { return rejoin_; }

  // It is taken from an earlier borrower. This fails during a resync. One that begins later takes the window,
  // and so ends a succession. The hooks have no window if no guest runs.
  Result<LentWindow> lend_window() { return leader_ ? leader_->lend_window() : LentWindow{}; }
  // No renewal begins or ends while the result is held.
  Result<std::shared_ptr<const void>> begin_comparison() {
    return leader_ ? leader_->begin_comparison() : nullptr;
  }
  Result<Bequest> offer_image(const protocol::Spec& next, ImagePatch patch) {
    return leader_->offer_image(next, std::move(patch));
  }

  // Of a copy in memory. An heir goes on with its predecessor's publisher, if it has one, and then sends
  // what the programs that made its image have published.
  std::shared_ptr<Publisher> publisher() const { return leader_->publisher(); }
  void inherit_datagrams(std::shared_ptr<Publisher> publisher, protocol::Datagrams opening) {
    leader_->inherit_datagrams(std::move(publisher), std::move(opening));
  }

  void accept(const nlohmann::json& hello, net::Incoming incoming);
  Result<control::CopyReport> report();
  void when_current(net::Task task);  // at once, or when a primary that rests has heard its replicas (Q4)
  std::weak_ptr<void> rest();         // expires when the copy is awake

  const net::Mailbox& mailbox() const { return loop_.mailbox(); }
  protocol::Node* node() { return node_.get(); }
  protocol::Primary* primary() { return node_ ? node_->primary() : nullptr; }
  GuestDriver* driver() { return leader_ ? leader_->driver() : nullptr; }
  Storage& storage() { return *storage_; }
  uint64_t disk_bytes() const { return storage_->disk_bytes(); }
  // Why it left: its full disk has room again.
  bool must_reopen() const { return witness_ != nullptr && witness_->must_reopen(); }
  bool is_bridge() const { return bridge_reader_ != nullptr; }
  std::shared_ptr<image::Image> image() const { return memory_ != nullptr ? memory_->image() : nullptr; }
  std::shared_ptr<witness::Store> store() const { return disk_ != nullptr ? disk_->store() : nullptr; }

 private:
  void make_node(std::optional<protocol::Record> known = {}, int64_t revision = 0);
  Driver::Parts parts();
  void use_disk(std::shared_ptr<witness::Store> store, bool to_fill);
  void use_memory(std::shared_ptr<image::Image> image);
  Time step(Time now, Time earliest);
  bool is_busy_replica() const { return follower_ && follower_->is_busy(); }
  void look_at_disks(Time now);
  void consider_closing(std::string reason);
  void tend_rest(Time now);
  void on_message(protocol::PeerId from, protocol::Lane lane, const protocol::Message& message, size_t bytes);
  void accept_resync(ResyncTerms terms, net::Incoming incoming);
  template <typename Work, typename Then>
  void in_background(Work work, Then then, Workers::Thread thread = Workers::Thread::kOwn) {
    services_.workers.start_for(mailbox(), std::move(work), std::move(then), thread);
  }

  // copy_room.cpp
  Room room(const Booking& booking);
  bool on_room_message(protocol::PeerId from, protocol::Lane lane, const protocol::Message& message);
  void book_room(Time now);

  // protocol::RecordEnvironment
  void lookup() override;
  void swap(const protocol::Record& record, int64_t expected_revision) override;
  void raise_floor(uint64_t generation, uint64_t progress) override;
  void remember(const protocol::Record& record) override;
  protocol::NotaryHealth notary_health(const protocol::Notary& notary) override;
  std::vector<protocol::Notary> spare_notaries(const protocol::Record& record) override;
  std::vector<protocol::Notary> spread_notaries(const protocol::Record& record) override;
  void send_note(const protocol::Notary& to, const protocol::NoteRequest& note, bool is_awaited) override;
  void ask_etcd(std::function<Result<protocol::Lookup>()> request);

  // The rest of protocol::Environment
  protocol::Ticket store_term(protocol::Term term) override { return storage_->store_term(term); }
  protocol::Ticket store_entry(const protocol::Entry& entry) override { return storage_->store_entry(entry); }
  protocol::Ticket store_truncation(protocol::Index index) override {
    return storage_->store_truncation(index);
  }
  void apply(const protocol::Entry& entry) override { storage_->apply(entry); }
  protocol::Credit credit() override { return follower_->restrict(flow_.credit(member_.role)); }
  protocol::Readiness readiness() override;
  Result<protocol::Kept> spill(Blob bytes) override { return spill_.keep(std::move(bytes)); }
  bool retain(uint64_t bytes) override { return spill_.claim(bytes); }
  Duration unix_time() override { return services_.clock->now(); }
  void write_stopgap(protocol::Term term, protocol::Mark after,
                     std::vector<protocol::Entry> entries) override;
  void read_bridge(protocol::Index after) override;
  void test_witness(const protocol::Member& witness, protocol::Index index) override;
  void ask_after_witness(const protocol::Member& witness) override;
  void run_guest() override { leader_->run_guest(); }
  bool push_event(const Event& event) override { return leader_->push_event(event); }
  std::optional<std::vector<ConnectionId>> open_connections() override { return leader_->open_connections(); }
  bool is_publishing(Time now) override { return leader_->publisher()->backlog(now).has_value(); }
  protocol::LateArrivals& late_arrivals() override { return services_.late_arrivals; }
  void send_pulse(const protocol::Member& to, const protocol::Pulse& pulse) override;
  bool may_repair(size_t replicas) override {
    return services_.repair_turns.ask(member_.id, replicas, Clock::now());
  }
  const protocol::SharedDisks& shared_disks() override { return shared_disks_; }
  void place(const protocol::HostWish& wish) override;
  void seek_company() override;
  void start_resync(const protocol::Member& target, const protocol::Checkpoint& start) override {
    leader_->start_resync(target, start);
  }
  void cancel_resync() override { leader_->cancel_resync(); }
  void fetch(const protocol::Member& witness, protocol::Term term) override;
  void note(const std::string& event) override;

  Services& services_;
  const protocol::Spec spec_;
  const protocol::Member member_;
  net::Loop loop_;
  peers::Peers peers_;
  SharedLink::Flow flow_{services_.link, member_.id};
  Spill spill_;
  std::unique_ptr<Storage> storage_;
  Mapping image_pin_;                // see pin_past_sockets; it must go before storage_
  MemoryStorage* memory_ = nullptr;  // storage_, as one or the other
  DiskStorage* disk_ = nullptr;
  std::shared_ptr<witness::BridgeReader> bridge_reader_;  // if it is a bridge that 0.4.0 stored
  Rejoin rejoin_;
  image::Lineage old_lineage_;  // of the image that it started with
  uint64_t placements_ = 0;     // only the last one is answered
  std::unique_ptr<protocol::Node> node_;
  std::optional<PrimaryDriver> leader_;  // if it is in memory
  std::unique_ptr<ReplicaDriver> follower_;
  WitnessDriver* witness_ = nullptr;  // follower_, if it is one
  bool leaving_ = false;
  bool claimed_ = false;
  protocol::SharedDisks shared_disks_;
  uint64_t listings_seen_ = 0;
  Time next_look_at_disks_{};
  std::string discarded_;
  std::set<protocol::CopyId> asked_after_;  // whose hosts have yet to answer
  DescriptorBudget::Account descriptors_{services_.descriptors};
  bool has_booked_sockets_ = false;          // as a primary
  MemoryBudget::Booking checkpoint_memory_;  // as a witness
  Bookings bookings_;
  ClientLimits limits_;
  Time next_booking_{};
  Time next_news_of_full_{};
  Stalls stalls_;
  pacing::TimerSlack slack_{protocol::kIdleHeartbeatInterval};
  std::vector<net::Task> awaiting_round_;
  std::shared_ptr<void> rest_;
  directory::Routine lookups_{services_.directory.etcd(), protocol::kLookupInterval};
};

}  // namespace ccr::copy
