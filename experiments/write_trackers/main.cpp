// Ways to learn which pages a process wrote, timed on the same random stores. journal/write-tracking.md has
// the results. The runtime uses the first. Usage: experiment-write-trackers [GIB]
#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <mutex>
#include <random>
#include <thread>

#include "base/bytes.h"
#include "base/fd.h"
#include "base/mapping.h"
#include "base/page.h"
#include "base/time.h"

namespace ccr::experiment {
namespace {

constexpr size_t kMaxDirty = 2048;

// From Linux 6.7, which is newer than Debian 12's headers.
constexpr uint64_t kFeatureAsyncProtect = 1 << 15;
constexpr uint64_t kScanAndProtect = 1;
constexpr uint64_t kPageIsWritten = 1 << 1;
struct ScanRegion {
  uint64_t start, end, categories;
};
struct ScanRequest {
  uint64_t size, flags, start, end, walk_end, regions, region_count, max_pages, inverted, all_of, any_of,
      returned;
};
constexpr auto kPagemapScan = _IOWR('f', 16, ScanRequest);

// A resident memfd, and the pages of it that were written in this epoch.
class Region {
 public:
  explicit Region(size_t size) : file_(::memfd_create("region", 0)) {
    CCR_CHECK(::ftruncate(file_.get(), static_cast<off_t>(size)) == 0);
    memory_ = Mapping::map(file_.get(), size).value();
    std::memset(memory_.data(), 1, size);
    dirty_.reserve(kMaxDirty);
  }
  virtual ~Region() = default;

  uint8_t* data() const { return memory_.data(); }
  size_t size() const { return memory_.size(); }

  // Returns how many pages were written.
  virtual size_t close_epoch() {
    for (uint8_t* page : dirty_) set_protected(page, kPageSize, true);
    const size_t count = dirty_.size();
    dirty_.clear();
    return count;
  }

 protected:
  virtual void set_protected(uint8_t* start, size_t length, bool protect) {
    uffdio_writeprotect change{{reinterpret_cast<uintptr_t>(start), length},
                               protect ? UFFDIO_WRITEPROTECT_MODE_WP : 0};
    CCR_CHECK(::ioctl(faults_.get(), UFFDIO_WRITEPROTECT, &change) == 0);
  }

  void use_userfaultfd(uint64_t features) {
    faults_ = Fd(static_cast<int>(::syscall(SYS_userfaultfd, O_NONBLOCK | UFFD_USER_MODE_ONLY)));
    uffdio_api api{.api = UFFD_API, .features = features | UFFD_FEATURE_WP_HUGETLBFS_SHMEM};
    uffdio_register range{.range = {reinterpret_cast<uintptr_t>(data()), size()},
                          .mode = UFFDIO_REGISTER_MODE_WP};
    CCR_CHECK(::ioctl(faults_.get(), UFFDIO_API, &api) == 0 &&
              ::ioctl(faults_.get(), UFFDIO_REGISTER, &range) == 0);
    Region::set_protected(data(), size(), true);
  }

  void use_signal(int signal) {
    static Region* current;
    current = this;
    struct sigaction action{};
    action.sa_flags = SA_SIGINFO;
    action.sa_sigaction = [](int, siginfo_t* info, void*) {
      current->open(reinterpret_cast<uintptr_t>(info->si_addr));
    };
    ::sigaction(signal, &action, nullptr);
  }

  void open(uintptr_t address) {
    auto* page = reinterpret_cast<uint8_t*>(address / kPageSize * kPageSize);
    std::memcpy(&pre_images_[dirty_.size() * kPageSize], page, kPageSize);
    dirty_.push_back(page);
    set_protected(page, kPageSize, false);
  }

  int faults() const { return faults_.get(); }

 private:
  Fd file_;
  Mapping memory_;
  Fd faults_;
  std::vector<uint8_t*> dirty_;
  Bytes pre_images_ = Bytes(kMaxDirty * kPageSize);
};

struct SignalRegion : Region {
  explicit SignalRegion(size_t size) : Region(size) {
    use_signal(SIGBUS);
    use_userfaultfd(UFFD_FEATURE_SIGBUS);
  }
};

class ThreadRegion : public Region {
 public:
  explicit ThreadRegion(size_t size) : Region(size) {
    use_userfaultfd(0);
    handler_ = std::jthread([this](const std::stop_token& stop) {
      while (!stop.stop_requested()) handle_fault();
    });
  }

  size_t close_epoch() override {
    const std::lock_guard lock(mutex_);
    return Region::close_epoch();
  }

 private:
  void handle_fault() {
    pollfd ready{faults(), POLLIN};
    uffd_msg message{};
    if (::poll(&ready, 1, 10) != 1 || ::read(faults(), &message, sizeof message) <= 0) return;
    const std::lock_guard lock(mutex_);
    open(message.arg.pagefault.address);
  }

  std::mutex mutex_;
  std::jthread handler_;
};

class MprotectRegion : public Region {
 public:
  explicit MprotectRegion(size_t size) : Region(size) {
    use_signal(SIGSEGV);
    set_protected(data(), size, true);
  }

 private:
  void set_protected(uint8_t* start, size_t length, bool protect) final {
    CCR_CHECK(::mprotect(start, length, protect ? PROT_READ : PROT_READ | PROT_WRITE) == 0);
  }
};

// The kernel resolves each fault itself, so there is no pre-image.
class ScanningRegion : public Region {
 public:
  explicit ScanningRegion(size_t size) : Region(size) { use_userfaultfd(kFeatureAsyncProtect); }

  size_t close_epoch() override {
    const auto start = reinterpret_cast<uintptr_t>(data());
    ScanRequest request{.size = sizeof request,
                        .flags = kScanAndProtect,
                        .start = start,
                        .end = start + size(),
                        .regions = reinterpret_cast<uintptr_t>(found_),
                        .region_count = kMaxDirty,
                        .all_of = kPageIsWritten,
                        .returned = kPageIsWritten};
    const int count = ::ioctl(pagemap_.get(), kPagemapScan, &request);
    CCR_CHECK(count >= 0);
    size_t pages = 0;
    for (const ScanRegion& region : std::span(found_, count))
      pages += (region.end - region.start) / kPageSize;
    return pages;
  }

 private:
  Fd pagemap_{::open("/proc/self/pagemap", O_RDONLY)};
  ScanRegion found_[kMaxDirty] = {};
};

template <typename Tracked>
void measure(std::string_view name, size_t size) {
  Tracked region(size);
  std::mt19937_64 random(1);
  for (const size_t stores : {73, 1831}) {  // 300 MB/s, in epochs of 1 ms and of 25 ms
    std::vector<Duration> pauses(40000 / stores);
    size_t pages = 0;
    const Time start = Clock::now();
    for (Duration& pause : pauses) {
      for (size_t store = 0; store < stores; ++store)
        static_cast<volatile uint8_t*>(region.data())[random() % size] = 2;
      const Time closing = Clock::now();
      pages += region.close_epoch();
      pause = Clock::now() - closing;
    }
    const double per_page = to_seconds(Clock::now() - start) * 1e6 / static_cast<double>(pages);
    std::ranges::sort(pauses);
    fmt::print("{:28} {:5} pages an epoch: {:6.1f} us a page, median pause {:6.2f} ms\n", name, stores,
               per_page, to_seconds(pauses[pauses.size() / 2]) * 1e3);
  }
}

}  // namespace
}  // namespace ccr::experiment

int main(int argc, char** argv) {
  using namespace ccr::experiment;
  const size_t size = (argc > 1 ? std::stoul(argv[1]) : 1) * ccr::kGiB;
  measure<SignalRegion>("userfaultfd, SIGBUS", size);
  measure<ThreadRegion>("userfaultfd, handler thread", size);
  measure<MprotectRegion>("mprotect, SIGSEGV", size);
  measure<ScanningRegion>("async protect, PAGEMAP_SCAN", size);
}
