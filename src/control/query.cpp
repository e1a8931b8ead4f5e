#include "control/query.h"

#include "base/json.h"

namespace ccr::control {
namespace {

constexpr Duration kDialLimit = 1s;
constexpr Duration kAnswerLimit = 15s;
constexpr size_t kMaxQuerySize = kKiB;
constexpr size_t kMaxAnswerSize = 256 * kMiB;

}  // namespace

Result<Json> send_query(const net::Security& security, const net::Address& host, const Json& query,
                        const std::stop_token& stop) {
  net::BlockingLink link =
      CCR_TRY(net::BlockingLink::dial(security, host, {{"purpose", "query"}}, kDialLimit));
  link.set_timeout(kAnswerLimit);
  const std::stop_callback hang_up(stop, link.canceller());
  CCR_TRY(link.send_large(as_bytes(json_text(query))));
  const Bytes text = CCR_TRY(link.receive_large(kMaxAnswerSize));
  return reading_json("the answer", [&]() -> Result<Json> {
    const Json answer = Json::parse(as_text(text));
    if (answer.contains("error")) return fail("{}", answer.at("error").get<std::string>());
    return answer.at("result");
  });
}

Result<> answer_query(net::BlockingLink& link, const Answerer& answerer) {
  const Bytes text = CCR_TRY(link.receive_large(kMaxQuerySize));
  const Result<Json> result = reading_json("the query", [&] { return answerer(Json::parse(as_text(text))); });
  const Json answer = result ? Json{{"result", *result}} : Json{{"error", result.error().message}};
  return link.send_large(as_bytes(json_text(answer)));
}

}  // namespace ccr::control
