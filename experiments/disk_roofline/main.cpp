// What a disk alone takes for a durable append, while several logs append back to back and nothing else runs.
// Usage: experiment-disk-roofline DIR LOGS:KIB... journal/lone-request.md has the figures.
#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <latch>
#include <thread>

#include "base/file.h"
#include "base/mapping.h"
#include "base/time.h"

namespace ccr {
namespace {

constexpr size_t kWrittenBefore = 4 * kMiB;
constexpr Duration kRunTime = 400ms;

struct Way {
  const char* name;
  bool overwrites;
  enum class Sync : uint8_t { kNone, kLog, kBystander } sync;
};
// On ext4, syncing a clean file flushes the disk and skips the log's timestamps. No document promises that.
constexpr std::array<Way, 4> kWays = {{{"unsynced", true, Way::Sync::kNone},
                                       {"no-inode", true, Way::Sync::kBystander},
                                       {"reused", true, Way::Sync::kLog},
                                       {"fresh", false, Way::Sync::kLog}}};

std::vector<Duration> append(const Path& folder, const Way& way, size_t size, std::latch& ready) {
  const Fd log = open_file(folder, O_TMPFILE | O_WRONLY | O_DIRECT).value();
  const Fd bystander = open_file(folder, O_RDONLY).value();
  const Mapping memory = Mapping::map(-1, kWrittenBefore).value();
  std::fill_n(memory.data(), kWrittenBefore, 1);
  CCR_CHECK(::fallocate(log.get(), 0, 0, way.overwrites ? kWrittenBefore : 64 * kMiB) == 0);
  if (way.overwrites) CCR_CHECK(write_at(log.get(), {memory.data(), kWrittenBefore}, 0));
  CCR_CHECK(::fsync(log.get()) == 0);
  ready.arrive_and_wait();

  std::vector<Duration> times;
  uint64_t offset = 0;
  for (Time began = Clock::now(), end = began + kRunTime; began < end; began += times.back()) {
    if (way.overwrites && offset + size > kWrittenBefore) offset = 0;
    CCR_CHECK(write_at(log.get(), {memory.data(), size}, std::exchange(offset, offset + size)));
    if (way.sync != Way::Sync::kNone)
      CCR_CHECK(::fdatasync((way.sync == Way::Sync::kLog ? log : bystander).get()) == 0);
    times.push_back(Clock::now() - began);
  }
  return times;
}

void measure(const Path& folder, const Way& way, size_t logs, size_t size) {
  std::vector<std::vector<Duration>> each(logs);
  std::latch ready(std::ssize(each));
  std::vector<std::jthread> threads;
  threads.reserve(logs);
  for (auto& times : each) threads.emplace_back([&] { times = append(folder, way, size, ready); });
  threads.clear();
  std::vector<Duration> all;
  for (const auto& times : each) all.insert(all.end(), times.begin(), times.end());
  std::ranges::sort(all);
  fmt::print(" {} {}/{}", way.name, all[all.size() / 2] / 1us, all[all.size() * 99 / 100] / 1us);
}

}  // namespace
}  // namespace ccr

int main(int argc, char** argv) {
  for (int at = 2; at < argc; ++at) {
    const std::string shape = argv[at];
    const size_t size = std::stoul(shape.substr(shape.find(':') + 1)) * ccr::kKiB;
    fmt::print("{} p50/p99 us:", shape);
    for (const ccr::Way& way : ccr::kWays) ccr::measure(argv[1], way, std::stoul(shape), size);
    fmt::print("\n");
  }
}
