// The turns of a copy in memory while it is the primary: its guest, its address, and the images that it
// sends. It lasts as long as the copy, since a resync, an address's sockets and a loan of memory each outlast
// a term.
#pragma once

#include "copy/address_server.h"
#include "copy/driver.h"
#include "copy/guest_load.h"
#include "copy/image_loan.h"
#include "copy/memory_storage.h"
#include "copy/publisher.h"
#include "copy/rejoin.h"
#include "copy/spill.h"
#include "copy/state_clock.h"
#include "copy/transfers.h"
#include "copy/wait_watch.h"
#include "peers/peers.h"

namespace ccr::copy {

// What an heir gets from the primary whose memory it is to take.
struct Bequest {
  ImageLoan loan;
  image::Lineage lineage;  // back to the old standby's image
  std::optional<protocol::Member> standby;
};

class PrimaryDriver final : private Driver {
 public:
  PrimaryDriver(const Parts& parts, peers::Peers& peers, Spill& spill, MemoryStorage& memory, Rejoin& rejoin);
  ~PrimaryDriver();

  Result<> start_guest(const std::string& files_hash);  // of a new workload
  Result<bool> guest_started() { return driver_->started(); }
  GuestDriver* driver() { return primary() != nullptr ? driver_.get() : nullptr; }

  void on_message(protocol::PeerId from, protocol::Lane lane, const protocol::Message& message, Time now);
  void on_gateway_lost(protocol::GatewayId gateway) { tenure_.waits.on_link_lost(gateway); }
  Time step(Time now, Time earliest);  // as Node::tick
  Time stand_by(Time now);             // after each turn in another role
  bool lacks_address() const { return address_ && !address_->problem().empty(); }
  std::optional<uint64_t> count_sockets() { return address_ ? address_->count_sockets() : std::nullopt; }
  void set_limits(const ClientLimits& limits) {
    if (driver_) driver_->set_most_output(limits.epoch_bytes);
    if (address_) address_->set_limits(limits);
  }
  void reset_clients();  // the workload is deleted

  // As in protocol::Environment.
  void run_guest();
  bool push_event(const Event& event) { return driver_ && driver_->push(event); }
  std::optional<std::vector<ConnectionId>> open_connections();
  void start_resync(const protocol::Member& target, const protocol::Checkpoint& start);
  void cancel_resync();

  // primary_driver_images.cpp; Copy describes these.
  void inherit(std::optional<Bequest> bequest, const protocol::Position& position, Time now);
  Result<LentWindow> lend_window();
  Result<Bequest> offer_image(const protocol::Spec& next, ImagePatch patch);
  OldImage give_up_image();

  // primary_driver_datagrams.cpp; likewise.
  const std::shared_ptr<Publisher>& publisher() const { return publisher_; }
  void inherit_datagrams(std::shared_ptr<Publisher> publisher, protocol::Datagrams opening);

  // primary_driver_renewal.cpp
  std::shared_ptr<const void> begin_comparison() { return comparisons_; }
  void accept_renewal(protocol::CopyId witness, net::Incoming incoming);

  // primary_driver_report.cpp
  control::PrimaryReport report(protocol::Primary& primary, Time now);
  bool has_crashed_lately(Time now) const;

 private:
  void follow_recorded_address();
  protocol::Primary* primary() { return node_ ? node_->primary() : nullptr; }
  Time serve(Time now, Time earliest);
  void read_address(Time now);
  Time step_guest(protocol::Primary& primary, Time now);
  void end_term(protocol::Primary& primary, bool is_intact, Time now);
  void cancel_timer_once(protocol::Primary& primary);
  void begin_resync();
  void pause_resync(protocol::Primary& primary, bool is_intact);
  image::Lineage lineage_for_resync();
  void tend_succession(Time now);
  void take_loan();
  Result<> may_renew(protocol::CopyId witness);
  control::PrimaryReport report_state(protocol::Primary& primary, Time now);  // and nothing else
  void watch_waits(protocol::Primary& primary, Time now);
  void count_sent(Time now);
  Time publish(protocol::Primary& primary);
  void give_up_datagrams_if_replaced();

  peers::Peers& peers_;
  Spill& spill_;
  MemoryStorage& memory_;
  Rejoin& rejoin_;
  std::unique_ptr<GuestDriver> driver_;
  std::optional<std::pair<protocol::Member, protocol::Checkpoint>> next_resync_;
  std::unique_ptr<OutgoingResync> resync_;
  std::shared_ptr<CopyWindow> lent_window_;  // only this thread ever holds it
  const std::shared_ptr<const void> comparisons_ = std::make_shared<bool>();
  std::optional<ImageOffer> offer_;
  std::optional<ImageLoan> loan_;  // until the image is its own
  std::string upgrade_stage_;
  Time upgrade_blamed_until_{};
  std::optional<AddressServer> address_;  // if its workload has one
  uint64_t address_id_ = spec_.address_id;
  std::shared_ptr<Publisher> publisher_ = std::make_shared<Publisher>();
  protocol::Datagrams opening_;  // until it leads
  protocol::Term published_in_ = 0;
  bool has_messages_ = false;  // since the last step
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
};

}  // namespace ccr::copy
