#include "base/shortage.h"

#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <algorithm>
#include <atomic>
#include <fstream>

#include "base/file.h"
#include "base/time.h"

namespace ccr {
namespace {

constexpr Duration kLogInterval = 10s;
constexpr int64_t kSpareDescriptors = 64;
constexpr int64_t kSpareMaps = 1024;  // without a map, even malloc fails

constexpr std::array<std::string_view, kResources.size()> kNames{"descriptors", "threads", "memory",
                                                                 "watches"};

struct Tally {
  std::atomic<uint64_t> count;
  std::atomic<Time> next_log;
};

Tally& tally_of(Resource resource) {
  static std::array<Tally, kResources.size()> tallies;
  return tallies.at(static_cast<size_t>(resource));
}

Result<> check_spare(int64_t used, int64_t limit, int64_t wanted, std::string_view what, int code) {
  if (limit - used >= wanted) return {};
  const Error error{fmt::format("too few {} are left: {} of {} are in use, and {} must stay free", what, used,
                                limit, wanted),
                    code};
  return noted(tl::unexpected(error));
}

Result<> check_descriptors() {
  rlimit limit{};
  if (::getrlimit(RLIMIT_NOFILE, &limit) != 0) return fail_errno("cannot read the limit on open files");
  const int64_t used = std::ssize(CCR_TRY(list_directory("/proc/self/fd")));
  return check_spare(used, static_cast<int64_t>(limit.rlim_cur), kSpareDescriptors, "descriptors", EMFILE);
}

Result<> check_maps() {
  int64_t limit = 0;
  std::ifstream maps("/proc/self/maps");
  if (!maps || !(std::ifstream("/proc/sys/vm/max_map_count") >> limit))
    return noted(fail_errno("cannot count memory maps"));
  const int64_t used = std::count(std::istreambuf_iterator<char>(maps), {}, '\n');
  return check_spare(used, limit, kSpareMaps, "memory maps (vm.max_map_count)", ENOMEM);
}

}  // namespace

std::string_view name_of(Resource resource) { return kNames.at(static_cast<size_t>(resource)); }

std::optional<Resource> resource_behind(int errno_value) {
  if (errno_value == EMFILE || errno_value == ENFILE) return Resource::kDescriptors;
  if (errno_value == ENOMEM) return Resource::kMemory;
  return std::nullopt;
}

void note_shortage(Resource resource, std::string_view refused) {
  Tally& tally = tally_of(resource);
  const uint64_t count = ++tally.count;
  const Time now = Clock::now();
  Time due = tally.next_log;
  if (now >= due && tally.next_log.compare_exchange_strong(due, now + kLogInterval))
    spdlog::warn("short of {}: {} ({} refused so far)", name_of(resource), refused, count);
}

tl::unexpected<Error> noted(tl::unexpected<Error> failure) {
  const Error& error = failure.value();
  if (const std::optional<Resource> resource = resource_behind(error.code))
    note_shortage(*resource, error.message);
  return failure;
}

uint64_t shortages_of(Resource resource) { return tally_of(resource).count; }

Result<> check_spare_resources() { return check_descriptors().and_then(check_maps); }

}  // namespace ccr
