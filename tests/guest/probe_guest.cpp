// A guest that does as it is told. Each input is one command: a name and up to two numbers. Its first
// argument, if any, is run as a command at the start.
#undef NDEBUG
#include <ccr/guest.h>
#include <fcntl.h>
#include <malloc.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/random.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/sysinfo.h>
#include <sys/time.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cassert>
#include <cstring>
#include <map>
#include <random>
#include <sstream>
#include <thread>
#include <utility>
#include <vector>

// NOLINTBEGIN(bugprone-reserved-identifier): the linker chose these names
static time_t wall_clock_error = 0;  // in seconds, as this process and its runtime see the machine's clock
extern "C" int __real___clock_gettime(clockid_t clock, timespec* time);
extern "C" int __wrap___clock_gettime(clockid_t clock, timespec* time) {
  const int result = __real___clock_gettime(clock, time);
  if (clock == CLOCK_REALTIME) time->tv_sec += wall_clock_error;
  return result;
}
// NOLINTEND(bugprone-reserved-identifier)

namespace {

constexpr size_t kPage = 4096;
constexpr size_t kArenaSize = 512 * kPage;

struct Block {
  uint8_t* data;
  size_t size;
  uint8_t fill;
};

// Every change to the arena is also made to its twin, by plain stores alone.
alignas(kPage) uint8_t arena[kArenaSize];
std::vector<uint8_t> twin(kArenaSize);
std::array<Block, 2000> blocks;
std::vector<void*> hoard;
ccr_conn client;
std::string timer_command;
std::string history;

void reply(const std::string& text) { ccr_send(client, text.data(), text.size()); }

size_t random_size(std::mt19937_64& random, int max_bits) {
  return 1 + random() % (size_t{1} << random() % max_bits);
}

void scribble(uint64_t seed, uint64_t steps) {
  std::mt19937_64 random(seed);
  while (steps-- > 0) {
    const size_t size = random_size(random, 17);
    const size_t to = random() % (kArenaSize - size);
    const size_t near = std::min(to - std::min(to, size) + random() % (2 * size), kArenaSize - size);
    const size_t from = random() % 2 == 0 ? near : random() % (kArenaSize - size);
    const uint64_t word = random();
    const bool declared = random() % 3 != 0;
    const auto move = [declared](void* target, const void* source, size_t length) {
      declared ? ccr_store(target, source, length) : void(std::memmove(target, source, length));
    };
    move(arena + from, &word, std::min(size, sizeof word));
    move(arena + to, arena + from, size);
    std::memmove(&twin[from], &word, std::min(size, sizeof word));
    std::memmove(&twin[to], &twin[from], size);
  }
  assert(std::memcmp(arena, twin.data(), kArenaSize) == 0);
}

bool is_filled(const uint8_t* data, size_t size, uint8_t fill) {
  return std::all_of(data, data + size, [fill](uint8_t byte) { return byte == fill; });
}

void churn(uint64_t seed, uint64_t steps) {
  std::mt19937_64 random(seed);
  while (steps-- > 0) {
    Block& block = blocks[random() % blocks.size()];
    assert(is_filled(block.data, block.size, block.fill));
    const size_t size = random_size(random, 19);
    const uint64_t way = random() % 4;
    const size_t alignment = way == 0 ? size_t{1} << random() % 17 : 16;
    if (way != 1) std::free(block.data);
    block.data = static_cast<uint8_t*>(way == 0   ? std::aligned_alloc(alignment, size)
                                       : way == 1 ? std::realloc(block.data, size)
                                       : way == 2 ? std::calloc(size, 1)
                                                  : std::malloc(size));
    assert(block.data != nullptr && reinterpret_cast<uintptr_t>(block.data) % alignment == 0);
    assert(malloc_usable_size(block.data) >= size);
    assert(way != 1 || is_filled(block.data, std::min(size, block.size), block.fill));
    assert(way != 2 || is_filled(block.data, size, 0));
    block.size = size;
    block.fill = static_cast<uint8_t>(random());
    std::memset(block.data, block.fill, size);
  }
}

// Takes up to `count` allocations, marks each page of them, and replies with how many it got.
void take(uint64_t size, uint64_t count) {
  hoard.reserve(hoard.size() + count);
  uint64_t taken = 0;
  for (; taken < count; ++taken) {
    auto* memory = static_cast<uint8_t*>(std::malloc(size));
    if (memory == nullptr) break;
    for (size_t offset = 0; offset < size; offset += kPage)
      memory[offset] = static_cast<uint8_t>(offset / kPage | 1);
    hoard.push_back(memory);
  }
  reply(std::to_string(taken));
}

void release_hoard() {
  for (void* memory : hoard) std::free(memory);
  hoard.clear();
}

// Changes the first bytes of each page of the first allocation, again and again.
void sweep(uint64_t passes, uint64_t bytes) {
  auto* memory = static_cast<uint8_t*>(hoard.at(0));
  const size_t size = malloc_usable_size(memory);
  std::mt19937_64 random(memory[0]);
  while (passes-- > 0) {
    for (size_t page = 0; page < size / kPage; ++page) {
      for (size_t offset = 0; offset < bytes; offset += sizeof(uint64_t)) {
        const uint64_t word = random();
        std::memcpy(memory + page * kPage + offset, &word, sizeof word);
      }
    }
  }
}

// Stores to each page of the first allocation what it holds already, again and again. Only then does it
// change them, and crash.
void retouch_and_abort() {
  auto* memory = static_cast<volatile uint8_t*>(hoard.at(0));
  const size_t size = malloc_usable_size(hoard[0]);
  for (const int step : {0, 0, 0, 0, 0, 0, 1}) {
    for (size_t offset = 0; offset < size; offset += kPage) memory[offset] = memory[offset] + step;
  }
  std::abort();
}

// Adds to words all over the first allocation, as a rehash does. One store in 16 is declared.
void scatter(uint64_t stores, uint64_t step) {
  auto* words = static_cast<volatile uint64_t*>(hoard.at(0));
  const size_t count = malloc_usable_size(hoard[0]) / sizeof *words;
  for (std::mt19937_64 random(stores); stores > 0; --stores) {
    volatile uint64_t& word = words[random() % count];
    const uint64_t value = word + step;
    if (stores % 16 == 0) {
      ccr_store(const_cast<uint64_t*>(&word), &value, sizeof value);
    } else {
      word = value;
    }
  }
}

// Writes to every other page: by plain stores, or by declared ones.
void stripe(uint64_t pages, uint64_t declared) {
  for (size_t page = 0; page < pages; ++page) {
    const uint8_t value = arena[2 * page * kPage] + 1;
    declared != 0 ? ccr_store(&arena[2 * page * kPage], &value, 1) : void(arena[2 * page * kPage] = value);
  }
}

// Stores one word to each of some random pages, between a comparison and the use of its flag, and with a
// value waiting in a vector register. Some words cross into the next page.
void dot(uint64_t seed, uint64_t steps) {
  std::mt19937_64 random(seed);
  while (steps-- > 0) {
    const size_t to = random() % (kArenaSize - 2 * kPage) | (random() % 4 == 0 ? kPage - 8 : 0);
    const uint64_t word = random(), other = random();
    uint64_t kept = 0;
    bool below = false;
    asm volatile("movq %[other], %%xmm9; cmp %[other], %[word]; mov %[word], (%[to]); movq %%xmm9, %[kept]"
                 : [kept] "=r"(kept), "=@ccb"(below)
                 : [word] "r"(word), [other] "r"(other), [to] "r"(arena + to)
                 : "xmm9", "memory");
    assert(kept == other && below == (word < other));
    std::memmove(&twin[to], &word, sizeof word);
  }
  assert(std::memcmp(arena, twin.data(), kArenaSize) == 0);
}

void send_pattern(uint64_t size) {
  std::string text(size, '\0');
  for (size_t index = 0; index < size; ++index) text[index] = static_cast<char>('a' + index % 23);
  reply(text);
}

int recurse(int depth) {
  volatile int frame[100] = {depth};
  return depth < 0 ? 0 : recurse(depth + 1) + frame[0];
}

void free_twice() {
  void* volatile memory = std::malloc(10);
  std::free(memory);
  std::free(memory);
}

// Each answer goes to a page that nothing has written.
void ask_kernel() {
  auto* used = reinterpret_cast<timespec*>(arena + 2 * kPage);
  auto* now = reinterpret_cast<timeval*>(arena + 4 * kPage);
  auto* machine = reinterpret_cast<struct sysinfo*>(arena + 6 * kPage);
  auto* names = reinterpret_cast<utsname*>(arena + 8 * kPage);
  const bool answered = clock_gettime(CLOCK_PROCESS_CPUTIME_ID, used) == 0 &&
                        used->tv_sec + used->tv_nsec > 0 && syscall(SYS_gettimeofday, now, nullptr) == 0 &&
                        now->tv_sec > 0 && sysinfo(machine) == 0 && machine->totalram > 0 &&
                        uname(names) == 0;
  reply(answered ? names->sysname : "no answer");
}

// The same for the calls that libc usually answers by itself, or whose answers vary in size.
void ask_kernel_more() {
  auto* resolution = reinterpret_cast<timespec*>(arena + 2 * kPage);
  auto* now = reinterpret_cast<time_t*>(arena + 4 * kPage);
  auto* cpu = reinterpret_cast<unsigned*>(arena + 6 * kPage);
  auto* allowed = reinterpret_cast<cpu_set_t*>(arena + 8 * kPage);
  unsigned same_cpu = 0;
  std::string failed;
  if (syscall(SYS_clock_getres, CLOCK_MONOTONIC, resolution) != 0 || resolution->tv_nsec == 0)
    failed += " clock_getres";
  if (const long seconds = syscall(SYS_time, now); seconds <= 0 || seconds != *now) failed += " time";
  if (syscall(SYS_getcpu, cpu, nullptr, nullptr) != 0) failed += " getcpu";
  if (syscall(SYS_getcpu, &same_cpu, arena + 10 * kPage, nullptr) != 0) failed += " getcpu's node";
  if (sched_getaffinity(0, sizeof *allowed, allowed) != 0 || CPU_COUNT(allowed) == 0)
    failed += " sched_getaffinity";
  reply("failed:" + failed);
}

void sleep_with_remainder(long call) {
  const timespec length{.tv_sec = 0, .tv_nsec = 200'000'000};
  void* remainder = arena + 2 * kPage;
  reply(std::to_string(call == SYS_nanosleep ? syscall(call, &length, remainder)
                                             : syscall(call, CLOCK_MONOTONIC, 0, &length, remainder)));
}

using Number = uint64_t;
const std::map<std::string, void (*)(Number, Number)> kCommands = {
    {"nothing", [](Number, Number) {}},
    {"scribble", scribble},
    {"dot", dot},
    {"churn", churn},
    {"take", take},
    {"release", [](Number, Number) { release_hoard(); }},
    {"stripe", stripe},
    {"sweep", sweep},
    {"scatter", scatter},
    {"there-and-back",
     [](Number, Number) {
       for (const int step : {1, -1}) static_cast<volatile uint8_t&>(arena[0]) = arena[0] + step;
     }},
    {"send", [](Number size, Number) { send_pattern(size); }},
    {"send-for-ever",
     [](Number, Number) {
       for (;; usleep(1000)) send_pattern(100'000);
     }},
    {"send-and-abort", [](Number size, Number) { stripe(100, 0), send_pattern(size), std::abort(); }},
    {"send-to", [](Number connection, Number) { ccr_send(connection, "hello", 5); }},
    {"close", [](Number connection, Number) { ccr_close(connection), history += "asked "; }},
    {"history", [](Number, Number) { reply(std::exchange(history, {})); }},
    {"now", [](Number, Number) { reply(std::to_string(ccr_now_ns())); }},
    {"wall-ahead", [](Number seconds, Number) { wall_clock_error = static_cast<time_t>(seconds); }},
    {"random", [](Number size, Number) { reply(std::to_string(getrandom(arena + 100, size, 0))); }},
    {"ask-kernel", [](Number, Number) { ask_kernel(); }},
    {"ask-kernel-more", [](Number, Number) { ask_kernel_more(); }},
    {"sleep", [](Number call, Number) { sleep_with_remainder(static_cast<long>(call)); }},
    {"print", [](Number number, Number) { std::printf("number %lu\n", number); }},
    {"perror", [](Number, Number) { errno = EPERM, std::perror("config"), reply("done"); }},
    {"read-file", [](Number, Number) { reply(std::to_string(open("/dev/null", O_RDONLY))); }},
    {"write-file", [](Number, Number) { open("/dev/null", O_WRONLY); }},
    {"socket", [](Number, Number) { socket(AF_UNIX, SOCK_STREAM, 0); }},
    {"fork", [](Number, Number) { fork(); }},
    {"thread", [](Number, Number) { std::thread([] {}).join(); }},
    {"mmap",
     [](Number, Number) { hoard.push_back(mmap(nullptr, kPage, PROT_READ, MAP_SHARED | MAP_ANON, -1, 0)); }},
    {"discard", [](Number, Number) { madvise(arena, kPage, MADV_REMOVE); }},
    {"unprotect", [](Number, Number) { mprotect(arena, kPage, PROT_READ | PROT_WRITE); }},
    {"flip",
     [](Number allocation, Number offset) { static_cast<uint8_t*>(hoard[allocation])[offset] ^= 0xff; }},
    {"exit", [](Number status, Number) { std::exit(static_cast<int>(status)); }},
    {"_exit", [](Number status, Number) { _exit(static_cast<int>(status)); }},
    {"throw", [](Number, Number) { throw std::runtime_error("on purpose"); }},
    {"assert", [](Number value, Number) { assert(value == 1); }},
    {"poke", [](Number address, Number) { *reinterpret_cast<volatile int*>(address) = 1; }},
    {"recurse", [](Number, Number) { recurse(0); }},
    {"free-twice", [](Number, Number) { free_twice(); }},
    {"hang",
     [](Number, Number) {
       for (;;) sched_yield();
     }},
};

// "after NS COMMAND" runs the command from the timer.
void run(const std::string& command) {
  std::istringstream words(command);
  std::string name;
  Number first = 0, second = 0;
  words >> name >> first;
  if (name == "after") {
    std::getline(words, timer_command);
    return ccr_set_timer(first);
  }
  words >> second;
  kCommands.at(name)(first, second);
}

}  // namespace

void ccr_on_start(int argc, char** argv) {
  if (argc > 1) run(argv[1]);
}

void ccr_on_open(ccr_conn conn) { history += "open " + std::to_string(conn) + " "; }
void ccr_on_close(ccr_conn conn) { history += "close " + std::to_string(conn) + " "; }
void ccr_on_timer() { run(std::string(timer_command)); }

void ccr_on_data(ccr_conn conn, const void* data, size_t size) {
  client = conn;
  const std::string_view command(static_cast<const char*>(data), size);
  if (command == "retouch-and-abort") retouch_and_abort();  // parsing it would change the state
  run(std::string(command));
}
