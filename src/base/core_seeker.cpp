#include "base/core_seeker.h"

#include <fmt/format.h>
#include <sched.h>

#include <fstream>
#include <string>
#include <utility>

namespace ccr {
namespace {

constexpr Duration kSampleInterval = 8ms;  // two ticks of a usual kernel
constexpr double kMostWaitingPart = 0.4;

// The 39th field of the file, whose second is a name in brackets. Negative if it cannot be read.
int core_of(int thread) {
  if (thread == 0) return ::sched_getcpu();
  std::string line;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", thread)), line, '\0');
  size_t space = line.rfind(") ");
  for (int field = 2; field < 39 && space != std::string::npos; ++field) space = line.find(' ', space + 1);
  return space == std::string::npos ? -1 : std::atoi(&line[space]);
}

}  // namespace

CoreSeeker::CoreSeeker(int thread) : thread_(thread), cpu_wait_(thread) {}

bool CoreSeeker::step(Time now) {
  if (now - sampled_ < kSampleInterval) return false;
  const Duration elapsed = now - std::exchange(sampled_, now);
  const Duration total = cpu_wait_.total();
  const Duration waited = total - std::exchange(waited_, total);
  return to_seconds(waited) > kMostWaitingPart * to_seconds(elapsed) && move();
}

// The kernel takes the other cores in turn. Naming one could leave this thread behind a real-time one, unable
// to give itself the rest back.
bool CoreSeeker::move() const {
  cpu_set_t allowed{};
  if (::sched_getaffinity(thread_, sizeof allowed, &allowed) != 0 || CPU_COUNT(&allowed) < 2) return false;
  const int core = core_of(thread_);
  if (core < 0) return false;
  cpu_set_t others = allowed;
  CPU_CLR(core, &others);
  return ::sched_setaffinity(thread_, sizeof others, &others) == 0 &&
         ::sched_setaffinity(thread_, sizeof allowed, &allowed) == 0;
}

}  // namespace ccr
