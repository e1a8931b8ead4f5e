#include "directory/etcd.h"

#include <algorithm>
#include <regex>
#include <set>

#include "base/hash.h"

namespace ccr::directory {
namespace {

constexpr Duration kCallLimit = 2s;
constexpr Duration kElectionWindow = 600ms;  // in which a new leader is expected at any moment
constexpr Duration kShortestPatience = 50ms;
constexpr Duration kLongestPatience = 300ms;
constexpr Duration kPauseAfterRound = 25ms;  // in which every member failed
constexpr size_t kMaxIdleSessions = 4;
constexpr size_t kMaxPemSize = 4 * kMiB;

Result<std::string> normal_endpoint(const std::string& text) {
  static const std::regex kForm(R"(\s*(https?://)?((?:[\w.-]+|\[[0-9a-fA-F:.]+\])(?::\d{1,5})?)/?\s*)");
  std::smatch parts;
  if (text.size() > 1000 || !std::regex_match(text, parts, kForm)) {
    return fail("'{}' is not an etcd address such as http://10.0.0.1:2379", text);
  }
  return (parts[1].matched ? parts[1].str() : "http://") + parts[2].str();
}

// Only the text tells etcd's errors apart: a gRPC code, or an HTTP status, stands for several.
int code_of(std::string_view message, long status) {
  if (message.ends_with("requested lease not found")) return ENOENT;
  if (message.ends_with("lease already exists")) return EALREADY;
  if (message.ends_with("database space exceeded")) return ENOSPC;
  if (message.ends_with("not leader")) return EAGAIN;
  const bool may_pass = status < 400 || status >= 500 || status == 408 || status == 429 || status == 499;
  return may_pass ? EAGAIN : EINVAL;
}

// An error's code is EAGAIN if another try may go better, and 0 if this member is no use.
Result<Json> interpret(const HttpReply& reply) {
  if (!reply.status) return tl::unexpected(reply.status.error());
  Json body = Json::parse(reply.body, nullptr, false);
  if (*reply.status == 200 && (body.contains("header") || body.contains("result"))) return body;
  if (!body.contains("message") && !body.contains("error")) {
    const std::string_view line = std::string_view(reply.body).substr(0, reply.body.find('\n'));
    return fail("not etcd's v3 API (HTTP {}: {:.80}){}", *reply.status, line,
                *reply.status == 404 ? "; an etcd needs enable-grpc-gateway" : "");
  }
  const Json& message = body.contains("message") ? body["message"] : body["error"];
  const std::string text = message.is_string() ? message.get<std::string>() : json_text(message);
  return tl::unexpected(Error{text, code_of(text, *reply.status)});
}

Json lease_request(int64_t id) { return {{"ID", std::to_string(id)}}; }

}  // namespace

Result<std::unique_ptr<Etcd>> Etcd::open(Config config) {
  if (config.endpoints.empty()) return fail("no etcd address was given");
  if (config.cert_file.empty() != config.key_file.empty()) {
    return fail("a client certificate for etcd and its key must be given together");
  }
  const bool wants_tls = !config.ca_file.empty() || !config.cert_file.empty();
  for (std::string& endpoint : config.endpoints) {
    endpoint = CCR_TRY(normal_endpoint(endpoint));
    if (wants_tls && !endpoint.starts_with("https://")) {
      return fail("certificates were given for etcd, but {} is not an https:// address", endpoint);
    }
  }
  for (const Path& file : {config.ca_file, config.cert_file, config.key_file}) {
    if (!file.empty()) CCR_TRY(read_file(file, kMaxPemSize));
  }
  return std::unique_ptr<Etcd>(new Etcd(std::move(config)));
}

Etcd::Etcd(Config config) : config_(std::move(config)), preferred_(random_id() % config_.endpoints.size()) {}

std::string Etcd::url(size_t member, std::string_view method) const {
  return fmt::format("{}/v3/{}", config_.endpoints[member], method);
}

Result<Json> Etcd::call(std::string_view method, const Json& request, Urgency urgency) {
  std::unique_ptr<HttpSession> session;
  if (const std::lock_guard lock(mutex_); !idle_.empty()) {
    session = std::move(idle_.back());
    idle_.pop_back();
  }
  if (!session) session = std::make_unique<HttpSession>(config_);
  Result<Json> reply = race(*session, method, request.dump(), urgency);
  session->abandon_all();
  const std::lock_guard lock(mutex_);
  if (idle_.size() < kMaxIdleSessions) idle_.push_back(std::move(session));
  return reply;
}

Result<Json> Etcd::race(HttpSession& session, std::string_view method, const std::string& body,
                        Urgency urgency) {
  const size_t members = config_.endpoints.size();
  const size_t first = preferred_;
  const Time start = Clock::now();
  Time next_try = start;
  size_t tries = 0;
  std::set<size_t> useless;
  std::string problem = "no answer within 2s";
  for (Time now = start; now < start + kCallLimit && useless.size() < members; now = Clock::now()) {
    if (now >= next_try) {
      const size_t member = (first + tries++) % members;
      session.post(url(member, method), body, member);
      next_try = now + patience(urgency, now - start);
    }
    const std::optional<HttpReply> reply = session.poll(std::min(next_try, start + kCallLimit));
    if (!reply) continue;
    Result<Json> answer = interpret(*reply);
    if (answer) {
      note_answer(*reply);
      return answer;
    }
    const Error& error = answer.error();
    if (error.code != 0 && error.code != EAGAIN) return tl::unexpected(error);
    if (error.code == 0) useless.insert(reply->tag);
    if (error.code == EAGAIN || useless.size() == members) problem = error.message;
    next_try = std::min(next_try, Clock::now() + (tries % members == 0 ? kPauseAfterRound : 0ms));
  }
  const std::string endpoints = fmt::to_string(fmt::join(config_.endpoints, ","));
  return tl::unexpected(Error{fmt::format("cannot reach etcd at {}: {}", endpoints, problem), EHOSTUNREACH});
}

// Repeats must not swamp an etcd that is merely busy, so they slow down as its answers do.
Duration Etcd::patience(Urgency urgency, Duration elapsed) const {
  if (urgency == Urgency::kRoutine || elapsed > kElectionWindow) return kLongestPatience;
  return std::clamp(3 * usual_latency_.load(), kShortestPatience, kLongestPatience);
}

void Etcd::note_answer(const HttpReply& reply) {
  preferred_ = reply.tag;
  usual_latency_ = (15 * usual_latency_.load() + std::min(reply.took, kLongestPatience)) / 16;
}

Result<TxnResult> Etcd::commit(const Txn& transaction, Urgency urgency) {
  const Json reply = CCR_TRY(call("kv/txn", txn::encode(transaction), urgency));
  TxnResult result = CCR_TRY(txn::decode(reply));
  const size_t reads = std::ranges::count_if(result.succeeded ? transaction.then : transaction.otherwise,
                                             [](const Json& step) { return step.contains("request_range"); });
  if (result.ranges.size() != reads) return fail("etcd answered {} of {} reads", result.ranges.size(), reads);
  return result;
}

Result<TxnResult> Etcd::read(std::vector<Json> gets, Urgency urgency) {
  TxnResult result = CCR_TRY(commit({.then = std::move(gets)}, urgency));
  if (!result.succeeded) return fail("etcd refused a plain read");
  return result;
}

Result<> Etcd::grant_lease(int64_t id, std::chrono::seconds life) {
  Json request = lease_request(id);
  request["TTL"] = std::to_string(life.count());
  const Result<Json> reply = call("lease/grant", request);
  if (!reply && reply.error().code != EALREADY) return tl::unexpected(reply.error());
  return {};
}

Result<bool> Etcd::renew_lease(int64_t id) {
  Json reply = CCR_TRY(call("lease/keepalive", lease_request(id)));
  return txn::integer(reply["result"], "TTL") > 0;
}

Result<> Etcd::revoke_lease(int64_t id) {
  const Result<Json> reply = call("lease/revoke", lease_request(id));
  if (!reply && reply.error().code != ENOENT) return tl::unexpected(reply.error());
  return {};
}

// A member that does not answer is no evidence either way.
void Etcd::refresh_alarm() {
  const Result<Json> status = call("maintenance/status", Json::object());
  if (status) full_ = json_text(status->value("errors", Json())).find("NOSPACE") != std::string::npos;
}

Result<> Etcd::check_space() const {
  if (!full_) return {};
  return tl::unexpected(
      Error{"etcd is out of space: compact and defragment it, and disarm its alarm", ENOSPC});
}

Doorbell::Doorbell(Etcd& etcd, std::string key)
    : etcd_(etcd), key_(std::move(key)), session_(etcd.config()) {}

// A member that is frozen or cut off loses the races of the regular reads, and the watch follows those.
void Doorbell::wait(Duration at_most) {
  if (session_.in_flight() == 0 || member_ != etcd_.preferred_member()) {
    session_.abandon_all();
    member_ = etcd_.preferred_member();
    session_.post(etcd_.url(member_, "watch"), txn::watch_request(key_).dump(), member_);
  }
  const Time deadline = Clock::now() + at_most;
  while (Clock::now() < deadline && !session_.discard_received()) session_.poll(deadline);
}

}  // namespace ccr::directory
