#include "bench/codecs/clients.h"

#include "base/event.h"
#include "bench/load/traders.h"

namespace ccr::codecs {
namespace {

// Each epoch is one request, for which the guest dirties an epoch's worth of pages.
class WriterClient : public Client {
 public:
  explicit WriterClient(Scenario scenario) : scenario_(std::move(scenario)) {}

  std::vector<std::string> guest_command(const Path& programs) const override {
    const double epoch_bytes =
        static_cast<double>(scenario_.dirty_bytes_a_second) * to_seconds(scenario_.epoch);
    const bool has_own_program = scenario_.kind == "sqlite" || scenario_.kind == "containers";
    return {programs / (has_own_program ? "ccr-writer-" + scenario_.kind : "ccr-writer"),
            "--kind=" + scenario_.kind,
            "--rate=0",
            fmt::format("--request-size={:.0f}", epoch_bytes),
            fmt::format("--resident={}", scenario_.resident_bytes),
            fmt::format("--seed={}", scenario_.seed)};
  }

  Result<Bytes> next_input(ByteView /*output*/) override {
    Bytes events;
    if (requests_ == 0) append_event(events, {EventKind::kOpen, 1, {}});
    append_event(events, {EventKind::kData, 1, as_bytes(fmt::format("{}\n", ++requests_))});
    return events;
  }

 private:
  Scenario scenario_;
  uint64_t requests_ = 0;
};

// The load client's traders, who check every answer. Session n is connection n + 1.
class MatcherClient : public Client {
 public:
  explicit MatcherClient(Scenario scenario)
      : scenario_(std::move(scenario)),
        settings_{.seed = scenario_.seed,
                  .rate = scenario_.requests_a_second,
                  .warm_up_seconds = 0,
                  .seconds = 3600},
        traders_(settings_, timetable_, 0, now_) {}

  std::vector<std::string> guest_command(const Path& programs) const override {
    return {programs / "ccr-matcher",
            "--open",
            "--prefill",
            std::to_string(scenario_.resident_bytes),
            "--seed",
            std::to_string(scenario_.seed),
            "--stores",
            scenario_.kind == "matcher" ? "declared" : "plain"};
  }

  Result<Bytes> next_input(ByteView output) override {
    Bytes events;
    if (!std::exchange(connected_, true)) connect(events);
    while (const std::optional<Event> event = take_event(output)) {
      if (event->kind != EventKind::kData) return fail("the matcher closed a connection");
      CCR_TRY(traders_.receive(event->connection - 1, as_text(event->data), now_));
    }
    if (traders_.phase() == load::Traders::Phase::kReady) {
      timetable_.start(now_, settings_);
      traders_.start();
    }
    // In small steps, so that the sessions' requests interleave as they would on a network.
    for (const Time end = now_ + scenario_.epoch; now_ < end;) {
      now_ = std::min(now_ + kStep, end);
      CCR_TRY(traders_.advance(now_));
      take_requests(events);
    }
    return events;
  }

 private:
  static constexpr Duration kStep = 50us;

  void connect(Bytes& events) {
    for (uint32_t session = 0; session < settings_.sessions; ++session) {
      append_event(events, {EventKind::kOpen, session + 1, {}});
      traders_.connected(session, now_);
    }
  }

  void take_requests(Bytes& events) {
    for (const uint32_t session : traders_.unflushed()) {
      append_event(events, {EventKind::kData, session + 1, as_bytes(traders_.output(session))});
      traders_.output(session).clear();
    }
    traders_.flushed(now_);
  }

  Scenario scenario_;
  load::Settings settings_;
  load::Timetable timetable_;
  Time now_ = Clock::now();
  load::Traders traders_;
  bool connected_ = false;
};

}  // namespace

std::vector<std::string> all_kinds() {
  return {"matcher", "matcher-plain", "scatter", "rewrite", "records", "text",
          "btree",   "churn",         "noise",   "mix",     "sqlite",  "containers"};
}

std::unique_ptr<Client> make_client(const Scenario& scenario) {
  if (scenario.kind.starts_with("matcher")) return std::make_unique<MatcherClient>(scenario);
  return std::make_unique<WriterClient>(scenario);
}

}  // namespace ccr::codecs
