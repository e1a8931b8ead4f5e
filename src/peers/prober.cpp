#include "peers/prober.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

namespace ccr::peers {
namespace {

constexpr Duration kShortestRest = 2500ms;
constexpr Duration kRestForEachPath =
    125ms;  // so that all paths together take about 1 MB/s at most, each way
constexpr Duration kForgetAfter = 10s;

}  // namespace

Prober::Prober(net::Security security)
    : security_(std::move(security)), thread_([this](const std::stop_token& stop) { run(stop); }) {}

protocol::PathState Prober::path_to(const net::Address& host) {
  const std::lock_guard lock(mutex_);
  const auto [interest, is_new] = interests_.try_emplace(host);
  interest->second.asked = Clock::now();
  if (is_new) loop_.mailbox().post([this] { follow_interests(); });
  return interest->second.path;
}

void Prober::accept(const nlohmann::json& hello, net::Incoming incoming) {
  const auto greeting = ProbeAnswerer::Greeting::from_json(hello);
  loop_.mailbox().post([this, greeting, incoming = std::move(incoming)]() mutable {
    const auto end = [this, id = greeting.probe] { answerers_.erase(id); };
    answerers_.try_emplace(greeting.probe, loop_, thin_rounds_, end)
        .first->second.accept(greeting, std::move(incoming));
  });
}

void Prober::run(const std::stop_token& stop) {
  ::pthread_setname_np(::pthread_self(), "probes");
  const std::stop_callback wake(stop, [this] { loop_.mailbox().wake(); });
  while (!stop.stop_requested()) {
    follow_interests();
    const Time next = Clock::now() + kForgetAfter;
    while (!stop.stop_requested() && Clock::now() < next) loop_.run_once(next);
  }
}

void Prober::follow_interests() {
  std::unique_lock lock(mutex_);
  const Time now = Clock::now();
  std::erase_if(interests_, [&](const auto& one) { return now - one.second.asked >= kForgetAfter; });
  const std::map<net::Address, Interest> wanted = interests_;
  lock.unlock();

  std::erase_if(probes_, [&](const auto& one) { return !wanted.contains(one.first); });
  for (const auto& [host, interest] : wanted) {
    probes_.try_emplace(host, loop_, security_, host, thin_rounds_,
                        PathProbe::Handlers{std::bind_front(&Prober::on_change, this, host),
                                            std::bind_front(&Prober::rest, this)});
  }
}

void Prober::on_change(const net::Address& host, protocol::PathState path) {
  spdlog::log(path == protocol::PathState::kClear ? spdlog::level::info : spdlog::level::warn, "{}",
              describe(path, "here", host.text()));
  const std::lock_guard lock(mutex_);
  interests_[host].path = path;
}

Duration Prober::rest() const {
  return std::max(kShortestRest, kRestForEachPath * static_cast<int64_t>(probes_.size()));
}

}  // namespace ccr::peers
