#include "host/archive_feed.h"

#include "archive/feed.h"
#include "backup/links.h"
#include "base/hash.h"
#include "base/json.h"
#include "base/priority.h"
#include "channel/open_connections.h"
#include "witness/stored_files.h"

namespace ccr::host {
namespace {

using protocol::Index;

constexpr Duration kEpochLimit = 1s;
constexpr size_t kLeastUse = 8;  // of a buffer that is kept: one part in so many

class FeedServer {
 public:
  FeedServer(Services& services, Copies& copies) : services_(services), copies_(copies) {}

  Result<> serve_one(net::BlockingLink& link) {
    const Json request = CCR_TRY(link.receive_json());
    std::optional<Bytes> transfer;
    const Result<Json> value = reading_json("the request", [&] { return answer(request, transfer); });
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
    const std::optional<CopyRef> copy = copies_.find(request.at("copy"));
    if (!copy) return fail("it is gone");
    if (ask == "state" || ask == "log") return Json(CCR_TRY(read_witness(*copy, request, transfer)));
    if (ask == "last epoch") return Json(CCR_TRY(await_last_epoch(*copy)));
    if (ask == "peers") {
      const std::string text = json_text(CCR_TRY(read_peers(*copy)));
      transfer.emplace(text.begin(), text.end());
    } else if (ask == "report") {
      services_.archive_lags.note(copy->spec().id, request.at("url"), request.at("state"), Clock::now());
    } else {
      return fail("this host does not know the request '{}'", ask);
    }
    return Json(true);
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
      store->keep_log(checksum(as_bytes(request.at("url").get<std::string>())), request.at("keep"));
      services_.archived_witnesses.note(reference.member().id, state.conversion, store->disk_bytes());
    }
    state.was_recorded = services_.archived_witnesses.contains(reference.member().id);
    const witness::StoredFiles files = CCR_TRY(store->files());
    store.reset();
    state.checkpoint = files.checkpoint();
    state.has_merged_traffic = files.manifest().checkpoint.streams.progress() > 0;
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
    if (!read) entries.clear();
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
    const Bytes file = CCR_TRY(services_.programs.load(primary.spec()));
    const channel::ProgramInfo program = CCR_TRY(channel::inspect_program(file));
    archive::Peers peers;
    for (const ConnectionId connection :
         CCR_TRY(channel::read_open_connections(image->fd(), program, primary.spec().heap_bytes))) {
      const std::string address = channel::read_peer(image->fd(), table, guests_id(connection));
      if (!address.empty() && address == channel::read_peer(image->fd(), table, guests_id(connection)))
        peers[guests_id(connection)] = address;
    }
    return peers;
  }

  // The guest is told to pause before the first of these epochs is taken, so it has by the second's end.
  static Result<protocol::Mark> await_last_epoch(const CopyRef& primary) {
    protocol::Mark last;
    for (int epoch = 0; epoch < 2; ++epoch) {
      const auto close_epoch = [&](Copy& copy, const Promise<Index>& closed) {
        if (copy.driver() == nullptr) return;
        if (copy.node()->record().handed_over.empty()) {
          copy.node()->refresh();
          return closed->set_value(fail("it has not heard of the hand-over"));
        }
        last.term = copy.primary()->term();
        copy.driver()->await_epoch(closed);
      };
      last.index = CCR_TRY(primary.wait<Index>(kEpochLimit, close_epoch));
    }
    return last;
  }

  Services& services_;
  Copies& copies_;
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
