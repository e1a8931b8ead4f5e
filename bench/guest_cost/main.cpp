// ccr-guest-cost: what the load costs a matcher under the real runtime, with no host, link or socket.
// One thread plays the traders and the host. It checks every answer, encodes the entries, and throws them
// away.
#include <sys/mman.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <thread>

#include "base/units.h"
#include "bench/load/traders.h"
#include "channel/guest_process.h"
#include "codec/replies.h"

namespace ccr::load {
namespace {

using channel::GuestProcess;

struct Options {
  Settings load;
  std::string memory = "16GiB";
  std::string epoch = "1ms";
  bool is_link_short = false;
  std::vector<std::string> command;
};

struct Totals {
  channel::GuestCounters counters;
  Duration cpu{};
  uint64_t raw_bytes = 0, delta_bytes = 0, output_bytes = 0, reply_bytes = 0;
  Duration encoding{};
};

class Bench {
 public:
  Bench(const Settings& settings, codec::Effort effort, GuestProcess& guest)
      : settings_(settings),
        effort_(effort),
        guest_(guest),
        traders_(settings, timetable_, 0, Clock::now()) {}

  Result<> run() {
    for (uint32_t session = 0; session < settings_.sessions; ++session) {
      CCR_CHECK(guest_.push({EventKind::kOpen, session + 1, {}}));
      traders_.connected(session, Clock::now());
    }
    CCR_TRY(trade_until([&] { return traders_.phase() == Traders::Phase::kReady; }));
    timetable_.start(Clock::now(), settings_);
    traders_.start();
    CCR_TRY(trade_until([&] { return Clock::now() >= timetable_.measure_from(); }));
    const Totals before = CCR_TRY(totals());
    pauses_ = {};
    CCR_TRY(trade_until([&] { return Clock::now() >= timetable_.end(); }));
    print(before, CCR_TRY(totals()));
    return trade_until([&] { return traders_.phase() == Traders::Phase::kFinished; });
  }

 private:
  template <typename Condition>
  Result<> trade_until(Condition done) {
    while (!done()) {
      const Time now = Clock::now();
      if (const auto crash = guest_.check(now)) return fail("the guest crashed: {}", crash->reason);
      CCR_TRY(traders_.advance(now));
      CCR_TRY(traders_.tick(now));
      push_requests(now);
      CCR_TRY(pop_replies(now));
    }
    return {};
  }

  void push_requests(Time now) {
    for (const uint32_t session : traders_.unflushed()) {
      std::string& output = traders_.output(session);
      const ByteView bytes = as_bytes(std::string_view(output).substr(0, kMaxEventData));
      if (guest_.push({EventKind::kData, session + 1, bytes})) output.erase(0, bytes.size());
    }
    if (!traders_.unflushed().empty()) guest_.flush();
    traders_.flushed(now);
  }

  Result<> pop_replies(Time now) {
    while (const std::optional<channel::Chunk> chunk = CCR_TRY(guest_.peek())) {
      CCR_TRY(encode(*chunk));
      if (chunk->ends_epoch) pauses_.record(chunk->pause);
      for (ByteView output = chunk->output; const std::optional<Event> event = take_event(output);) {
        CCR_TRY(traders_.receive(event->connection - 1, as_text(event->data), now));
      }
      guest_.pop();
    }
    return {};
  }

  Result<> encode(const channel::Chunk& chunk) {
    const Time began = Clock::now();
    delta_.clear();
    replies_.clear();
    CCR_TRY(
        encoder_.encode(chunk.delta, UINT32_MAX, effort_, delta_, codec::Checks::kSent, codec::Form::kSplit));
    codec::encode_replies({&chunk.output, 1}, delta_, effort_, replies_);
    totals_.encoding += Clock::now() - began;
    totals_.raw_bytes += chunk.delta.size();
    totals_.delta_bytes += delta_.size();
    totals_.output_bytes += chunk.output.size();
    totals_.reply_bytes += replies_.size();
    return {};
  }

  Result<Totals> totals() {
    clockid_t clock = 0;
    timespec cpu{};
    if (clock_getcpuclockid(guest_.pid(), &clock) != 0 || clock_gettime(clock, &cpu) != 0) {
      return fail("cannot read the guest's CPU time");
    }
    totals_.counters = guest_.counters();
    totals_.cpu = std::chrono::seconds(cpu.tv_sec) + Duration(cpu.tv_nsec);
    return totals_;
  }

  void print(const Totals& before, const Totals& after) const {
    double requests = 0;
    for (const Slice& slice : traders_.measurements().slices) requests += static_cast<double>(slice.answered);
    const auto dirty_bytes = static_cast<double>(after.counters.dirty_bytes - before.counters.dirty_bytes);
    fmt::print("requests  {:.0f}/s\n", requests / settings_.seconds);
    fmt::print("dirty     {}, {:.2f} pages a request\n", format_byte_rate(dirty_bytes / settings_.seconds),
               dirty_bytes / kPageSize / requests);
    const auto each = [&](uint64_t Totals::* bytes) {
      return static_cast<double>(after.*bytes - before.*bytes) / requests;
    };
    fmt::print("delta     {:.0f} bytes a request, sent as {:.0f}\n", each(&Totals::raw_bytes),
               each(&Totals::delta_bytes));
    fmt::print("replies   {:.0f} bytes a request, sent as {:.0f}\n", each(&Totals::output_bytes),
               each(&Totals::reply_bytes));
    fmt::print("encoding  {:.2f} us a request\n",
               to_seconds(after.encoding - before.encoding) * 1e6 / requests);
    fmt::print("CPU       {:.2f} us a request\n", to_seconds(after.cpu - before.cpu) * 1e6 / requests);
    fmt::print("pause     p99 {} us in {} epochs\n", pauses_.quantile_us(0.99), pauses_.count());
    fmt::print("faults    {}\n", after.counters.faults - before.counters.faults);
  }

  const Settings& settings_;
  codec::Effort effort_;
  GuestProcess& guest_;
  Timetable timetable_;
  Traders traders_;
  Histogram pauses_;
  codec::Encoder encoder_;
  Bytes delta_, replies_;
  Totals totals_;
};

Result<> run(const Options& options) {
  const uint64_t heap_bytes = CCR_TRY(parse_size(options.memory));
  const Duration epoch = CCR_TRY(parse_duration(options.epoch));
  const Path program = options.command[0];
  const Bytes elf = CCR_TRY(read_file(program, kGiB));
  const channel::ProgramInfo info = CCR_TRY(channel::inspect_program(elf));
  const Fd image(memfd_create("image", MFD_CLOEXEC));
  if (!image || ftruncate(image.get(), channel::image_size(info, heap_bytes)) != 0)
    return fail_errno("make an image");

  const Time began = Clock::now();
  const auto guest = CCR_TRY(GuestProcess::start({program, image.get(), heap_bytes}, options.command));
  for (; !guest->ready(); std::this_thread::sleep_for(1ms)) {
    if (const auto crash = guest->check(Clock::now()))
      return fail("the guest did not start: {}", crash->reason);
  }
  fmt::print("start     {}\n", format_duration(Clock::now() - began));
  guest->set_pacing({.min_epoch = epoch});
  guest->set_logs_lines(!options.is_link_short);
  return Bench(options.load, options.is_link_short ? codec::Effort::kThorough : codec::Effort::kNone, *guest)
      .run();
}

}  // namespace
}  // namespace ccr::load

int main(int argc, char** argv) {
  CLI::App app("Measures what the load costs a matcher under the real runtime, with no host or link.");
  ccr::load::Options options;
  app.option_defaults()->always_capture_default();
  app.add_option("--rate", options.load.rate, "Requests a second")->check(CLI::PositiveNumber);
  app.add_option("--closed-loop", options.load.closed_loop, "Keep this many requests in flight instead");
  app.add_option("--seconds", options.load.seconds, "After a warm-up")->check(CLI::PositiveNumber);
  app.add_option("--memory", options.memory, "The guest's heap");
  app.add_option("--epoch", options.epoch, "The shortest epoch");
  app.add_flag("--short-link", options.is_link_short,
               "Track by pages and compress, in place of logging lines");
  app.add_option("command", options.command, "The matcher and its arguments, after --")->required();
  CLI11_PARSE(app, argc, argv);

  const ccr::Result<> result = ccr::load::run(options);
  if (!result) fmt::print(stderr, "ccr-guest-cost: {}\n", result.error().message);
  return result ? 0 : 1;
}
