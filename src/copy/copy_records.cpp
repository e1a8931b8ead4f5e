// How a Copy carries out what its node asks of etcd and of the notaries.
#include <spdlog/spdlog.h>

#include "control/client.h"
#include "copy/copy.h"
#include "notary/roster.h"

namespace ccr::copy {
namespace {

constexpr Duration kAwaitedNoteLimit = 2s;
constexpr Duration kReportLimit = 500ms;  // replies wait meanwhile

// A replica's folder may have moved since its host last ran, which etcd's entry need not show yet.
Result<> learn_disks(Services& services, const protocol::Record& record,
                     const std::vector<protocol::Member>& replicas) {
  notary::Roster& roster = services.notaries.roster();
  CCR_TRY(roster.refresh_for(record));
  for (const protocol::Member& replica : replicas) {
    if (CCR_TRY(roster.ask_housing(replica.address))) continue;
    const control::Client host(services.security, replica.address, services.workers.stop_token());
    roster.believe(CCR_TRY(host.report(record.spec.id, kReportLimit)).host);
  }
  return {};
}

// A new member may be the next primary, before the halt is recorded (A4).
Result<> pass_claim_on(Services& services, const protocol::Record& next, const protocol::Record& known) {
  for (const protocol::Member& member : next.members()) {
    if (member.id != 0 && !known.names(member.id))
      CCR_TRY(services.keeper.trade_claims(member, next.spec.id));
  }
  return {};
}

}  // namespace

void Copy::ask_etcd(std::function<Result<protocol::Lookup>()> request) {
  in_background(
      [&notaries = services_.notaries, self = node_->sealing_id(Clock::now()), request = std::move(request),
       known = node_->record()] { return notaries.seal(request(), known, self); },
      [this](const Result<protocol::Lookup>& lookup) { node_->on_lookup(lookup, Clock::now()); },
      Workers::Thread::kReused);
}

void Copy::lookup() {
  lookups_.begin(Clock::now());
  ask_etcd([&directory = services_.directory, name = spec_.name, id = spec_.id] {
    return directory.lookup_if_writable(name, id);
  });
}

// A replica counts from the swap that names it, or its restart. So its disk must be known by then (W6).
void Copy::swap(const protocol::Record& record, int64_t expected_revision) {
  std::vector<protocol::Member> news = record.replicas;
  std::erase_if(news, [known = node_->record().members()](const protocol::Member& replica) {
    return std::ranges::count(known, replica) > 0;
  });
  const bool has_news = record.primary.id == member_.id &&
                        (!services_.notaries.roster().has_looked_for(record) || !news.empty());
  const bool keeps_claims = record.spec.claims() == node_->record().spec.claims();
  ask_etcd([&services = services_, has_news, news, keeps_claims, record, known = node_->record(),
            expected_revision]() -> Result<protocol::Lookup> {
    if (has_news) CCR_TRY(learn_disks(services, record, news));
    if (record.handed_over.empty() && services.keeper.is_claimed(record))
      CCR_TRY(pass_claim_on(services, record, known));
    return keeps_claims ? services.directory.swap(record, expected_revision)
                        : services.directory.swap_and_claim(record, expected_revision);
  });
}

void Copy::raise_floor(uint64_t generation, uint64_t progress) {
  services_.workers.try_start(
      [&directory = services_.directory, id = spec_.id, generation, progress](const Result<>& thread) {
        const Result<> raised = thread ? directory.raise_floor(id, generation, progress) : thread;
        if (!raised) spdlog::debug("could not raise a floor: {}", raised.error().message);
      },
      Workers::Thread::kReused);
}

void Copy::remember(const protocol::Record& record) {
  storage_->remember(record);
  claimed_ = services_.keeper.is_claimed(record);
  if (const auto files = store(); files && !is_bridge())
    services_.keeper.on_witness_record(member_.id, *files, record);
}

protocol::NotaryHealth Copy::notary_health(const protocol::Notary& notary) {
  return services_.notaries.roster().health(notary);
}

std::vector<protocol::Notary> Copy::spare_notaries(const protocol::Record& record) {
  // That swap costs as much as a takeover. But a drained host's seat would be dropped for want of a spare.
  const auto is_leaving = [this](const protocol::Notary& one) { return notary_health(one).is_leaving; };
  if (services_.repair_turns.has_crowd(Clock::now()) && std::ranges::none_of(record.notaries, is_leaving))
    return {};
  return services_.notaries.roster().spares(record);
}

std::vector<protocol::Notary> Copy::spread_notaries(const protocol::Record& record) {
  if (services_.repair_turns.has_crowd(Clock::now())) return {};
  return services_.notaries.roster().spread(record);
}

void Copy::send_note(const protocol::Notary& to, const protocol::NoteRequest& note, bool is_awaited) {
  const std::string address = services_.notaries.roster().address_of(to);
  if (!is_awaited) return services_.notaries.links().tell(address, note);
  const auto on_reply = [this, inbox = mailbox(),
                         mark = note.mark](const Result<notary::Reply::Body>& reply) {
    const auto* answer = reply ? std::get_if<protocol::Signature>(&*reply) : nullptr;
    if (answer != nullptr)
      inbox.post([this, mark, signature = *answer] { node_->on_noted(mark, signature, Clock::now()); });
  };
  services_.notaries.links().ask(address, note, kAwaitedNoteLimit, on_reply);
}

}  // namespace ccr::copy
