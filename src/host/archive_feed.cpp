#include "host/archive_feed.h"

#include "archive/feed.h"
#include "backup/links.h"
#include "base/json.h"
#include "base/peer_errors.h"
#include "base/priority.h"
#include "channel/open_connections.h"
#include "witness/stored_files.h"

namespace ccr::host {
namespace {

using protocol::Index;
using Source = archive::ClaimLedger::Source;

constexpr Duration kEpochLimit = 1s;
constexpr size_t kLeastUse = 8;  // of a buffer that is kept: one part in so many

class FeedServer {
 public:
  FeedServer(Services& services, Copies& copies) : services_(services), copies_(copies) {}

  Result<> serve_one(net::BlockingLink& link) {
    const Json request = CCR_TRY(link.receive_json());
    std::optional<Bytes> transfer;
    const Result<Json> value = reading_json("the request", [&] { return answer(request, transfer); });
    answered_ = Clock::now();
    if (!value) return link.send_json({{"error", value.error().message}});
    CCR_TRY(link.send_json({{"value", *value}}));
    if (!transfer) return {};
    CCR_TRY(link.send_large(*transfer));
    if (transfer->size() >= transfer->capacity() / kLeastUse) spare_ = std::move(*transfer);
    return {};
  }

 private:
  Result<Json> answer(const Json& request, std::optional<Bytes>& transfer) {
    const std::string ask = request.at("ask");
    if (ask == "claims") {
      const Source source = request.at("is_from_store") == true ? Source::kStore : Source::kHost;
      return Json(CCR_TRY(take_claims(request.at("workload"), request.at("news"), source)));
    }
    const std::optional<CopyRef> copy = copies_.find(request.at("copy"));
    if (!copy) return fail("it is gone");
    if (ask == "state" || ask == "log") return Json(CCR_TRY(read_witness(*copy, request, transfer)));
    if (ask == "last epoch") return Json(CCR_TRY(await_last_epoch(*copy)));
    if (ask == "epoch") return Json(CCR_TRY(close_epoch(*copy, false)));
    if (ask == "released") return Json(CCR_TRY(read_primary(*copy)));
    if (ask == "coverage") return Json(CCR_TRY(read_coverage(*copy)));
    if (ask == "prelude") return Json(read_prelude(*copy, request.at("end"), transfer.emplace()));
    if (ask == "peers") {
      const std::string text = json_text(CCR_TRY(read_peers(*copy)));
      transfer.emplace(text.begin(), text.end());
    } else if (ask == "report") {
      CCR_TRY(take_report(*copy, request.at("url"), request.at("state")));
    } else {
      return fail("{} '{}'", wording::kUnknownRequest, ask);
    }
    return Json(true);
  }

  Result<> take_report(const CopyRef& reference, const std::string& url,
                       const archive::ArchiverState& state) {
    services_.archive_lags.note(reference.spec().id, url, state, answered_, Clock::now());
    CCR_TRY(take_claims(reference.spec().id, {{url, state.claims, state.is_replaced}}, Source::kStore));
    return {};
  }

  Result<std::vector<archive::ClaimNews>> take_claims(protocol::WorkloadId workload,
                                                      const std::vector<archive::ClaimNews>& news,
                                                      Source source) {
    auto known = services_.archive_claims.note(workload, news, source);
    if (std::ranges::any_of(news, &archive::ClaimNews::claims))
      services_.archive_claims.tell(copies_, workload);
    return known;
  }

  protocol::Position read_prelude(const CopyRef& primary, const protocol::Position& end, Bytes& entries) {
    const FillPreludes::Prelude prelude =
        services_.fill_preludes.find(primary.spec().id, end).value_or(FillPreludes::Prelude{end});
    for (const protocol::Entry& entry : prelude.entries) archive::write_entry(entry, entries);
    return prelude.before;
  }

  // One that holds replies may have been succeeded.
  Result<archive::PrimaryState> read_primary(const CopyRef& reference) {
    const UnixMicros now = services_.clock->now() / 1us;
    return reference.call([&](Copy& copy) -> Result<archive::PrimaryState> {
      protocol::Primary* primary = copy.primary();
      if (primary == nullptr) return fail("it does not lead");
      const protocol::Status status = primary->status(Clock::now());
      if (status.state == protocol::Status::State::kHolding)
        return fail("it holds replies: {}", status.reason);
      return archive::PrimaryState{{primary->term(), primary->released()},
                                   generation_of(copy.node()->record()),
                                   now,
                                   primary->has_served()};
    });
  }

  Result<archive::Coverage> read_coverage(const CopyRef& reference) {
    return reference.call([&](Copy& copy) -> Result<archive::Coverage> {
      if (copy.primary() == nullptr) return fail("it does not lead");
      const protocol::Record& record = copy.node()->record();
      return archive::Coverage{generation_of(record), copy.primary()->released(),
                               services_.archive_lags.archived_through(record, Clock::now())};
    });
  }

  Result<archive::WitnessState> read_witness(const CopyRef& reference, const Json& request,
                                             std::optional<Bytes>& transfer) {
    archive::WitnessState state{.conversion = reference.spec().conversion,
                                .now = services_.clock->now() / 1us};
    auto store = CCR_TRY(reference.call([&](Copy& copy) -> Result<std::shared_ptr<witness::Store>> {
      const protocol::Replica* replica = copy.node() != nullptr ? copy.node()->replica() : nullptr;
      if (!copy.store() || replica == nullptr || !replica->is_complete()) return fail("it is not whole");
      state.generation = generation_of(copy.node()->record());
      state.version = copy.node()->record().version;
      state.is_following = replica->is_following(Clock::now());
      return copy.store();
    }));
    if (request.contains("keep")) {
      const bool has_base =
          request.value("based", Json(state.conversion)) == state.conversion;  // 0.6.0 is mute
      services_.archived_witnesses.keep_log(reference.member().id, *store, request.at("url"),
                                            state.generation, request.at("keep"), has_base);
    }
    state.was_recorded = services_.archived_witnesses.was_named(reference.member().id);
    const witness::StoredFiles files = CCR_TRY(store->files());
    state.failed_check = store->doubt().failed();
    const bool holds_replies = store->wait() == witness::Wait::kForReader;
    store.reset();
    state.checkpoint = files.checkpoint();
    state.progress = files.manifest().checkpoint.streams.progress();
    state.has_merged_traffic = state.progress > 0;
    state.released = files.released();
    if (!request.contains("after")) return state;

    const auto after = request.at("after").get<protocol::Position>();
    if (std::exchange(cursors_copy_, reference.member().id) != reference.member().id || cursor_.last != after)
      cursor_ = {after};
    witness::Pace small_requests;
    Bytes& entries = transfer.emplace(std::exchange(spare_, {}));
    entries.clear();
    const Result<> read = files.read_log(
        cursor_, request.value("through", state.released), archive::kBatchBytes, small_requests,
        [&](const protocol::Entry& entry) { archive::write_entry(entry, entries); });
    if (!read && read.error().code != ERANGE) return tl::unexpected(read.error());
    state.can_continue = read.has_value();
    if (read) return state;
    entries.clear();
    state.is_pressed = holds_replies || files.log_bytes() > services_.witness_options().log_limit / 2 ||
                       services_.archived_witnesses.has_merged(reference.member().id, state.checkpoint.index);
    return state;
  }

  // The guest runs meanwhile. A connection that it opens or closes just now has its address in the log.
  Result<archive::Peers> read_peers(const CopyRef& primary) {
    uint64_t table = 0;
    const auto image = CCR_TRY(primary.call([&](Copy& copy) -> Result<std::shared_ptr<image::Image>> {
      if (copy.driver() == nullptr) return fail("its guest is not running");
      table = copy.driver()->counters().peer_table;
      return copy.image();
    }));
    const Blob file = CCR_TRY(services_.programs.bytes_of(primary.spec()));
    const channel::ProgramInfo program = CCR_TRY(channel::inspect_program(file.view()));
    archive::Peers peers;
    for (const ConnectionId connection :
         CCR_TRY(channel::read_open_connections(image->fd(), program, primary.spec().heap_bytes))) {
      const std::string address = channel::read_peer(image->fd(), table, guests_id(connection));
      if (!address.empty() && address == channel::read_peer(image->fd(), table, guests_id(connection)))
        peers[guests_id(connection)] = address;
    }
    return peers;
  }

  static Result<protocol::Mark> close_epoch(const CopyRef& primary, bool must_be_halted) {
    protocol::Mark last;
    const auto close = [&](Copy& copy, const Promise<Index>& closed) {
      if (copy.driver() == nullptr) return;
      if (must_be_halted && copy.node()->record().handed_over.empty()) {
        copy.node()->refresh();
        return closed->set_value(fail("it has not heard of its halt"));
      }
      last.term = copy.primary()->term();
      copy.driver()->await_epoch(closed);
    };
    last.index = CCR_TRY(primary.wait<Index>(kEpochLimit, close));
    return last;
  }

  // The guest is told to pause before the first of these epochs is taken, so it has by the second's end.
  static Result<protocol::Mark> await_last_epoch(const CopyRef& primary) {
    CCR_TRY(close_epoch(primary, true));
    const protocol::Mark last = CCR_TRY(close_epoch(primary, true));
    CCR_TRY(primary.call(check_has_published));
    return last;
  }

  // No datagram may follow those of the site that goes on. The command asks again.
  static Result<> check_has_published(Copy& copy) {
    if (copy.primary() == nullptr) return fail("it is no longer the primary");
    if (copy.node()->record().is_being_deleted()) return {};
    // At the start of time no destination is stuck. Only the primary can tell that from a stall of its own.
    const bool has_queue = copy.publisher()->backlog(Time()).value_or(0) > 0;
    if (has_queue || copy.primary()->datagrams().has_ended_ones() || copy.publisher()->backlog(Clock::now()))
      return fail("its primary is still sending a backlog of datagrams");
    return {};
  }

  Services& services_;
  Copies& copies_;
  Time answered_ = Clock::now();  // a request may have waited for long, but was made after this
  protocol::CopyId cursors_copy_ = 0;
  witness::LogCursor cursor_;
  Bytes spare_;  // fresh memory would cost more than the reading
};

}  // namespace

void serve_feed(Services& services, Copies& copies, net::BlockingLink& link) {
  lower_priority();
  link.set_timeout(backup::kSilenceLimit);
  for (FeedServer server(services, copies); server.serve_one(link);) continue;
}

}  // namespace ccr::host
