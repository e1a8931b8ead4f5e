// Ways to get a store past a write-protected page, timed in turns. journal/write-tracking.md has the results.
// It leaves out the copy and the diff, and counts the faults that the kernel resolves itself.
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#include <array>
#include <csignal>
#include <cstring>
#include <random>

#include "base/bytes.h"
#include "base/fd.h"
#include "base/mapping.h"
#include "base/page.h"
#include "base/time.h"

namespace ccr::experiment {
namespace {

constexpr size_t kSize = 512 * kMiB;
constexpr size_t kStoresInEpoch = 50;
constexpr size_t kEpochs = 600;
constexpr int kStoreLength = 3;  // of the instruction in run_epoch

enum class Way : uint8_t { kOpen, kOpenAndPopulate, kStoreInHandler };

struct Trial {
  Way way;
  std::string_view name;
  Duration time{};
  long minor_faults = 0;
};

Fd faults;
Mapping view, alias;
Way way;

void set_protected(const uint8_t* start, size_t length, bool protect) {
  uffdio_writeprotect change{{reinterpret_cast<uintptr_t>(start), length},
                             protect ? UFFDIO_WRITEPROTECT_MODE_WP : UFFDIO_WRITEPROTECT_MODE_DONTWAKE};
  CCR_CHECK(::ioctl(faults.get(), UFFDIO_WRITEPROTECT, &change) == 0);
}

void on_fault(int /*signal*/, siginfo_t* info, void* context) {
  auto* page = static_cast<uint8_t*>(info->si_addr);
  if (way == Way::kStoreInHandler) {
    alias.data()[page - view.data()] = 1;
    static_cast<ucontext_t*>(context)->uc_mcontext.gregs[REG_RIP] += kStoreLength;
    return;
  }
  set_protected(page, kPageSize, false);
  if (way == Way::kOpenAndPopulate) ::madvise(page, kPageSize, MADV_POPULATE_WRITE);
}

void set_up() {
  const Fd file(::memfd_create("region", 0));
  CCR_CHECK(::ftruncate(file.get(), kSize) == 0);
  for (Mapping* mapping : {&view, &alias}) {
    *mapping = Mapping::map(file.get(), kSize).value();
    std::memset(mapping->data(), 1, kSize);
  }
  faults = Fd(static_cast<int>(::syscall(SYS_userfaultfd, UFFD_USER_MODE_ONLY)));
  uffdio_api api{.api = UFFD_API, .features = UFFD_FEATURE_SIGBUS | UFFD_FEATURE_WP_HUGETLBFS_SHMEM};
  uffdio_register range{.range = {reinterpret_cast<uintptr_t>(view.data()), kSize},
                        .mode = UFFDIO_REGISTER_MODE_WP};
  CCR_CHECK(::ioctl(faults.get(), UFFDIO_API, &api) == 0 &&
            ::ioctl(faults.get(), UFFDIO_REGISTER, &range) == 0);
  set_protected(view.data(), kSize, true);
  struct sigaction action{};
  action.sa_flags = SA_SIGINFO;
  action.sa_sigaction = on_fault;
  ::sigaction(SIGBUS, &action, nullptr);
}

void run_epoch(std::mt19937_64& random) {
  std::array<uint8_t*, kStoresInEpoch> pages{};
  for (uint8_t*& page : pages) {
    page = view.data() + random() % (kSize / kPageSize) * kPageSize;
    asm volatile("movb $1, (%0)" : : "D"(page) : "memory");
  }
  if (way == Way::kStoreInHandler) return;
  for (const uint8_t* page : pages) set_protected(page, kPageSize, true);
}

long minor_faults() {
  rusage usage{};
  ::getrusage(RUSAGE_SELF, &usage);
  return usage.ru_minflt;
}

void compare() {
  Trial trials[] = {{Way::kOpen, "unprotect"},
                    {Way::kOpenAndPopulate, "unprotect and populate"},
                    {Way::kStoreInHandler, "store in the handler"}};
  std::mt19937_64 random(1);
  for (size_t epoch = 0; epoch < kEpochs; ++epoch) {
    for (Trial& trial : trials) {
      way = trial.way;
      const long faults_before = minor_faults();
      const Time start = Clock::now();
      run_epoch(random);
      trial.time += Clock::now() - start;
      trial.minor_faults += minor_faults() - faults_before;
    }
  }
  constexpr double kStores = kEpochs * kStoresInEpoch;
  for (const Trial& trial : trials) {
    fmt::print("{:24} {:5.2f} us and {:.2f} minor faults a store\n", trial.name,
               to_seconds(trial.time) * 1e6 / kStores, static_cast<double>(trial.minor_faults) / kStores);
  }
}

}  // namespace
}  // namespace ccr::experiment

int main() {
  ccr::experiment::set_up();
  ccr::experiment::compare();
}
