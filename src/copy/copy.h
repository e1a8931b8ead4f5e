// One copy of a workload on this host: a protocol::Node, and the sockets, disk and guest that it commands.
// It lives on a thread of its own, and other threads reach it only through its mailbox.
#pragma once

#include "base/mapping.h"
#include "copy/address_server.h"
#include "copy/appeal.h"
#include "copy/disk_storage.h"
#include "copy/guest_load.h"
#include "copy/image_loan.h"
#include "copy/memory_storage.h"
#include "copy/rejoin.h"
#include "copy/spill.h"
#include "copy/stalls.h"
#include "copy/state_clock.h"
#include "copy/transfers.h"
#include "copy/wait_watch.h"
#include "directory/routine.h"
#include "peers/peers.h"
#include "witness/bridge_log.h"

namespace ccr::copy {

// What an heir gets from the primary whose memory it is to take.
struct Bequest {
  ImageLoan loan;
  image::Lineage lineage;  // back to the old standby's image
  std::optional<protocol::Member> standby;
};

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
  Result<bool> guest_started() { return driver_->started(); }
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
  Result<LentWindow> lend_window();
  // No renewal begins or ends while the result is held.
  Result<std::shared_ptr<const void>> begin_comparison() { return comparisons_; }
  Result<Bequest> offer_image(const protocol::Spec& next, ImagePatch patch);

  void accept(const nlohmann::json& hello, net::Incoming incoming);
  Result<control::CopyReport> report();
  void when_current(net::Task task);  // at once, or when a primary that rests has heard its replicas (Q4)
  std::weak_ptr<void> rest();         // expires when the copy is awake

  const net::Mailbox& mailbox() const { return loop_.mailbox(); }
  protocol::Node* node() { return node_.get(); }
  protocol::Primary* primary() { return node_ ? node_->primary() : nullptr; }
  GuestDriver* driver() { return primary() != nullptr ? driver_.get() : nullptr; }
  Storage& storage() { return *storage_; }
  uint64_t disk_bytes() const { return storage_->disk_bytes(); }
  bool must_reopen() const { return must_reopen_; }  // why it left: its full disk has room again
  bool is_bridge() const { return bridge_reader_ != nullptr; }
  std::shared_ptr<image::Image> image() const { return memory_ != nullptr ? memory_->image() : nullptr; }
  std::shared_ptr<witness::Store> store() const { return disk_ != nullptr ? disk_->store() : nullptr; }

 private:
  void make_node(std::optional<protocol::Record> known = {}, int64_t revision = 0);
  void use_memory(std::shared_ptr<image::Image> image);
  uint64_t spare_memory() const;
  net::Polling polling_wish() const;
  Time step(Time now);
  void read_address(Time now);
  Time step_guest(protocol::Primary& primary, Time now);
  void end_term(protocol::Primary& primary, bool is_intact, Time now);
  Time await_room(Time now);
  bool is_disk_full(Time now);
  void look_at_disks(Time now);
  void consider_closing(std::string reason);
  void tend_doubt(const protocol::Replica& replica, Time now);
  void on_appeal_heard(Appeal appeal, protocol::Index failed);
  void tend_images(Time now);
  void tend_rest(Time now);
  void tend_succession(Time now);
  void take_loan();
  image::Lineage lineage_for_resync();
  void begin_resync();
  void pause_resync(protocol::Primary& primary, bool is_intact);
  void cancel_timer_once(protocol::Primary& primary);
  void on_message(protocol::PeerId from, protocol::Lane lane, const protocol::Message& message, size_t bytes);
  void accept_resync(ResyncTerms terms, net::Incoming incoming);
  void ask_for_renewal();
  Result<> may_renew(protocol::CopyId witness);
  void accept_renewal(protocol::CopyId witness, net::Incoming incoming);
  void place_restore(const protocol::HostWish& wish);
  void on_restore_failed(const Error& error);
  void accept_restore(const RestoreRequest& request, net::Incoming incoming);
  void watch_waits(const protocol::Primary& primary, Time now);
  void count_sent(Time now);
  control::PrimaryReport report_primary(protocol::Primary& primary, Time now);
  // Runs `work` on another thread, and gives its result to `then` on this one, if the copy is still there.
  template <typename Work, typename Then>
  void in_background(Work work, Then then, Workers::Thread thread = Workers::Thread::kOwn);

  // protocol::RecordEnvironment
  void lookup() override;
  void swap(const protocol::Record& record, int64_t expected_revision) override;
  void raise_floor(uint64_t generation, uint64_t progress) override;
  void remember(const protocol::Record& record) override;
  protocol::NotaryHealth notary_health(const protocol::Notary& notary) override;
  std::vector<protocol::Notary> spare_notaries(const protocol::Record& record) override;
  void send_note(const protocol::Notary& to, const protocol::NoteRequest& note, bool is_awaited) override;
  void ask_etcd(std::function<Result<protocol::Lookup>()> request);

  // The rest of protocol::Environment
  protocol::Ticket store_term(protocol::Term term) override { return storage_->store_term(term); }
  protocol::Ticket store_entry(const protocol::Entry& entry) override { return storage_->store_entry(entry); }
  protocol::Ticket store_truncation(protocol::Index index) override {
    return storage_->store_truncation(index);
  }
  void apply(const protocol::Entry& entry) override { storage_->apply(entry); }
  protocol::Credit credit() override;
  protocol::Readiness readiness() override;
  Result<protocol::Kept> spill(Blob bytes) override { return spill_.keep(std::move(bytes)); }
  bool retain(uint64_t bytes) override { return spill_.claim(bytes); }
  Duration unix_time() override { return services_.clock->now(); }
  void write_stopgap(protocol::Term term, protocol::Mark after,
                     std::vector<protocol::Entry> entries) override;
  void read_bridge(protocol::Index after) override;
  void test_witness(const protocol::Member& witness, protocol::Index index) override;
  void ask_after_witness(const protocol::Member& witness) override;
  void run_guest() override;
  bool push_event(const Event& event) override { return driver_ && driver_->push(event); }
  std::optional<std::vector<ConnectionId>> open_connections() override;
  protocol::LateArrivals& late_arrivals() override { return services_.late_arrivals; }
  void send_pulse(const protocol::Member& to, const protocol::Pulse& pulse) override;
  bool may_repair(size_t replicas) override {
    return services_.repair_turns.ask(member_.id, replicas, Clock::now());
  }
  const protocol::SharedDisks& shared_disks() override { return shared_disks_; }
  void place(const protocol::HostWish& wish) override;
  void seek_company() override;
  void start_resync(const protocol::Member& target, const protocol::Checkpoint& start) override;
  void cancel_resync() override;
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
  std::unique_ptr<GuestDriver> driver_;
  std::optional<std::pair<protocol::Member, protocol::Checkpoint>> next_resync_;
  std::unique_ptr<OutgoingResync> resync_;
  std::shared_ptr<CopyWindow> lent_window_;  // only this thread ever holds it
  const std::shared_ptr<const void> comparisons_ = std::make_shared<bool>();
  std::optional<ImageOffer> offer_;
  std::optional<ImageLoan> loan_;  // until the image is its own
  std::string upgrade_stage_;
  Time upgrade_blamed_until_{};
  Rejoin rejoin_;
  image::Lineage old_lineage_;  // of the image that it started with
  uint64_t placements_ = 0;     // only the last one is answered
  std::unique_ptr<protocol::Node> node_;
  std::optional<AddressServer> address_;  // if it is in memory, and its workload has one
  pacing::Traffic entries_{pacing::kLongestTickToPoll};
  bool has_messages_ = false;  // since the last step
  bool leaving_ = false;
  bool claimed_ = false;
  bool must_reopen_ = false;
  std::optional<Time> next_room_check_;
  protocol::SharedDisks shared_disks_;
  uint64_t listings_seen_ = 0;
  Time next_look_at_disks_{};
  Time next_disk_check_{};
  bool disk_is_full_ = false;
  std::string discarded_;
  std::set<protocol::CopyId> asked_after_;  // whose hosts have yet to answer
  Time next_appeal_{};
  Time next_rehearsal_{};
  std::string restore_obstacle_;  // since a primary last led this witness
  bool backlogged_ = false;       // the storage, at this step
  Time next_trickle_{};
  std::optional<Time> last_crash_;

  // Since it last became the primary.
  struct Tenure {
    std::optional<control::Failover> failover;
    std::map<protocol::Role, uint64_t> sent_bytes;
    std::map<protocol::CopyId, uint64_t> counted_bytes;  // of each replica's links, and under 0 the resync's
    RecentRate wire_rate;
    Time next_count{};
    WaitWatch waits{Clock::now()};
    StateClock states{Clock::now()};
    GuestLoad load;
    bool timer_cancelled = false;
  } tenure_;
  Stalls stalls_;
  pacing::TimerSlack slack_{protocol::kIdleHeartbeatInterval};
  Time earliest_tick_{};
  std::vector<net::Task> awaiting_round_;
  std::shared_ptr<void> rest_;
  directory::Routine lookups_{services_.directory.etcd(), protocol::kLookupInterval};
};

template <typename Work, typename Then>
void Copy::in_background(Work work, Then then, Workers::Thread thread) {
  services_.workers.start(
      [mailbox = mailbox(), work = std::move(work), then = std::move(then)] {
        mailbox.post([then, result = work()]() mutable { then(std::move(result)); });
      },
      thread);
}

}  // namespace ccr::copy
