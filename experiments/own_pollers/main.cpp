// Every event loop polling on its own thread, which lost to net::Pollers (journal/polling.md). A token goes
// round each ring of loops, as a request goes through gateway, primary and replica.
//
//     experiment-own-pollers sleep|own|shared LOOPS
#include <fmt/format.h>

#include <algorithm>
#include <deque>

#include "base/error.h"
#include "net/pollers.h"

namespace ccr {
namespace {

constexpr size_t kLoopsInRing = 4;
constexpr Duration kWorkInTurn = 10us;
constexpr Duration kWarmUp = 1s;
constexpr Duration kRunTime = 3s;

struct Ring {
  std::array<net::Loop, kLoopsInRing> loops;
  std::vector<Duration> laps;
  Time lap_began = Clock::now();

  void pass(size_t to, Time measure_from) {
    loops[to].mailbox().post([=, this] {
      for (const Time done = Clock::now() + kWorkInTurn; Clock::now() < done;) continue;
      if (to == 0) {
        const Time began = std::exchange(lap_began, Clock::now());
        if (began >= measure_from) laps.push_back(lap_began - began);
      }
      pass((to + 1) % kLoopsInRing, measure_from);
    });
  }
};

void drive(std::string_view way, net::Pollers& pollers, net::Loop& loop, Time end) {
  if (way == "shared") {
    return pollers.run(loop, [end](net::Polling) {
      return Clock::now() < end ? std::optional(net::Pollers::Next{end}) : std::nullopt;
    });
  }
  while (Clock::now() < end) {
    if (!loop.run_once(way == "own" ? Time::min() : end)) std::this_thread::yield();
  }
}

void measure(std::string_view way, size_t loops) {
  const Time start = Clock::now();
  net::Pollers pollers;
  std::deque<Ring> rings((loops + kLoopsInRing - 1) / kLoopsInRing);
  std::vector<std::jthread> threads;
  for (Ring& ring : rings) {
    ring.pass(0, start + kWarmUp);
    for (net::Loop& loop : ring.loops)
      threads.emplace_back(drive, way, std::ref(pollers), std::ref(loop), start + kWarmUp + kRunTime);
  }
  threads.clear();

  std::vector<Duration> laps;
  for (const Ring& ring : rings) laps.insert(laps.end(), ring.laps.begin(), ring.laps.end());
  CCR_CHECK(!laps.empty());
  std::ranges::sort(laps);
  fmt::print("{}, {} loops: p50 {} us, p99 {} us, {:.1f} cores\n", way, loops, laps[laps.size() / 2] / 1us,
             laps[laps.size() * 99 / 100] / 1us,
             static_cast<double>(std::clock()) / CLOCKS_PER_SEC / to_seconds(kWarmUp + kRunTime));
}

}  // namespace
}  // namespace ccr

int main(int argc, char** argv) {
  if (argc != 3) return fmt::print(stderr, "usage: {} sleep|own|shared LOOPS\n", argv[0]), 2;
  ccr::measure(argv[1], std::strtoul(argv[2], nullptr, 10));
}
