#include "directory/etcd.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <ranges>
#include <regex>
#include <set>

#include "base/hash.h"
#include "base/url.h"
#include "directory/keys.h"
#include "directory/restores.h"
#include "directory/txn_batch.h"

namespace ccr::directory {
namespace {

constexpr Duration kCallLimit = 2s;
constexpr Duration kElectionWindow = 600ms;  // in which a new leader is expected at any moment
constexpr Duration kShortestPatience = 50ms;
constexpr Duration kLongestPatience = 300ms;
constexpr size_t kBytesPerStep = 8 * kKiB;  // more than a lone swap has
constexpr Duration kPatiencePerStep = 20ms;
constexpr int kPatiencePerLateness = 16;
constexpr Backoff::Pace kAfterRound{25ms, kLongestPatience, 8};  // in which every member failed
constexpr Duration kGatherEachEventFor = 10ms;
constexpr int64_t kSmallFleet = 50;  // hosts and workloads together
constexpr int64_t kMostStretch = 60;
constexpr size_t kMaxPemSize = 4 * kMiB;

Result<std::string> normal_endpoint(const std::string& text) {
  static const std::regex kForm(R"(\s*(https?://)?((?:[\w.-]+|\[[0-9a-fA-F:.]+\])(?::(\d{1,5}))?)/?\s*)");
  std::smatch parts;
  if (text.size() > 1000 || !std::regex_match(text, parts, kForm) ||
      (parts[3].matched && (std::stoi(parts[3]) == 0 || std::stoi(parts[3]) > UINT16_MAX))) {
    return fail("'{}' is not an etcd address such as http://10.0.0.1:2379", without_password(text));
  }
  return (parts[1].matched ? parts[1].str() : "http://") + parts[2].str();
}

// Only the text tells etcd's errors apart: a gRPC code, or an HTTP status, stands for several.
int code_of(std::string_view message, long status) {
  if (message.ends_with("requested lease not found")) return ENOENT;
  if (message.ends_with("lease already exists")) return EALREADY;
  if (message.ends_with("database space exceeded")) return ENOSPC;
  if (message.ends_with("corrupt cluster")) return EIO;
  // From etcd 3.6 these have HTTP 400, as if the request were at fault.
  if (message.ends_with("not supported for learner") || message.ends_with("not capable")) return 0;
  if (message.ends_with("not leader")) return EAGAIN;
  const bool may_pass = status < 400 || status >= 500 || status == 408 || status == 429 || status == 499;
  return may_pass ? EAGAIN : EINVAL;
}

// An error's code is EAGAIN if another try may go better, 0 if this member is no use, and EPROTO if it
// never will be with these settings.
Result<Json> interpret(const HttpReply& reply) {
  if (!reply.status) return tl::unexpected(reply.status.error());
  Json body = Json::parse(reply.body, nullptr, false);
  if (*reply.status == 200 && (body.contains("header") || body.contains("result"))) return body;
  if (!body.contains("message") && !body.contains("error")) {
    const std::string_view line = std::string_view(reply.body).substr(0, reply.body.find('\n'));
    const char* hint = *reply.status == 404 ? "; an etcd needs enable-grpc-gateway" : "";
    return tl::unexpected(
        Error{fmt::format("not etcd's v3 API (HTTP {}: {:.100}){}", *reply.status, line, hint),
              *reply.status < 500 ? EPROTO : 0});  // a proxy may be up before its etcd
  }
  if (body.contains("error") && body["error"].contains("message")) body = Json(body["error"]);  // of a stream
  const Json& message = body.contains("message") ? body["message"] : body["error"];
  const std::string text = message.is_string() ? message.get<std::string>() : json_text(message);
  return tl::unexpected(Error{text, code_of(text, *reply.status)});
}

// A request's tag is its member, with this bit if it only asks which cluster that is in.
constexpr size_t kSightingTag = size_t{1} << 32;
size_t member_of(const HttpReply& reply) { return reply.tag & ~kSightingTag; }

Traffic traffic_of(Urgency urgency) {
  if (urgency == Urgency::kListing) return Traffic::kLease;
  return urgency == Urgency::kFailover ? Traffic::kSwap : Traffic::kOther;
}

std::vector<Json> probe_write() { return std::vector<Json>(1, txn::put(keys::kProbe, "")); }

Json lease_request(int64_t id) { return {{"ID", std::to_string(id)}}; }

}  // namespace

Result<Config> normalize(Config config) {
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
  std::set<std::string> seen;  // no member votes twice
  std::erase_if(config.endpoints, [&](const std::string& endpoint) { return !seen.insert(endpoint).second; });
  return config;
}

Result<std::unique_ptr<Etcd>> Etcd::open(Config config) {
  config = CCR_TRY(normalize(std::move(config)));
  for (const Path& file : {config.ca_file, config.cert_file, config.key_file}) {
    if (!file.empty()) CCR_TRY(read_file(file, kMaxPemSize));
  }
  std::unique_ptr<ConnectionPool> pool = CCR_TRY(ConnectionPool::start(config));
  return std::unique_ptr<Etcd>(new Etcd(std::move(config), std::move(pool)));
}

Etcd::Etcd(Config config, std::unique_ptr<ConnectionPool> pool)
    : config_(std::move(config)),
      preferred_(random_id() % config_.endpoints.size()),
      pool_(std::move(pool)),
      roll_(config_.endpoints.size()),
      lookups_(std::bind_front(&Etcd::send_concatenated, this, Traffic::kLookup)),
      swaps_(std::bind_front(&Etcd::send_swaps, this)),
      routine_reads_(std::bind_front(&Etcd::send_concatenated, this, Traffic::kRoutineRead)),
      events_(std::bind_front(&Etcd::send_concatenated, this, Traffic::kOther), kGatherEachEventFor),
      restore_checks_([this](const std::vector<Txn>&) {
        return look_for_restore().map([](bool was_restored) { return std::vector{TxnResult{was_restored}}; });
      }) {}

std::string Etcd::url(size_t member, std::string_view method) const {
  return fmt::format("{}/v3/{}", config_.endpoints[member], method);
}

Result<Json> Etcd::call(std::string_view method, const Json& request, Urgency urgency) {
  return race(method, request, urgency == Urgency::kFailover ? Traffic::kLookup : traffic_of(urgency));
}

Result<Json> Etcd::race(std::string_view method, const Json& request, Traffic traffic) {
  const std::string body = request.dump();
  const size_t members = config_.endpoints.size();
  const Time start = Clock::now();
  if (members > 1 && roll().cluster().empty()) call_roll(traffic);
  ConnectionPool::Call call(*pool_, traffic);
  Backoff rounds(kAfterRound);
  const size_t first = preferred_;
  Time next_try = start;
  size_t tries = 0;
  bool may_extend = false;
  const auto move_on = [&] {
    if (tries % members == 0) rounds.note_try(Clock::now());
    next_try = std::min(next_try, rounds.due());
  };
  std::map<size_t, int> useless;  // with their errors' codes
  std::string problem = "no answer within 2s";
  std::string aside;  // such as a certificate that is not trusted, while another member is silent
  for (Time now = start; now < start + kCallLimit && useless.size() < members; now = Clock::now()) {
    if (now >= next_try) {
      const size_t member = (first + tries++) % members;
      post(call, member, method, body);
      next_try = now + patience(traffic, body.size(), now - start);
      may_extend = true;
      if (members > 1 && pool_->is_failing(member)) move_on();
    }
    const std::optional<HttpReply> reply = call.wait(std::min(next_try, start + kCallLimit));
    // If this thread is late too, the machine is short of cores, and a repeat would only take more.
    if (!reply && std::exchange(may_extend, false))
      next_try +=
          std::clamp<Duration>(kPatiencePerLateness * (Clock::now() - next_try), 0ns, kLongestPatience / 2);
    if (!reply) continue;
    Result<std::optional<Json>> answer = judge(*reply);
    if (answer && *answer) {
      note_answer(*reply);
      return std::move(**answer);
    }
    if (answer) {
      post(call, member_of(*reply), method, body);
      continue;
    }
    const Error& error = answer.error();
    const bool lasts = error.code == 0 || error.code == EPROTO;
    if (!lasts && error.code != EAGAIN) return tl::unexpected(error);
    if (lasts) useless[member_of(*reply)] = error.code;
    if (lasts && !reply->status)
      aside = fmt::format("; {}: {}", config_.endpoints[member_of(*reply)], error.message);
    if (error.code == EAGAIN || useless.size() == members) problem = error.message;
    move_on();
  }
  if (useless.size() < members) problem += aside;
  if (const std::string found = strays(); !found.empty()) problem += "; " + found;
  const std::string endpoints = fmt::to_string(fmt::join(config_.endpoints, ","));
  const bool none_fits = std::cmp_equal(std::ranges::count(useless | std::views::values, EPROTO), members);
  return tl::unexpected(Error{fmt::format("cannot reach etcd at {}: {}", endpoints, problem),
                              none_fits ? EPROTO : EHOSTUNREACH});
}

Roll Etcd::roll() {
  const std::lock_guard lock(mutex_);
  return roll_;
}

std::string Etcd::strays() {
  const Roll known = roll();
  std::vector<std::string> found;
  for (size_t member = 0; member < config_.endpoints.size(); ++member) {
    const std::string objection = known.objection(member);
    if (!objection.empty()) found.push_back(config_.endpoints[member] + " " + objection);
  }
  return fmt::to_string(fmt::join(found, "; "));
}

// Asks all members at once, so that the first to answer does not decide which cluster is followed.
void Etcd::call_roll(Traffic traffic) {
  ConnectionPool::Call call(*pool_, traffic);
  for (size_t member = 0; member < config_.endpoints.size(); ++member)
    call.post(member, url(member, Sighting::kMethod), "{}", member | kSightingTag);
  const Time deadline = Clock::now() + kLongestPatience;
  for (size_t left = config_.endpoints.size(); left > 0 && !roll().has_majority(); --left) {
    const std::optional<HttpReply> reply = call.wait(deadline);
    const Result<Json> answer = reply ? interpret(*reply) : fail("none yet");
    if (!answer) continue;
    const std::lock_guard lock(mutex_);
    roll_.note(member_of(*reply), Sighting::of(*answer));
  }
  const std::lock_guard lock(mutex_);
  roll_.settle();
  for (size_t step = 0; step < config_.endpoints.size() && !roll_.trusts(preferred_); ++step)
    preferred_ = (preferred_ + 1) % config_.endpoints.size();
}

// A member that is not trusted is first asked which cluster it is in.
void Etcd::post(ConnectionPool::Call& call, size_t member, std::string_view method, const std::string& body) {
  if (roll().trusts(member)) return call.post(member, url(member, method), body, member);
  call.post(member, url(member, Sighting::kMethod), "{}", member | kSightingTag);
}

// The answer to the call; or nothing, if that member is worth another post() at once.
Result<std::optional<Json>> Etcd::judge(const HttpReply& reply) {
  const size_t member = member_of(reply);
  Result<Json> answer = interpret(reply);
  const std::lock_guard lock(mutex_);
  if (reply.tag == member && answer && roll_.accepts(member, Origin::of(*answer))) return std::move(*answer);
  if (reply.tag == member || !answer) {
    roll_.forget(member);
    CCR_TRY(answer);
    return std::nullopt;
  }
  roll_.note(member, Sighting::of(*answer));
  roll_.settle();
  if (roll_.trusts(member)) return std::nullopt;
  return fail("no member of its cluster answers");
}

// Repeats must not swamp an etcd that is merely busy, so they slow down as its answers do.
Duration Etcd::patience(Traffic traffic, size_t bytes, Duration elapsed) const {
  const bool is_urgent = traffic == Traffic::kSwap || traffic == Traffic::kLookup;
  if (!is_urgent) return std::max(kLongestPatience, 2 * elapsed);  // so each member gets it once
  if (elapsed > kElectionWindow) return kLongestPatience;
  const Duration for_batch = kPatiencePerStep * static_cast<int64_t>(bytes / kBytesPerStep);
  return std::min(std::max(3 * usual_latency_.load(), kShortestPatience) + for_batch, kLongestPatience);
}

void Etcd::note_answer(const HttpReply& reply) {
  preferred_ = reply.tag;
  const Duration usual = usual_latency_;
  usual_latency_ = usual + (std::min(reply.took, kLongestPatience) - usual) / 4;
}

Result<TxnResult> Etcd::commit(const Txn& transaction, Urgency urgency) {
  TxnResult result = CCR_TRY(route(transaction, urgency));
  const size_t reads =
      std::ranges::count_if(result.succeeded ? transaction.then : transaction.otherwise, txn::is_read);
  if (result.ranges.size() != reads) return fail("etcd answered {} of {} reads", result.ranges.size(), reads);
  return result;
}

Result<TxnResult> Etcd::route(const Txn& transaction, Urgency urgency) {
  if (urgency == Urgency::kFailover) {
    if (txn::only_reads(transaction)) return lookups_.commit(transaction);
    if (const std::optional<std::string> key = txn::swapped_key(transaction))
      return swaps_.commit(transaction, *key);
    if (transaction.then == probe_write()) return send_alone(transaction, Traffic::kWriteTest);
  } else if (urgency == Urgency::kRoutine) {
    if (txn::only_reads(transaction)) return routine_reads_.commit(transaction);
    if (txn::only_adds_events(transaction)) return events_.commit(transaction);
  }
  return send_alone(transaction, traffic_of(urgency));
}

Result<TxnResult> Etcd::send_alone(const Txn& transaction, Traffic traffic) {
  return race("kv/txn", txn::encode(transaction), traffic).and_then(txn::decode);
}

Result<std::vector<TxnResult>> Etcd::send_concatenated(Traffic traffic,
                                                       const std::vector<Txn>& transactions) {
  const Json reply = CCR_TRY(race("kv/txn", txn::encode(txn::concatenate(transactions)), traffic));
  return txn::split_concatenated(transactions, reply);
}

Result<std::vector<TxnResult>> Etcd::send_swaps(const std::vector<Txn>& swaps) {
  if (swaps.size() == 1) return std::vector{CCR_TRY(send_alone(swaps[0], Traffic::kSwap))};
  return txn::split_nested(swaps,
                           CCR_TRY(race("kv/txn", txn::encode(txn::nest_swaps(swaps)), Traffic::kSwap)));
}

Result<TxnResult> Etcd::read(std::vector<Json> gets, Urgency urgency) {
  TxnResult result = CCR_TRY(commit({.then = std::move(gets)}, urgency));
  if (!result.succeeded) return fail("etcd refused a plain read");
  return result;
}

Result<TxnResult> Etcd::unless_restored(const std::function<Result<TxnResult>()>& first,
                                        std::vector<Json> again) {
  const uint64_t checked = checked_connections_;
  TxnResult result = CCR_TRY(first());
  if (checked == pool_->connections_opened() || !CCR_TRY(restore_checks_.commit({})).succeeded) return result;
  return read(std::move(again), Urgency::kFailover);
}

Result<bool> Etcd::look_for_restore() {
  const uint64_t connections = pool_->connections_opened();
  const bool was_restored = CCR_TRY(mark_any_restore(*this));
  checked_connections_ = connections;
  return was_restored;
}

Result<> Etcd::grant_lease(int64_t id, std::chrono::seconds life, Urgency urgency) {
  Json request = lease_request(id);
  request["TTL"] = std::to_string(life.count());
  const Result<Json> reply = call("lease/grant", request, urgency);
  if (!reply && reply.error().code != EALREADY) return tl::unexpected(reply.error());
  return {};
}

Result<bool> Etcd::renew_lease(int64_t id) {
  Json reply = CCR_TRY(call("lease/keepalive", lease_request(id), Urgency::kListing));
  return txn::integer(reply["result"], "TTL") > 0;
}

Result<> Etcd::revoke_lease(int64_t id) {
  const Result<Json> reply = call("lease/revoke", lease_request(id), Urgency::kListing);
  if (!reply && reply.error().code != ENOENT) return tl::unexpected(reply.error());
  return {};
}

// etcd sorts and charges a transaction by both of its branches, whichever runs.
Result<TxnResult> Etcd::read_as_write(std::vector<Json> gets, Urgency urgency) {
  Result<TxnResult> result =
      commit({{txn::value_below(keys::kProbe, "")}, probe_write(), std::move(gets)}, urgency);
  if (result && result->succeeded) return fail("etcd took a condition that cannot hold for true");
  if (result || is_unanswered(result.error())) return result;
  Error error = result.error();
  if (error.code == ENOSPC) {
    error.message = "etcd is out of space: compact and defragment it, and disarm its alarm";
  } else if (error.code == EIO) {
    error.message = "etcd has raised its CORRUPT alarm: replace the member that it names, and disarm it";
  } else {
    error.message = "etcd refuses writes: " + error.message;
  }
  return tl::unexpected(error);
}

Result<TxnResult> Etcd::read_if_writable(std::vector<Json> gets, Urgency urgency, Duration slack) {
  if (proof_.claim(Clock::now(), slack)) return prove_writes(std::move(gets), urgency);
  TxnResult result = CCR_TRY(read(std::move(gets), urgency));
  CCR_TRY(proof_.verdict());
  return result;
}

Result<TxnResult> Etcd::prove_writes(std::vector<Json> gets, Urgency urgency) {
  Result<TxnResult> result = read_as_write(std::move(gets), urgency);
  proof_.report(result ? Result<>() : tl::unexpected(result.error()), Clock::now());
  return result;
}

Result<> Etcd::count_fleet() {
  const TxnResult counted = CCR_TRY(
      read({txn::count_prefix(keys::kHosts), txn::count_prefix(keys::kWorkloads)}, Urgency::kListing));
  fleet_size_ = counted.ranges[0].count + counted.ranges[1].count;
  return {};
}

Duration Etcd::stretch(Duration usual) const {
  return usual * std::clamp(fleet_size_.load(), kSmallFleet, kMostStretch * kSmallFleet) / kSmallFleet;
}

void Etcd::audit() {
  if (config_.endpoints.size() > 1 && !roll().has_majority()) call_roll(Traffic::kLease);
  if (const std::string found = strays(); !found.empty()) spdlog::warn("ignoring a part of etcd: {}", found);
  if (!look_for_restore()) return;
  if (proof_.claim(Clock::now())) std::ignore = prove_writes({}, Urgency::kListing);
}

}  // namespace ccr::directory
