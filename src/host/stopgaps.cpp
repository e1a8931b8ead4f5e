#include "host/stopgaps.h"

#include <spdlog/spdlog.h>

#include "base/json.h"
#include "base/stop.h"
#include "control/extension.h"

namespace ccr::host {
namespace {

using protocol::Entry;
using protocol::Lookup;
using protocol::Mark;
using protocol::Replica;
using protocol::Stretch;

constexpr Duration kTendInterval = 500ms;
constexpr size_t kMaxBlanks = 32;
constexpr Duration kLinkLimit = 10s;

template <typename Function>
auto with_replica(const CopyRef& witness, Function function) {
  return witness.call([&](Copy& copy) -> std::invoke_result_t<Function, Replica&> {
    Replica* replica = copy.node() != nullptr ? copy.node()->idle_witness(Clock::now()) : nullptr;
    if (replica == nullptr) return fail("the copy is in use, or has failed");
    return function(*replica);
  });
}

// A copy here keeps up with the record, which spares etcd.
Result<Lookup> look_up(Services& services, const std::vector<CopyRef>& here, const protocol::Spec& spec) {
  if (!here.empty()) {
    return here.front().call([](Copy& copy) -> Result<Lookup> {
      if (copy.node() == nullptr) return fail("it is starting");
      return Lookup{.record = copy.node()->record()};
    });
  }
  const Lookup stored = CCR_TRY(services.directory.lookup(spec.name, spec.id));
  if (stored.state == Lookup::State::kDeleted && !CCR_TRY(services.directory.is_deleted_with_secret(spec.id)))
    return fail("this cluster's secret did not sign its deletion");
  return services.notaries.seal(stored);
}

// Each frame is on the witness's disk before the next is taken.
Result<> take_stretch(Services& services, const CopyRef& witness, const Stretch& stretch, const Mark& goal) {
  const std::stop_token stop = services.workers.stop_token();
  const net::Address address = CCR_TRY(net::Address::parse(stretch.address));
  net::BlockingLink link = CCR_TRY(net::BlockingLink::dial(
      services.security, address, {{"purpose", control::kStopgapPurpose}, {"to", 0}}, kLinkLimit));
  const std::stop_callback hang_up(stop, link.canceller());
  CCR_TRY(link.send_json(stretch));
  for (Mark last = stretch.after; last != stretch.last;) {
    std::vector<Entry> entries;
    for (Reader reader(CCR_TRY(link.receive())); reader.remaining() > 0;
         last = entries.back().position.mark())
      entries.push_back(CCR_TRY(protocol::read_entry(reader)));
    CCR_TRY(with_replica(witness, [&](Replica& replica) { return replica.extend(entries, goal); }));
    const auto is_synced = [](const Replica& replica) -> Result<bool> { return replica.is_synced(); };
    for (const Time limit = Clock::now() + kLinkLimit; !CCR_TRY(with_replica(witness, is_synced));) {
      if (Clock::now() >= limit || !sleep_unless_stopped(200us, stop)) return fail("its disk has stalled");
    }
  }
  return {};
}

// Returns the copy's new last entry, or no mark if it stays as it is.
Result<Mark> extend(Services& services, Copies& copies, const control::Extension& request) {
  const std::optional<CopyRef> witness = copies.find(request.witness.id);
  if (!witness) return fail("there is no such copy");
  const std::vector<Stretch> chain =
      furthest_chain(CCR_TRY(with_replica(*witness,
                                          [](const Replica& replica) -> Result<protocol::History> {
                                            return replica.holding()->log.history();
                                          })),
                     request.stretches);
  if (chain.empty() || chain.back().last < request.least) return Mark();
  const Mark goal = chain.back().last;
  if (request.dry_run) return goal;
  for (const Stretch& stretch : chain) CCR_TRY(take_stretch(services, *witness, stretch, goal));
  spdlog::info("{}: witness {:016x} took entries {} to {} from stopgap logs", witness->spec().name,
               request.witness.id, chain.front().after.index + 1, goal.index);
  return goal;
}

template <typename Request>
Result<Request> receive_request(net::BlockingLink& link) {
  return reading_json("a request",
                      [&]() -> Result<Request> { return CCR_TRY(link.receive_json()).get<Request>(); });
}

void tend_stopgaps(Services& services, Copies& copies, Time& next_lookup) {
  const bool may_ask_etcd = Clock::now() >= next_lookup;
  if (may_ask_etcd) next_lookup = Clock::now() + protocol::kLookupInterval;
  for (const auto& [id, name] : services.stopgaps.workloads()) {
    const std::vector<CopyRef> here = copies.list(id);
    if (here.empty() && !may_ask_etcd) continue;
    const Result<Lookup> found = look_up(services, here, {.id = id, .name = name});
    if (!found) continue;
    services.stopgaps.remove(id, [&](const Stretch& stretch) {
      return found->state == Lookup::State::kDeleted ||
             (found->state == Lookup::State::kFound && stretch.is_obsolete(found->record));
    });
  }
  const size_t in_memory = std::ranges::count_if(
      copies.list(), [](const CopyRef& copy) { return copy.member().role != protocol::Role::kWitness; });
  std::ignore = services.stopgaps.keep_blanks(std::min(in_memory, kMaxBlanks));  // a write will say why not
}

}  // namespace

Chores::Chore stopgap_care(Services& services, Copies& copies) {
  return {kTendInterval,
          [&, next_lookup = Time()](const auto&) mutable { tend_stopgaps(services, copies, next_lookup); }};
}

void serve_stopgap(Services& services, net::BlockingLink& link) {
  const Result<> sent = receive_request<Stretch>(link).and_then([&](const Stretch& stretch) {
    Bytes frame;
    return services.stopgaps.read(stretch, [&](const Entry& entry) -> Result<> {
      Writer writer(frame);
      write_header(writer, entry);
      writer.raw(entry.body.view());
      if (frame.size() < protocol::kStopgapBatchBytes && entry.position.mark() != stretch.last) return {};
      return link.send({std::exchange(frame, {})});
    });
  });
  if (!sent) spdlog::warn("could not send a stopgap log: {}", sent.error().message);
}

void serve_extension(Services& services, Copies& copies, net::BlockingLink& link) {
  const Result<Mark> last = receive_request<control::Extension>(link).and_then(
      [&](const control::Extension& request) { return extend(services, copies, request); });
  std::ignore = link.send_json(last ? Json{{"last", *last}} : Json{{"error", last.error().message}});
}

}  // namespace ccr::host
