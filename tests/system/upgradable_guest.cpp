// A counter that can be upgraded, and can be told to fail at that. It answers each line with its first
// argument and a number. It is built twice, with globals of two sizes.
#include <ccr/guest.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <string>
#include <string_view>

namespace {

struct State {
  uint64_t count = 0;
  uint64_t ticks = 0;
  uint64_t closes = 0;
  ccr_conn last = 0;
};

State state;
[[gnu::used]] volatile char padding[PADDING] = {1};
std::string label;
std::string fault;
void* ballast = nullptr;

void say(ccr_conn conn, uint64_t number) {
  char line[64];
  ccr_send(conn, line, std::snprintf(line, sizeof line, "%s %lu\n", label.c_str(), number));
}

uint64_t fill_heap() {
  uint64_t bytes = 0;
  for (size_t size = 1 << 20; size >= sizeof ballast; size /= 2) {
    for (void* more = nullptr; (more = std::malloc(size)) != nullptr; bytes += size) {
      *static_cast<void**>(more) = ballast;
      ballast = more;
    }
  }
  return bytes >> 20;
}

}  // namespace

void ccr_on_start(int /*argc*/, char** argv) {
  label = argv[1];
  if (!label.ends_with(".txt")) return;
  std::ifstream file(label, std::ios::ate);
  if (file.seekg(-5, std::ios::cur) && file.rdbuf()->in_avail() != 5) std::abort();
  file >> label;
}

void ccr_on_data(ccr_conn conn, const void* data, size_t size) {
  const std::string_view line(static_cast<const char*>(data), size - 2);
  state.last = conn;
  if (line == "add") return say(conn, ++state.count);
  if (line == "id") return say(conn, conn);
  if (line == "ticks") return say(conn, state.ticks);
  if (line == "closes") return say(conn, state.closes);
  if (line == "fill") return say(conn, fill_heap());
  if (line == "open") return say(conn, std::ifstream("label.txt").is_open() ? 1 : 0);
  fault = line;
  if (line == "tick" || line == "halt") ccr_set_timer(50'000'000);
  say(conn, 0);
}

void ccr_on_close(ccr_conn /*conn*/) { ++state.closes; }

void ccr_on_timer() {
  if (fault == "halt" || label == "doomed") std::abort();
  ++state.ticks;
  ccr_set_timer(10'000'000);
}

void ccr_on_save() {
  ccr_save(&state, sizeof state);
  state.count = 1'000'000;  // against the rule, which must not reach the workload
  if (fault == "crash in save") std::abort();
  if (fault == "hang in save") ::sleep(60);
}

// The second argument is how many milliseconds it takes.
void ccr_on_load(int argc, char** argv) {
  ccr_on_start(argc, argv);
  State saved;
  if (ccr_load(&saved, sizeof saved) != sizeof saved || ccr_load(&state, 1) != 0 || label == "refuse") {
    std::puts("not for me");
    std::exit(3);
  }
  state = saved;
  if (argc > 2) ::usleep(std::atoi(argv[2]) * 1000);
  if (label == "chatty") std::fputs("loaded all of it\n", stderr);
  if (label == "greet") say(state.last, state.count);
}
