#include "archive/feed.h"

#include "backup/file.h"
#include "base/json.h"
#include "base/peer_errors.h"

namespace ccr::archive {
namespace {

constexpr Duration kDialLimit = 1s;
constexpr Duration kAnswerLimit = 3s;
constexpr size_t kMaxTransferSize = 32 * kMiB;

}  // namespace

CCR_JSON_FIELDS(ArchiverState, lag_us, conversion, problem, is_broken, claims, is_replaced, generation, end,
                lacks)
CCR_JSON_FIELDS(Coverage, generation, released, archived)
CCR_JSON_FIELDS(PrimaryState, released, generation, now, has_served)
CCR_JSON_FIELDS(WitnessState, checkpoint, has_merged_traffic, released, conversion, generation, version,
                is_following, was_recorded, now, can_continue, progress, failed_check, is_pressed)

Result<Json> Feed::exchange(const Json& request) {
  if (!link_) {
    const net::Address address = CCR_TRY(net::Address::parse(member_.address));
    link_ = CCR_TRY(
        net::BlockingLink::dial(*security_, address, {{"purpose", kFeedPurpose}, {"to", 0}}, kDialLimit));
    link_->set_timeout(kAnswerLimit);
  }
  Result<Json> answer = link_->send_json(request).and_then([&] { return link_->receive_json(); });
  if (!answer) link_.reset();
  return answer;
}

Result<Bytes> Feed::receive_transfer() {
  Result<Bytes> bytes = link_->receive_large(kMaxTransferSize);
  if (!bytes) link_.reset();
  return bytes;
}

template <typename T>
Result<T> Feed::ask(Json request) {
  request.update({{"copy", member_.id}, {"url", url_}});
  const bool was_idle = link_.has_value();  // the host may have closed it since
  Result<Json> answer = exchange(request);
  if (!answer && was_idle && answer.error().code != ETIMEDOUT) answer = exchange(request);
  if (!answer) return fail("{} does not answer: {}", member_.host, answer.error().message);
  return reading_json("the answer of " + member_.host, [&]() -> Result<T> {
    if (answer->contains("error")) {
      const Error error = error_from_peer(answer->at("error").get<std::string>());
      return fail(error.kind, "the {} on {}: {}", name_of(member_.role), member_.host, error.message);
    }
    return answer->at("value").get<T>();
  });
}

Result<WitnessState> Feed::state() { return ask<WitnessState>({{"ask", "state"}}); }

Result<WitnessState> Feed::keep_log(const Stored& stored) {
  return ask<WitnessState>({{"ask", "state"}, {"keep", stored.through}, {"based", stored.based}});
}

Result<Batch> Feed::read_log(const protocol::Position& after, const Stored& stored,
                             std::optional<protocol::Index> through) {
  Json request{{"ask", "log"}, {"keep", stored.through}, {"based", stored.based}, {"after", after}};
  if (through) request["through"] = *through;
  Batch batch;
  batch.witness = CCR_TRY(ask<WitnessState>(std::move(request)));
  const Blob bytes(CCR_TRY(receive_transfer()));
  batch.entries = CCR_TRY(read_entries(bytes, after));
  return batch;
}

Result<Prelude> Feed::prelude(const protocol::Position& end) {
  Prelude prelude{CCR_TRY(ask<protocol::Position>({{"ask", "prelude"}, {"end", end}}))};
  const Blob bytes(CCR_TRY(receive_transfer()));
  prelude.entries = CCR_TRY(read_entries(bytes, prelude.before));
  if ((prelude.entries.empty() ? prelude.before : prelude.entries.back().position) != end)
    return fail("{} sent entries of another history", member_.host);
  return prelude;
}

Result<Peers> Feed::peers() {
  CCR_TRY(ask<bool>({{"ask", "peers"}}));
  const Json peers = CCR_TRY(receive_transfer().and_then(net::decode_json));
  return reading_json("its clients' addresses", [&]() -> Result<Peers> { return peers.get<Peers>(); });
}

Result<> Feed::report(const ArchiverState& state) {
  return ask<bool>({{"ask", "report"}, {"state", state}}).map([](bool) {});
}

Result<std::optional<PrimaryState>> Feed::primary_state() {
  Result<PrimaryState> state = ask<PrimaryState>({{"ask", "released"}});
  if (!state && state.error().kind == Error::Kind::kUnknownRequest) return std::nullopt;
  return state;
}

Result<std::vector<ClaimNews>> Feed::trade_claims(protocol::WorkloadId workload,
                                                  const std::vector<ClaimNews>& news, bool is_from_store) {
  return ask<std::vector<ClaimNews>>(
      {{"ask", "claims"}, {"workload", workload}, {"news", news}, {"is_from_store", is_from_store}});
}

Result<Coverage> Feed::coverage() { return ask<Coverage>({{"ask", "coverage"}}); }

Result<protocol::Mark> Feed::close_epoch() { return ask<protocol::Mark>({{"ask", "epoch"}}); }

Result<protocol::Mark> Feed::last_epoch() { return ask<protocol::Mark>({{"ask", "last epoch"}}); }

}  // namespace ccr::archive
