// ccr-load: trades against FIX matching servers, checks every answer and measures how long each took.
#include <arpa/inet.h>
#include <fcntl.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <thread>

#include "base/cores.h"
#include "base/file.h"
#include "bench/load/heap.h"
#include "bench/load/summary.h"
#include "bench/load/worker.h"

namespace ccr::load {
namespace {

Timetable timetable;  // global for the signal handler's sake

void add_options(CLI::App& app, Settings& settings) {
  const auto positive = CLI::Range(1e-3, 1e8).description("");
  const auto not_negative = CLI::Range(0.0, 1e10).description("");
  app.option_defaults()->always_capture_default();
  app.add_option("--gateways", settings.gateways,
                 "IPv4 addresses; each server's sessions are spread over them")
      ->delimiter(',');
  app.add_flag("--own-addresses", settings.has_own_addresses, "--gateways has one address for each server");
  app.add_flag("--seconds-by-server", settings.seconds_by_server,
               "--json has each server's second_histograms");
  app.add_option("--ports", settings.ports, "One port for each server")->delimiter(',')->required();
  app.add_option("--sessions", settings.sessions, "For each server")->check(CLI::Range(1, 10'000));
  app.add_option("--symbols", settings.symbols, "As the servers were given")
      ->check(CLI::Range(1, 10'000'000));
  app.add_option("--seed", settings.seed);
  app.add_option("--sender-prefix", settings.sender_prefix, "A SenderCompID is this and a number")
      ->check([](const std::string& prefix) { return prefix.size() <= 16 ? "" : "at most 16 characters"; });
  app.add_option("--password", settings.password, "For every Logon, if the servers have --credentials")
      ->check([](const std::string& text) { return text.size() <= 64 ? "" : "at most 64 characters"; });
  app.add_option("--rate", settings.rate, "Requests a second for each server")->check(positive);
  app.add_option("--closed-loop", settings.closed_loop,
                 "Keep from half to all of this many requests in flight for each server; --rate then only "
                 "sizes the book")
      ->check(CLI::Range(0, 1'000'000));
  app.add_option("--warm-up", settings.warm_up_seconds, "Seconds that are checked but not timed")
      ->check(not_negative);
  app.add_option("--seconds", settings.seconds, "After the warm-up; SIGINT or SIGTERM ends them early")
      ->check(positive);
  app.add_option("--start-at", settings.start_at_unix, "Unix time at which the warm-up begins")
      ->check(not_negative);
  app.add_option("--burst-at", settings.burst_at_seconds,
                 "Seconds after the warm-up at which all servers burst")
      ->delimiter(',')
      ->check(not_negative);
  app.add_option("--burst-factor", settings.burst_factor)->check(positive);
  app.add_option("--burst-seconds", settings.burst_seconds)->check(positive);
  app.add_option("--threads", settings.threads, "0 chooses by the rate; a server has at most one");
  app.add_option("--spin", settings.spin, "yes or no; by default, yes with five cores for each server");
  app.add_option("--poll-us", settings.poll_us,
                 "Without spinning, send and read only this often, and up to 4 times less often in a burst")
      ->check(CLI::Range(0, 10'000));
  app.add_option("--timeout", settings.timeout_seconds, "Seconds after which an answer is missing")
      ->check(positive);
  app.add_flag("--reconnect", settings.reconnect, "Move to the next gateway when a connection drops");
  app.add_option("--json", settings.json_path, "Write the full results to this file");
}

Result<std::vector<in_addr>> parse_gateways(const std::vector<std::string>& texts) {
  std::vector<in_addr> gateways;
  for (const std::string& text : texts) {
    if (::inet_pton(AF_INET, text.c_str(), &gateways.emplace_back()) != 1) {
      return fail("--gateways: '{}' is not an IPv4 address", text);
    }
  }
  return gateways;
}

Result<> allow_many_sockets() {
  rlimit limit{};
  if (::getrlimit(RLIMIT_NOFILE, &limit) != 0) return fail_errno("read the limit on open files");
  limit.rlim_cur = limit.rlim_max;
  if (::setrlimit(RLIMIT_NOFILE, &limit) != 0) return fail_errno("raise the limit on open files");
  return {};
}

// The first signal ends the trading, and the checks still run. The second ends the process.
void end_early_on_signals() {
  struct sigaction action{};
  action.sa_handler = [](int) { timetable.end_by(Clock::now()); };
  action.sa_flags = SA_RESETHAND;
  for (const int number : {SIGINT, SIGTERM}) ::sigaction(number, &action, nullptr);
}

void run_on_threads(std::deque<Worker>& workers, void (Worker::*step)()) {
  std::vector<std::jthread> threads;
  threads.reserve(workers.size());
  for (Worker& worker : workers) threads.emplace_back(step, &worker);
}

Result<> start_timetable(const Settings& settings) {
  Time begin = Clock::now();
  if (settings.start_at_unix > 0) {
    const Time wanted = unix_epoch() + from_seconds(settings.start_at_unix);
    if (wanted < begin)
      return fail("--start-at passed {:.3f} s before all had logged on", to_seconds(begin - wanted));
    begin = wanted;
  }
  timetable.start(begin, settings);
  fmt::print("measuring from {:.6f}\n", to_seconds(timetable.measure_from() - unix_epoch()));
  std::fflush(stdout);
  return {};
}

Result<Json> run(const Settings& settings) {
  const std::vector<in_addr> gateways = CCR_TRY(parse_gateways(settings.gateways));
  if (settings.has_own_addresses && gateways.size() != settings.ports.size())
    return fail("--own-addresses needs as many --gateways as --ports");
  CCR_TRY(allow_many_sockets());
  keep_freed_memory();
  prepare_this_threads_heap();
  const Cadence cadence(settings, count_usable_cores());
  std::deque<Worker> workers;
  while (workers.size() < cadence.threads()) workers.emplace_back(settings, cadence, timetable, gateways);
  std::vector<const Worker::Server*> servers;
  servers.reserve(settings.ports.size());
  for (uint32_t index = 0; index < settings.ports.size(); ++index) {
    servers.push_back(&workers[index % workers.size()].add_server(index));
  }

  run_on_threads(workers, &Worker::log_on);
  for (const Worker::Server* server : servers) {
    if (!server->error.empty()) return fail("port {}: {}", server->port, server->error);
  }
  end_early_on_signals();
  CCR_TRY(start_timetable(settings));
  run_on_threads(workers, &Worker::trade);

  std::vector<Outcome> outcomes;
  outcomes.reserve(servers.size());
  for (const Worker::Server* server : servers) {
    outcomes.push_back({server->port, server->traders.measurements(), server->error});
  }
  return summarize(settings, timetable, outcomes,
                   std::ranges::max_element(workers, {}, &Worker::busy_share)->busy_share());
}

Result<> run_and_report(const Settings& settings) {
  Fd json;
  if (!settings.json_path.empty()) {
    json = CCR_TRY(open_file(settings.json_path, O_WRONLY | O_CREAT | O_TRUNC, 0644));
  }
  const Json summary = CCR_TRY(run(settings));
  fmt::print("{}", summary_text(summary));
  if (json) CCR_TRY(write_at(json.get(), as_bytes(summary.dump() + "\n"), 0));
  if (!summary["ok"].get<bool>()) return fail("{}", summary["errors"][0].get<std::string>());
  fmt::print("every answer was right\n");
  return {};
}

}  // namespace
}  // namespace ccr::load

int main(int argc, char** argv) {
  CLI::App app("Trades against FIX matching servers, checks every answer and measures how long each took.");
  app.failure_message(
      [](const CLI::App*, const CLI::Error& error) { return fmt::format("ccr-load: {}\n", error.what()); });
  ccr::load::Settings settings;
  ccr::load::add_options(app, settings);
  CLI11_PARSE(app, argc, argv);
  std::ranges::sort(settings.burst_at_seconds);

  const ccr::Result<> result = ccr::load::run_and_report(settings);
  if (!result) fmt::print(stderr, "ccr-load: {}\n", result.error().message);
  return result ? 0 : 1;
}
