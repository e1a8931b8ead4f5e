// A table of lines whose heap an upgrade can keep, and which can be told to break the rules for that. It
// answers each line with its first argument and a number. It is built twice, with globals of two sizes.
#include <ccr/guest.h>

#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <map>
#include <random>
#include <string>
#include <string_view>
#include <vector>

namespace {

constexpr size_t kScratchBytes = 2 << 20;

struct State {
  uint64_t count = 0;
  std::map<uint64_t, std::string> lines;  // each is its key's last digit, over and over
};

[[gnu::used]] volatile char padding[PADDING] = {1};
const std::vector<std::string> kFromConstructor(100, std::string(300, 'c'));
State* state = nullptr;
std::string label;
ccr_conn last = 0;
void* volatile last_filled = nullptr;  // or the compiler would allocate nothing

void say(ccr_conn conn, uint64_t number) {
  const std::string line = label + " " + std::to_string(number) + "\n";
  ccr_send(conn, line.data(), line.size());
}

// Frees and allocates in many sizes, so that memory which two owners shared would soon show.
void churn() {
  std::mt19937_64 random(state->count);
  for (int step = 0; step < 2000; ++step) {
    const uint64_t key = random() % 3000;
    const size_t size = random() % (step % 100 == 0 ? 100'000 : 2000);
    if (state->lines.erase(key) == 0) state->lines[key].assign(size, static_cast<char>('0' + key % 10));
  }
}

// Aborts at what an earlier program has left there.
void* take_zeros(size_t size) {
  auto* const memory = static_cast<char*>(std::calloc(size, 1));
  for (size_t offset = 0; memory != nullptr && offset < size; offset += 4096) {
    if (static_cast<volatile char*>(memory)[offset] != 0) std::abort();
  }
  return memory;
}

// Takes all of the heap, for good. Returns its size in MiB.
uint64_t fill() {
  uint64_t bytes = 0;
  for (size_t size = 1 << 20; size >= 4096; size /= 2) {
    while (void* memory = take_zeros(size)) {
      last_filled = memory;
      bytes += size;
    }
  }
  return bytes >> 20;
}

uint64_t count_damage() {
  uint64_t damaged = kFromConstructor == std::vector(100, std::string(300, 'c')) ? 0 : 1;
  for (const auto& [key, line] : state->lines)
    damaged += line.find_first_not_of(static_cast<char>('0' + key % 10)) == std::string::npos ? 0 : 1;
  return damaged;
}

}  // namespace

void ccr_on_start(int /*argc*/, char** argv) {
  label = argv[1];
  state = new State;
}

void ccr_on_data(ccr_conn conn, const void* data, size_t size) {
  const std::string_view line(static_cast<const char*>(data), size - 2);
  last = conn;
  if (line == "lines") return say(conn, state->lines.size());
  if (line == "damage") return say(conn, count_damage());
  if (line == "fill") return say(conn, fill());
  if (line == "churn") churn();
  say(conn, ++state->count);
}

// The lines are left out, which shows that this way was taken.
void ccr_on_save() { ccr_save(&state->count, sizeof state->count); }

void ccr_on_load(int argc, char** argv) {
  ccr_on_start(argc, argv);
  ccr_load(&state->count, sizeof state->count);
}

void ccr_on_save_roots() {
  for (volatile bool hangs = label == "stuck"; hangs;) continue;
  ccr_save(static_cast<const void*>(&state), sizeof(void*));
  ccr_save(&last, sizeof last);
}

void ccr_on_load_roots(int /*argc*/, char** argv) {
  label = argv[1];
  ccr_load(static_cast<void*>(&state), sizeof(void*));
  ccr_load(&last, sizeof last);
  if (label == "decline") std::exit(std::puts("another layout"));
  for (volatile bool hangs = label == "hang"; hangs;) continue;
  if (label == "write") state->count = 0;
  if (label == "free") std::free(state);
  if (label == "scratch") {
    void* volatile memory = take_zeros(kScratchBytes);
    std::memset(memory, 's', kScratchBytes);
    std::free(memory);
  }
  if (label == "greet") say(last, 0);
}
