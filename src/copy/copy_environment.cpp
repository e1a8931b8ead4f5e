// How a Copy carries out its node's commands.
#include <spdlog/spdlog.h>

#include "control/client.h"
#include "control/placement.h"
#include "copy/copy.h"
#include "notary/roster.h"
#include "peers/pulses.h"
#include "protocol/record/current_spec.h"

namespace ccr::copy {
namespace {

constexpr Duration kEventDelay = 500ms;

}  // namespace

protocol::Readiness Copy::readiness() {
  using enum protocol::Readiness;
  const bool lacks_guest = !storage_->ready_to_run();
  if (lacks_guest && member_.role == protocol::Role::kStandby) return kNoGuest;
  if (leader_ && leader_->lacks_address()) return kNoAddress;
  if (descriptors_.is_overdrawn()) return kNoAddress;
  const Time now = Clock::now();
  if (disk_ != nullptr && disk_->stall(now)) return kStalling;
  if (services_.stops.keeps_stopping(now)) return kHasStalled;
  if (witness_ != nullptr && witness_->is_disk_full(now)) return kDiskFull;
  if (storage_->is_far_behind()) return kBehind;
  if (flow_.is_slow()) return kSlowLink;
  if (!lacks_guest && services_.etcd_contact.is_lost(now)) return kNoEtcd;
  if (lacks_guest) return kNoGuest;
  return disk_ == nullptr && now >= services_.cannot_log_from.load() ? kNoLog : kReady;
}

void Copy::write_stopgap(protocol::Term term, protocol::Mark after, std::vector<protocol::Entry> entries) {
  const witness::StopgapBatch head{spec_.id, spec_.name, generation_of(node_->record()), after};
  in_background(
      [&stopgaps = services_.stopgaps, head, entries = std::move(entries)]() -> Result<> {
        witness::StopgapBatch batch = head;
        for (const protocol::Entry& entry : entries) batch.entries.push_back(CCR_TRY(entry.read_back()));
        return stopgaps.append(batch);
      },
      [this, term](const Result<>& outcome) { node_->on_stopgap_written(term, outcome, Clock::now()); },
      Workers::Thread::kReused);
}

void Copy::read_bridge(protocol::Index after) {
  in_background([reader = bridge_reader_, after,
                 last = node_->handback()->summary().history.last] { return reader->read(after, last); },
                [this](const Result<std::vector<protocol::Entry>>& entries) {
                  node_->on_bridge_read(entries, Clock::now());
                });
}

void Copy::send_pulse(const protocol::Member& to, const protocol::Pulse& pulse) {
  if (const Result<net::Address> address = net::Address::parse(to.address)) {
    services_.datagrams->send(*address, peers::encode({member_.id, to.id, pulse, member_.address}));
  }
}

void Copy::place(const protocol::HostWish& wish) {
  if (wish.role == protocol::Role::kPrimary) return witness_->place_restore(wish);
  control::Need need{current_spec(spec_, node_->record()), wish.role, wish.avoid, wish.wanted};
  need.successor = wish.role == protocol::Role::kStandby &&
                   (services_.keeper.hands_primaries_on() || !wish.wanted.empty());
  need.exposed = wish.exposed;
  need.shunned = wish.shunned;
  need.avoid_racks = wish.avoid_racks;
  if (wish.any_disk || wish.here) need.any_disk_with = image()->resident_bytes();
  std::optional<Rejoin::Candidate> candidate;
  if (wish.role == protocol::Role::kStandby)
    candidate = rejoin_.take_candidate(image()->resident_bytes(), Clock::now());
  need.deposed_on = rejoin_.deposed_on();
  in_background(
      [&services = services_, need, self = member_, here = wish.here,
       candidate]() -> Result<protocol::Member> {
        control::Need refined = need;
        if (candidate) await_old_image(services, *candidate, refined);
        const Blob held = CCR_TRY(services.keeper.program_to_send(need.spec));
        const ByteView program = held.view();
        const std::stop_token stop = services.workers.stop_token();
        if (here) {
          return control::place_beside(self, services.security,
                                       control::need_of_disk(need.spec, {}, *need.any_disk_with), program,
                                       stop);
        }
        protocol::Member placed =
            CCR_TRY(control::place(services.directory, services.security, refined, program, stop));
        // Before a fill on a disk that will not count. The swap asks again.
        std::ignore = services.notaries.roster().refresh_for({.primary = placed});
        return placed;
      },
      [this, number = ++placements_](const Result<protocol::Member>& member) {
        if (!member) services_.repair_turns.end(member_.id);
        if (number == placements_) node_->on_placed(member, Clock::now());
      });
}

void Copy::seek_company() {
  in_background(
      [&services = services_, record = node_->record(), self = member_.host] {
        return control::any_host_answers(services.directory, services.security, record, self,
                                         services.workers.stop_token());
      },
      [this](bool found) { node_->on_company(found, Clock::now()); });
}

void Copy::fetch(const protocol::Member& witness, protocol::Term term) {
  note(fmt::format("restoring from witness {} for term {}", witness.host, term));
  in_background(
      [&services = services_, witness, term, image = image(), id = spec_.id,
       is_archived = !node_->record().archives.empty()]() -> Result<protocol::Holding> {
        if (is_archived) CCR_TRY(services.keeper.trade_claims(witness, id));  // A4
        return fetch_restore(services, witness, term, image);
      },
      [this](Result<protocol::Holding> holding) {
        claimed_ = services_.keeper.is_claimed(node_->record());
        node_->on_fetched(std::move(holding), Clock::now());
      });
}

void Copy::note(const std::string& event) {
  spdlog::info("{}: {}", spec_.name, event);
  const std::optional<std::string> text = services_.events.admit(spec_.name, event, Clock::now());
  if (!text) return;
  const auto unix_ms = services_.clock->now() / 1ms;
  const bool waits = services_.repair_turns.has_crowd(Clock::now());
  services_.workers.try_start(
      [&services = services_, waits,
       logged = directory::LoggedEvent{spec_.name, member_.host, *text, unix_ms}](const Result<>& thread) {
        while (waits && thread && services.repair_turns.has_crowd(Clock::now()))
          std::this_thread::sleep_for(kEventDelay);
        const Result<> added = thread ? services.directory.add_event(logged) : thread;
        if (!added) spdlog::debug("could not log an event in etcd: {}", added.error().message);
      },
      waits ? Workers::Thread::kOwn : Workers::Thread::kReused);  // swaps count on the idle threads
}

void Copy::test_witness(const protocol::Member& witness, protocol::Index index) {
  services_.workers.start([&services = services_, witness, index] {
    std::ignore = control::Client(services.security, witness.address, services.workers.stop_token())
                      .digest(witness.id, index);
  });
}

void Copy::ask_after_witness(const protocol::Member& witness) {
  if (!asked_after_.insert(witness.id).second) return;
  in_background(
      [&services = services_, witness] {
        return control::is_lost(witness, services.directory, services.security,
                                services.workers.stop_token());
      },
      [this, id = witness.id](bool is_lost) {
        asked_after_.erase(id);
        if (is_lost) node_->on_witness_lost(id, Clock::now());
      });
}

}  // namespace ccr::copy
