#include "host/extension.h"

#include <spdlog/spdlog.h>

#include <condition_variable>

#include "base/json.h"
#include "base/stop.h"
#include "control/extension.h"

namespace ccr::host {
namespace {

using protocol::Entry;
using protocol::Mark;
using protocol::Position;
using protocol::Replica;
using protocol::Stretch;

constexpr Duration kLinkLimit = 30s;  // a slow disk may have to read a whole file first
constexpr Duration kSyncLimit = 10s;

Result<Replica*> idle_replica(Copy& copy) {
  CCR_TRY(copy.storage().stored());
  Replica* replica = copy.node() != nullptr ? copy.node()->idle_witness(Clock::now()) : nullptr;
  if (replica == nullptr) return tl::unexpected(Error{"the copy is in use", EBUSY});
  return replica;
}

template <typename Function>
auto with_replica(const CopyRef& witness, Function function) {
  return witness.call([&](Copy& copy) -> std::invoke_result_t<Function, Replica&> {
    return function(*CCR_TRY(idle_replica(copy)));
  });
}

Result<> fetch_stretch(Services& services, const Stretch& stretch, Position& last,
                       const VisitEntries& visit) {
  const auto name_host = [&](const Error& error) {
    return Error{fmt::format("cannot fetch the log from {}: {}", stretch.address, error.message)};
  };
  const net::Address address = CCR_TRY(net::Address::parse(stretch.address));
  const Json hello{{"purpose", control::kStopgapPurpose}, {"to", 0}};
  net::BlockingLink link =
      CCR_TRY(net::BlockingLink::dial(services.security, address, hello, kSyncLimit).map_error(name_host));
  link.set_timeout(kLinkLimit);
  const std::stop_callback hang_up(services.workers.stop_token(), link.canceller());
  CCR_TRY(link.send_json(stretch).map_error(name_host));
  while (last.mark() != stretch.last) {
    std::vector<Entry> entries;
    for (Reader reader(CCR_TRY(link.receive().map_error(name_host))); reader.remaining() > 0;) {
      const Entry& entry = entries.emplace_back(CCR_TRY(protocol::read_entry(reader)));
      if (!entry.follows(std::exchange(last, entry.position)))
        return fail("entry {} of the log at {} does not fit the copy", last.index, stretch.address);
    }
    if (entries.empty())
      return tl::unexpected(Error{"the log at " + stretch.address + " is damaged", ESTALE});
    CCR_TRY(visit(entries));
  }
  return {};
}

// Stores entries in a witness, which merges them whenever room gets short. So their number does not matter.
class Extender {
 public:
  Extender(Services& services, const CopyRef& witness, const Mark& goal, protocol::Index released)
      : services_(services), witness_(witness), goal_(goal), released_(released) {}

  Result<> operator()(const std::vector<Entry>& entries) {
    CCR_TRY(
        with_replica(witness_, [&](Replica& replica) { return replica.extend(entries, goal_, released_); }));
    const auto is_synced = [](const Replica& replica) -> Result<bool> { return replica.is_synced(); };
    for (const Time limit = Clock::now() + kSyncLimit; !CCR_TRY(with_replica(witness_, is_synced));) {
      if (Clock::now() >= limit) return fail("its disk has stalled");
      CCR_TRY(pause(200us));
    }
    const auto is_behind = [](Copy& copy) {
      return copy.storage().stored().map([&](protocol::Ticket) {
        return copy.storage().backlogged() || copy.store()->wait() == witness::Wait::kForMerge;
      });
    };
    while (CCR_TRY(witness_.call(is_behind))) CCR_TRY(pause(2ms));
    return {};
  }

 private:
  Result<> pause(Duration time) const {
    return sleep_unless_stopped(time, services_.workers.stop_token()) ? Result<>()
                                                                      : fail("its host is stopping");
  }

  Services& services_;
  const CopyRef& witness_;
  Mark goal_;
  protocol::Index released_;
};

// A witness takes one extension at a time, since a second could not check entries that the first has had
// merged. Each ends by itself once a link or the disk stalls.
class Turn {
 public:
  explicit Turn(protocol::CopyId witness) : witness_(witness) {
    std::unique_lock lock(mutex);
    ended.wait(lock, [&] { return taken.insert(witness).second; });
  }
  Turn(const Turn&) = delete;
  ~Turn() {
    const std::scoped_lock lock(mutex);
    taken.erase(witness_);
    ended.notify_all();
  }

 private:
  static inline std::mutex mutex;
  static inline std::condition_variable ended;
  static inline std::set<protocol::CopyId> taken;

  const protocol::CopyId witness_;
};

// Returns the copy's new last entry, or no mark if it stays as it is.
Result<Mark> extend(Services& services, Copies& copies, const control::Extension& request) {
  const Turn turn(request.witness.id);
  const std::optional<CopyRef> witness = copies.find(request.witness.id);
  if (!witness) return fail("there is no such copy");
  const Result<Chain> chain = find_chain(*witness, request.stretches);
  if (!chain && chain.error().code != EBUSY) return tl::unexpected(chain.error());  // or a primary feeds it
  if (!chain || chain->stretches.empty() || chain->stretches.back().last < request.least) return Mark();
  const Mark goal = chain->stretches.back().last;
  if (request.dry_run)
    return fetch_chain(services, *chain, [](const auto&) { return Result<>(); }).map([&] { return goal; });
  CCR_TRY(fetch_chain(services, *chain, Extender(services, *witness, goal, request.released)));
  spdlog::info("{}: witness {:016x} took entries {} to {} from stopgap logs", witness->spec().name,
               request.witness.id, chain->start.index + 1, goal.index);
  return goal;
}

template <typename Request>
Result<Request> receive_request(net::BlockingLink& link) {
  return reading_json("a request",
                      [&]() -> Result<Request> { return CCR_TRY(link.receive_json()).get<Request>(); });
}

}  // namespace

// A rehearsal must find no way that the witness would then refuse.
Result<Chain> find_chain(const CopyRef& witness, const std::vector<Stretch>& all) {
  return witness.call([&](Copy& copy) -> Result<Chain> {
    const Replica& replica = *CCR_TRY(idle_replica(copy));
    const protocol::Index kept = std::max(replica.released(), copy.store()->exact_from());
    return protocol::recovery::find_chain(replica.holding()->log, kept, all);
  });
}

Result<> fetch_chain(Services& services, const Chain& chain, const VisitEntries& visit) {
  Position last = chain.start;
  for (const Stretch& stretch : chain.stretches) CCR_TRY(fetch_stretch(services, stretch, last, visit));
  return {};
}

// An empty frame says that the log is not as it was listed. The next list has all of it that checks out.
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
  if (sent) return;
  spdlog::warn("could not send a stopgap log: {}", sent.error().message);
  if (sent.error().code == ESTALE) std::ignore = link.send({Bytes()});
}

void serve_extension(Services& services, Copies& copies, net::BlockingLink& link) {
  const Result<Mark> last = receive_request<control::Extension>(link).and_then(
      [&](const control::Extension& request) { return extend(services, copies, request); });
  std::ignore =
      link.send_json(last ? Json{{"last", *last}}
                          : Json{{"error", last.error().message}, {"stale", last.error().code == ESTALE}});
}

}  // namespace ccr::host
