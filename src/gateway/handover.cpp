#include "gateway/handover.h"

#include <fcntl.h>
#include <sys/eventfd.h>

#include "base/hash.h"
#include "base/json.h"

namespace ccr::gateway {
namespace {

constexpr Duration kGreetingLimit = 2s;  // nobody waits meanwhile
constexpr Duration kSuccessorsPatience = 10s;
constexpr Duration kPauseLimit = 400ms;
constexpr Duration kPausePerWorkload = 2ms;
constexpr Duration kPausePerSocket = 20us;
constexpr Duration kProgressInterval = 500ms;
// Files that a successor opens only once it has taken over: for etcd, its metrics, and the links to copies.
constexpr size_t kSpareFiles = 24;
constexpr size_t kSpareFilesPerWorkload = 4;

Result<Json> expect(net::LocalSocket& socket, std::string_view step, Time deadline,
                    std::vector<Fd>* descriptors = nullptr) {
  Json message = CCR_TRY(socket.receive(deadline, descriptors));
  while (step == "offer" && message["step"] == "storing")
    message = CCR_TRY(socket.receive(Clock::now() + kSuccessorsPatience, descriptors));
  if (message["step"] == step) return message;
  if (message["error"].is_string())
    return fail("the other process says: {}", message["error"].get<std::string>());
  return fail("the other process did not send its {}", step);
}

Result<> telling_failure(net::LocalSocket& socket, Result<> result) {
  if (!result) std::ignore = socket.send({{"error", result.error().message}}, Clock::now());
  return result;
}

std::string to_sign(std::string_view signer, const Json& challenge) {
  return fmt::format("ccr gateway handover: {} {}", signer, json_text(challenge));
}

Json new_challenge() { return {random_id(), random_id()}; }

Json proof(const net::Security& security, std::string_view signer, const Json& challenge) {
  return security.sign(as_bytes(to_sign(signer, challenge)));
}

Result<> check_proof(const net::Security& security, std::string_view signer, const Json& challenge,
                     const Json& given) {
  return reading_json("the proof", [&]() -> Result<> {
    if (security.accepts(as_bytes(to_sign(signer, challenge)), given.get<Bytes>())) return {};
    return fail("the {} process has a different secret", signer);
  });
}

Result<> greet_successor(net::LocalSocket& successor, const net::Security& security,
                         const std::string& metrics_address) {
  CCR_TRY(successor.check_same_user());
  const Time deadline = Clock::now() + kGreetingLimit;
  const Json challenge = new_challenge();
  CCR_TRY(successor.send({{"step", "challenge"}, {"challenge", challenge}}, deadline));
  Json answer = CCR_TRY(expect(successor, "proof", deadline));
  CCR_TRY(check_proof(security, "new", challenge, answer["proof"]));
  CCR_TRY(successor.send({{"step", "proof"},
                          {"proof", proof(security, "old", answer["challenge"])},
                          {"metrics", metrics_address}},
                         deadline));
  CCR_TRY(expect(successor, "request", deadline));
  return {};
}

Result<> offer(net::LocalSocket& successor, std::vector<std::future<Result<Bequest>>> pausing,
               const Fd& token) {
  std::vector<Bequest> bequests;
  Duration limit = kPauseLimit;
  const Time saved_by = Clock::now() + kGreetingLimit;
  for (std::future<Result<Bequest>>& one : pausing) {
    if (one.wait_until(saved_by) != std::future_status::ready)
      return fail("a workload did not pause in time");
    bequests.push_back(CCR_TRY(one.get()));
    limit += kPausePerWorkload + kPausePerSocket * bequests.back().sockets.size();
  }
  const Time deadline = Clock::now() + limit;
  CCR_TRY(
      successor.send({{"step", "offer"}, {"workloads", bequests.size()}}, deadline, std::array{token.get()}));
  for (Bequest& bequest : bequests) {
    bequest.sockets.push_back(bequest.estate.get());
    CCR_TRY(successor.send({{"step", "workload"}}, deadline, bequest.sockets));
  }
  CCR_TRY(expect(successor, "receipt", deadline));
  return {};
}

bool take_token(const Fd& token) {
  eventfd_t value = 0;
  return ::eventfd_read(token.get(), &value) == 0;
}

Result<Ports::EstateFiles> store_ahead(net::LocalSocket& successor, Ports& ports) {
  Time told = Clock::now();
  return ports.store_ahead([&]() -> Result<> {
    if (Clock::now() < told + kProgressInterval) return {};
    told = Clock::now();
    return successor.send({{"step", "storing"}}, told + kGreetingLimit);
  });
}

Result<> check_spare_files(const Fd& any, size_t workloads) {
  std::vector<Fd> spare(kSpareFiles + kSpareFilesPerWorkload * workloads);
  for (Fd& file : spare) {
    file = Fd(::fcntl(any.get(), F_DUPFD_CLOEXEC, 0));
    if (!file) return fail("too many open files: it needs {} beside the clients' sockets", spare.size());
  }
  return {};
}

Result<> pause_and_offer(net::LocalSocket& successor, Ports& ports) {
  const Ports::EstateFiles files = CCR_TRY(store_ahead(successor, ports));  // slow to free: after the pause
  const Fd token(::eventfd(1, EFD_NONBLOCK | EFD_CLOEXEC));
  if (!token) return fail_errno("cannot make a token");
  std::promise<bool> ours;
  const Result<> offered = offer(successor, ports.pause(ours.get_future().share(), files), token);
  const bool kept = take_token(token);
  ours.set_value(kept);
  if (kept) return offered ? fail("the new process did not take the token") : offered;
  // systemd must hear of the new process before this one ends, and that comes before the receipt.
  if (!offered) std::ignore = successor.receive(Clock::now() + kGreetingLimit);
  return {};
}

}  // namespace

std::string handover_socket_name(protocol::GatewayId listed_id) {
  return fmt::format("@ccr-gateway-{:016x}", listed_id);
}

bool runs_on_this_machine(protocol::GatewayId listed_id) {
  const Result<Fd> socket = net::listen_locally(handover_socket_name(listed_id));
  return !socket && socket.error().code == EADDRINUSE;
}

Result<> hand_over(net::LocalSocket& successor, const net::Security& security,
                   const std::string& metrics_address, Ports& ports) {
  return telling_failure(successor, greet_successor(successor, security, metrics_address).and_then([&] {
    return pause_and_offer(successor, ports);
  }));
}

Result<Takeover> Takeover::begin(protocol::GatewayId listed_id, const net::Security& security) {
  Result<net::LocalSocket> socket = net::LocalSocket::connect(handover_socket_name(listed_id));
  if (!socket && socket.error().code == ECONNREFUSED)
    return fail("it has ended, does not run on this machine, or is older than 0.4.0");
  Takeover takeover(CCR_TRY(std::move(socket)));
  net::LocalSocket& old = takeover.old_;
  CCR_TRY(old.check_same_user());
  const Time deadline = Clock::now() + kSuccessorsPatience;
  Json theirs = CCR_TRY(expect(old, "challenge", deadline));
  const Json challenge = new_challenge();
  CCR_TRY(old.send(
      {{"step", "proof"}, {"proof", proof(security, "new", theirs["challenge"])}, {"challenge", challenge}},
      deadline));
  Json answer = CCR_TRY(expect(old, "proof", deadline));
  CCR_TRY(check_proof(security, "old", challenge, answer["proof"]));
  if (answer["metrics"].is_string()) takeover.old_metrics_address_ = answer["metrics"];
  return takeover;
}

Result<> Takeover::take(Ports& ports) {
  std::promise<bool> ours;
  const Result<> taken = inherit_all(ports, ours.get_future().share());
  ours.set_value(taken.has_value());
  return telling_failure(old_, taken);
}

Result<> Takeover::inherit_all(Ports& ports, const Workload::Verdict& verdict) {
  Time deadline = Clock::now() + kSuccessorsPatience;
  CCR_TRY(old_.send({{"step", "request"}}, deadline));
  std::vector<Fd> token;
  Json offer = CCR_TRY(expect(old_, "offer", deadline, &token));
  if (token.size() != 1 || !offer["workloads"].is_number_unsigned()) return fail("the offer is malformed");
  deadline = Clock::now() + kSuccessorsPatience;
  for (size_t left = offer["workloads"]; left > 0; --left) {
    std::vector<Fd> sockets;
    CCR_TRY(expect(old_, "workload", deadline, &sockets));
    if (sockets.empty()) return fail("the offer is malformed");
    Estate estate = CCR_TRY(read_estate(sockets.back().get()));
    sockets.pop_back();
    CCR_TRY(ports.inherit({std::move(estate), std::move(sockets)}, verdict));
  }
  CCR_TRY(check_spare_files(token[0], offer["workloads"]));
  if (!take_token(token[0])) return fail("the old process has gone on, because this one was too slow");
  return {};
}

void Takeover::dismiss() {
  const Time deadline = Clock::now() + kGreetingLimit;
  std::ignore = old_.send({{"step", "receipt"}}, deadline);
  std::ignore = old_.receive(deadline);  // until it hangs up
}

}  // namespace ccr::gateway
