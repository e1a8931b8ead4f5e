// Measures the guest runtime alone: stores, epoch pauses, memory, a death, a resume, and the allocator.
#include <malloc.h>
#include <poll.h>
#include <sys/mman.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <fstream>
#include <thread>

#include "bench/runtime/work.h"
#include "channel/guest_process.h"

namespace ccr::bench {
namespace {

using channel::GuestProcess;

double microseconds(Duration duration) { return to_seconds(duration) * 1e6; }

Duration cpu_time(int pid) {
  clockid_t clock{};
  timespec time{};
  CCR_CHECK(::clock_getcpuclockid(pid, &clock) == 0 && ::clock_gettime(clock, &time) == 0);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

// Resident memory of the guest's mappings, all but the two views of its image.
double overhead_mib(int pid) {
  std::ifstream maps(fmt::format("/proc/{}/smaps", pid));
  double kib = 0;
  bool is_image = false;
  for (std::string line; std::getline(maps, line);) {
    if (line.find('-') < line.find(' ')) is_image = line.find("bench-image") != std::string::npos;
    if (!is_image && line.starts_with("Rss:")) kib += std::stod(line.substr(4));
  }
  return kib / 1024;
}

class Bench {
 public:
  Result<> start(uint64_t resident_bytes) {
    options_.program = std::filesystem::read_symlink("/proc/self/exe").string() + "-guest";
    options_.heap_bytes = 17 * kGiB;
    const Bytes elf = CCR_TRY(read_file(options_.program, kGiB));
    const auto program = CCR_TRY(channel::inspect_program(elf));
    options_.image_fd = image_.get();
    if (::ftruncate(image_.get(), static_cast<off_t>(channel::image_size(program, options_.heap_bytes))) !=
        0) {
      return fail_errno("size the image");
    }
    guest_ = CCR_TRY(GuestProcess::start(options_, {"bench", std::to_string(resident_bytes)}));
    while (!guest_->ready()) CCR_TRY(wait());
    guest_->set_pacing({});
    guest_->push({EventKind::kOpen, 1});
    return ask({}).map([](Duration) {});
  }

  Result<> measure_stores(std::string_view name, Request request) {
    std::vector<Duration> pauses(300000 / request.count);
    const Duration before = cpu_time(guest_->pid());
    for (Duration& pause : pauses) pause = CCR_TRY(ask(request));
    const double per_page = microseconds(cpu_time(guest_->pid()) - before) / (pauses.size() * request.count);
    std::ranges::sort(pauses);
    fmt::print("{:10} {:5} pages an epoch: {:5.2f} us of CPU a page, pause p50 {:6.0f} us, p99 {:6.0f} us\n",
               name, request.count, per_page, microseconds(pauses[pauses.size() / 2]),
               microseconds(pauses[pauses.size() * 99 / 100]));
    return {};
  }

  Result<> measure_failover() {
    CCR_TRY(ask({Work::kPlainStores, 20000}));
    fmt::print("memory beside the image, with the pool filled: {:.1f} MiB\n", overhead_mib(guest_->pid()));
    const Time parked = Clock::now();
    auto standby = CCR_TRY(GuestProcess::park(options_));
    while (!standby->ready()) std::this_thread::sleep_for(1ms);
    const Time killed = Clock::now();
    ::kill(guest_->pid(), SIGKILL);
    while (!guest_->check(Clock::now())) ::sched_yield();
    const Time seen = Clock::now();
    CCR_CHECK(guest_->roll_back());
    guest_ = std::move(standby);
    guest_->resume();
    guest_->set_pacing({});
    CCR_TRY(ask({Work::kDeclaredStores, 3}));
    fmt::print("parked in {:.2f} s; death seen in {:.0f} us; first reply {:.0f} us later\n",
               to_seconds(killed - parked), microseconds(seen - killed), microseconds(Clock::now() - seen));
    return {};
  }

  Result<> measure_churn(const Request& request) {
    const Duration guest_before = cpu_time(guest_->pid());
    CCR_TRY(ask(request));
    const Duration guest_time = cpu_time(guest_->pid()) - guest_before;
    const Duration before = cpu_time(0);
    const uint64_t glibc_size = churn(request);
    const auto steps = static_cast<double>(request.count);
    fmt::print(
        "churn of {:6} blocks up to {:6} B: {:5.1f} ns and {:6.1f} MiB; glibc {:5.1f} ns and {:6.1f} MiB\n",
        request.live_blocks, 1 << request.size_bits, guest_time.count() / steps, 1.0 * heap_size_ / kMiB,
        (cpu_time(0) - before).count() / steps, 1.0 * glibc_size / kMiB);
    return {};
  }

 private:
  Result<> wait() {
    if (const auto crash = guest_->check(Clock::now())) return fail("{}", crash->reason);
    pollfd wake{guest_->wake_fd(), POLLIN};
    if (guest_->arm()) ::poll(&wake, 1, 5);
    guest_->disarm();
    return {};
  }

  // Returns the pause of the epoch that held the reply.
  Result<Duration> ask(const Request& request) {
    guest_->push({EventKind::kData, 1, {reinterpret_cast<const uint8_t*>(&request), sizeof request}});
    guest_->flush();
    for (;;) {
      std::optional<channel::Chunk> chunk = CCR_TRY(guest_->peek());
      if (!chunk) {
        CCR_TRY(wait());
        continue;
      }
      if (const auto reply = take_event(chunk->output))
        std::memcpy(&heap_size_, reply->data.data(), sizeof heap_size_);
      guest_->pop();
      if (chunk->first_send) return chunk->pause;
    }
  }

  Fd image_{::memfd_create("bench-image", MFD_CLOEXEC)};
  channel::GuestOptions options_;
  std::unique_ptr<GuestProcess> guest_;
  uint64_t heap_size_ = 0;
};

Result<> measure_tracking(uint64_t resident_bytes) {
  Bench bench;
  CCR_TRY(bench.start(resident_bytes));
  for (const uint64_t pages : {73, 1831}) {  // 300 MB/s, in epochs of 1 ms and of 25 ms
    CCR_TRY(bench.measure_stores("plain", {Work::kPlainStores, pages}));
    CCR_TRY(bench.measure_stores("declared", {Work::kDeclaredStores, pages}));
    CCR_TRY(bench.measure_stores("sequential", {Work::kSequentialStores, pages}));
  }
  CCR_TRY(bench.measure_failover());
  return bench.measure_stores("plain", {Work::kPlainStores, 73});
}

Result<> measure_allocator() {
  const std::pair<uint64_t, uint64_t> shapes[] = {
      {10000, 8}, {kMaxLiveBlocks, 10}, {200000, 12}, {10000, 17}};
  for (const auto& [live_blocks, size_bits] : shapes) {
    Bench bench;
    CCR_TRY(bench.start(kPageSize));
    CCR_TRY(bench.measure_churn({Work::kChurn, 20'000'000, live_blocks, size_bits}));
    ::malloc_trim(0);
  }
  return {};
}

}  // namespace
}  // namespace ccr::bench

int main(int argc, char** argv) {
  CLI::App app("Measures the guest runtime alone");
  uint64_t resident_gib = 1;
  bool allocator = false;
  app.add_option("--resident-gib", resident_gib, "How much of the guest's memory is in use")
      ->check(CLI::Range(1, 16));
  app.add_flag("--allocator", allocator, "Compare the allocator with glibc's instead");
  CLI11_PARSE(app, argc, argv);
  const ccr::Result<> result =
      allocator ? ccr::bench::measure_allocator() : ccr::bench::measure_tracking(resident_gib * ccr::kGiB);
  if (!result) fmt::print(stderr, "{}\n", result.error().message);
  return result ? 0 : 1;
}
