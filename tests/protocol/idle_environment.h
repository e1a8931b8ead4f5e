// An environment and a network that do nothing. A test overrides what it cares about.
#pragma once

#include "protocol/environment.h"
#include "protocol/messages.h"

namespace ccr::protocol {

class IdleEnvironment : public Environment, public Network {
 public:
  void lookup() override {}
  void swap(const Record&, int64_t) override {}
  void raise_floor(uint64_t, uint64_t) override {}
  void remember(const Record&) override {}
  NotaryHealth notary_health(const Notary&) override { return {}; }
  std::vector<Notary> spare_notaries(const Record&) override { return {}; }
  void send_note(const Notary&, const NoteRequest&, bool) override {}
  void ask_after_witness(const Member&) override {}
  Ticket store_term(Term) override { return 0; }
  Ticket store_entry(const Entry&) override { return 0; }
  Ticket store_truncation(Index) override { return 0; }
  void apply(const Entry&) override {}
  Credit credit() override { return {}; }
  Readiness readiness() override { return Readiness::kReady; }
  Result<Kept> spill(Blob bytes) override { return Kept(std::move(bytes)); }
  bool retain(uint64_t) override { return true; }
  void write_stopgap(Term /*term*/, Mark /*after*/, std::vector<Entry> /*entries*/) override {}
  void read_bridge(Index) override {}
  void run_guest() override {}
  bool push_event(const Event&) override { return false; }
  LateArrivals& late_arrivals() override { return late_arrivals_; }
  void send_pulse(const Member&, const Pulse&) override {}
  void place(const HostWish&) override {}
  void seek_company() override {}
  void start_resync(const Member&, const Checkpoint&) override {}
  void cancel_resync() override {}
  void fetch(const Member&, Term) override {}
  void note(const std::string&) override {}
  void connect(const Member&) override {}
  void disconnect(PeerId) override {}
  void send(PeerId, Lane, const Message&) override {}

 private:
  LateArrivals late_arrivals_;
};

}  // namespace ccr::protocol
