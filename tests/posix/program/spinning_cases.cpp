// A server whose threads hand each line on, and wait for it as the case's name says: a reader, an engine
// and a writer. It answers with the line's number, and crashes on a line with an x. With an X it works for
// long first, and with any other letter for ever.
#include <immintrin.h>
#include <netinet/in.h>
#include <poll.h>
#include <sched.h>
#include <sys/mman.h>

#include <atomic>
#include <chrono>
#include <climits>
#include <thread>

#include "tests/posix/program/cases.h"

namespace cases {
namespace {

enum class Wait { kBlock, kPause, kLoad, kCountedLoad, kClock, kPoll, kYield };

std::atomic<int> read_lines, done_lines, last_client, bad_line;
std::atomic<long> steps_to_die;
volatile long spins;

template <Wait kWait>
void await_change(const std::atomic<int>& word, int old) {
  if (kWait == Wait::kBlock) word.wait(old);
  for (long count = 0; word.load(std::memory_order_acquire) == old;) {
    if (kWait == Wait::kPause) _mm_pause();
    if (kWait == Wait::kPause || kWait == Wait::kCountedLoad) spins = ++count;
    if (kWait == Wait::kClock) spins = std::chrono::steady_clock::now().time_since_epoch().count();
    if (kWait == Wait::kPoll) poll(nullptr, 0, 0);
    if (kWait == Wait::kYield) sched_yield();
  }
}

template <Wait kWait>
void raise(std::atomic<int>& word) {
  ++word;
  if (kWait == Wait::kBlock) word.notify_one();
}

template <Wait kWait>
void serve_in_stages() {
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  const sockaddr_in address{AF_INET, htons(7000)};
  if (bind(listener, reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) return;
  listen(listener, SOMAXCONN);
  const std::jthread engine([] {
    for (int seen = 0;; raise<kWait>(done_lines)) {
      await_change<kWait>(read_lines, seen);
      if (++seen != bad_line) continue;
      for (long step = 0; step < steps_to_die; ++step) spins = step;  // meanwhile earlier lines are answered
    }
  });
  const std::jthread writer([] {
    for (int seen = 0;;) {
      await_change<kWait>(done_lines, seen);
      const std::string reply = std::to_string(++seen) + "\n";
      if (seen == bad_line) std::abort();
      write(last_client, reply.data(), reply.size());
    }
  });
  for (;;) {
    pollfd input{last_client = accept(listener, nullptr, nullptr), POLLIN};
    for (char letter = 0;;) {
      while (poll(&input, 1, kWait == Wait::kPoll ? 0 : -1) == 0) continue;
      if (read(input.fd, &letter, 1) != 1) break;
      if (letter != '\n') {
        steps_to_die = letter == 'x' ? 300'000 : letter == 'X' ? 60'000'000 : LONG_MAX;
        bad_line = read_lines + 1;
      }
      if (letter == '\n') raise<kWait>(read_lines);
    }
  }
}

const Case kServers[] = {{"stages_block", serve_in_stages<Wait::kBlock>},
                         {"stages_pause", serve_in_stages<Wait::kPause>},
                         {"stages_load", serve_in_stages<Wait::kLoad>},
                         {"stages_counted_load", serve_in_stages<Wait::kCountedLoad>},
                         {"stages_clock", serve_in_stages<Wait::kClock>},
                         {"stages_poll", serve_in_stages<Wait::kPoll>},
                         {"stages_yield", serve_in_stages<Wait::kYield>}};

// As a server may for each client. The next line would wait for a second's worth of spins, if those counted
// as a part of this request.
CASE(start_a_spinner) {
  const std::jthread spinner([](const std::stop_token& stop) {
    for (long count = 0; !stop.stop_requested(); _mm_pause()) spins = ++count;
  });
  write(client(), "\n", 1);
  hear();
  note(spins < 2'000'000 ? "soon" : "late");
}

CASE(pin_and_lock) {
  cpu_set_t cores{};
  SHOW(sched_setaffinity(0, sizeof cores, &cores));
  CPU_SET(5, &cores);
  SHOW(sched_setaffinity(0, sizeof cores, &cores));
  SHOW(mlockall(MCL_CURRENT | MCL_FUTURE));
  SHOW(mlockall(MCL_ONFAULT));
}

}  // namespace
}  // namespace cases
