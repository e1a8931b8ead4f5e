// `ccr events` and `ccr logs`.
#include "base/json.h"
#include "base/timestamp.h"
#include "base/units.h"
#include "cli/flags.h"
#include "cli/queries.h"
#include "cli/terminal.h"

namespace ccr::cli {
namespace {

class EventsCommand : public QueryCommand {
 public:
  CLI::App* declare(CLI::App& parent) override {
    CLI::App* app = add_command(parent, "events", "Show what happened in the last week, and why",
                                "  ccr events\n  ccr events book --limit 10 --json");
    add_name(*app, "WORKLOAD", name_, "Only this one, even if it was deleted");
    add_number(*app, "-n,--limit", limit_, 1, 1'000'000, "How many of the newest (100)");
    app->add_flag("--json", json_, "Print JSON");
    declare_via(*app);
    return app;
  }

 private:
  Result<> run_with(const Ask& ask, const std::stop_token& /*stop*/) override {
    using Events = std::vector<directory::LoggedEvent>;
    const Json query{{"command", "events"}, {"workload", name_}, {"limit", limit_}};
    const Json answer = CCR_TRY(ask(query));
    const Events events =
        CCR_TRY(reading_json("the events", [&] { return Result<Events>(answer.get<Events>()); }));
    if (json_) {
      say("{}", json_text({{"events", events}}, 2));
      return {};
    }
    std::vector<Row> rows{{"TIME", "WORKLOAD", "HOST", "EVENT"}};
    for (const auto& [workload, host, text, unix_ms, by] : events) {
      rows.push_back({local_time(unix_ms), workload.empty() ? "-" : workload, host.empty() ? "-" : host,
                      by.empty() ? text : fmt::format("{} (by {})", text, by)});
    }
    if (events.empty()) rows = {{"No events."}};
    for (const std::string& line : align(rows)) say("{}", line);
    return {};
  }

  std::string name_;
  size_t limit_ = 100;
  bool json_ = false;
};

// A new primary has most of its predecessor's log, at the same offsets, and that is not shown twice.
class Shown {
 public:
  // Returns the part that is new.
  std::string_view add(const control::LogText& log) {
    std::string_view text = log.text;
    const uint64_t start = log.next_offset - std::min<uint64_t>(log.next_offset, text.size());
    if (start < begin_ || start > begin_ + text_.size()) *this = Shown(start);
    const std::string_view known = std::string_view(text_).substr(start - begin_);
    const size_t same = std::ranges::mismatch(text, known).in1 - text.begin();
    if (same == text.size()) return {};
    const size_t line = text.substr(0, same).rfind('\n') + 1;
    text.remove_prefix(same < known.size() ? line : same);
    text_.replace(start - begin_, std::string::npos, log.text);
    const size_t surplus = text_.size() - std::min<size_t>(text_.size(), kRemembered);
    text_.erase(0, surplus);
    begin_ += surplus;
    return text;
  }

  explicit Shown(uint64_t begin = 0) : begin_(begin) {}

 private:
  static constexpr size_t kRemembered = 2 * kMiB;  // more than a host keeps

  uint64_t begin_;
  std::string text_;
};

// In Unix seconds.
Result<int64_t> parse_since(const std::string& text) {
  if (const Result<Duration> age = parse_duration(text)) return std::time(nullptr) - *age / 1s;
  if (const Result<UnixMicros> time = parse_timestamp(text)) return *time / std::micro::den;
  return fail("'{}' is neither an age such as 10m, nor a time such as 2027-01-08T09:30:00Z", text);
}

std::string_view last_lines(std::string_view text, uint64_t count) {
  size_t start = text.size();
  for (; count > 0 && start > 0; --count) start = start == 1 ? 0 : text.rfind('\n', start - 2) + 1;
  return text.substr(start);
}

class LogsCommand : public ClusterCommand {
 public:
  CLI::App* declare(CLI::App& parent) override {
    CLI::App* app = add_command(
        parent, "logs", "Show what a guest has written to its standard output and error",
        "  ccr logs book --follow\n  ccr logs book --since 10m --tail 100\n  ccr logs book --host a1");
    required(add_name(*app, "WORKLOAD", name_, "Its name"));
    add_name(*app, "--host", host_, "Read from this host, such as an earlier primary");
    app->add_flag("-f,--follow", follow_, "Keep reading, across failovers too");
    add_parsed(*app, "-n,--tail", "N", "Begin with only the last N lines", [this](const std::string& text) {
      return parse_number(text, 0, UINT64_MAX).map([this](uint64_t lines) { tail_ = lines; });
    });
    add_parsed(*app, "--since", "TIME", "Begin then, to the second: 10m ago, or 2027-01-08T09:30:00Z",
               [this](const std::string& text) {
                 return parse_since(text).map([this](int64_t second) { since_ = second; });
               });
    return app;
  }

 private:
  Result<> run_on(const Cluster& cluster) override {
    CCR_TRY(print_new(cluster));
    std::string last_problem;
    while (follow_ && !output_closed() && cluster.pause(250ms)) {
      const Result<> printed = print_new(cluster);
      const std::string problem = printed || cluster.stop.stop_requested() ? "" : printed.error().message;
      if (std::exchange(last_problem, problem) != problem && !printed) note("warning: " + problem);
    }
    return {};
  }

  Result<protocol::Member> source(const Cluster& cluster, const protocol::Record& record) const {
    if (host_.empty() && record.primary.id == 0) return fail("{} has no primary; try --host", name_);
    if (host_.empty()) return record.primary;
    for (const directory::HostInfo& host : CCR_TRY(cluster.directory->hosts())) {
      if (host.name == host_) return protocol::Member{.host = host.name, .address = host.address};
    }
    return fail("no host named {} is running", host_);
  }

  Result<> print_new(const Cluster& cluster) {
    const protocol::Record record = CCR_TRY(cluster.find(name_));
    const protocol::Member member = CCR_TRY(source(cluster, record));
    if (std::exchange(workload_, record.spec.id) != record.spec.id) shown_ = Shown();
    if (std::exchange(source_, member.id) != member.id) offset_ = 0;
    if (since_) offset_ = CCR_TRY(find_since(cluster.host(member.address), record.spec.id));
    std::string first_text;
    while (!output_closed()) {
      const Result<control::LogText> log = cluster.host(member.address).logs(record.spec.id, offset_);
      if (!log) return fail("cannot read the log of {} on {}: {}", name_, member.host, log.error().message);
      offset_ = log->next_offset;
      if (log->text.empty()) break;
      tail_ ? void(first_text += shown_.add(*log)) : print(shown_.add(*log));
    }
    if (tail_) print(last_lines(first_text, *std::exchange(tail_, std::nullopt)));
    return {};
  }

  // What came before counts as shown, so that a later primary does not bring it back.
  Result<uint64_t> find_since(const control::Client& host, protocol::WorkloadId workload) {
    const int64_t since = *std::exchange(since_, std::nullopt);
    for (uint64_t offset = 0;;) {
      control::LogText log = CCR_TRY(host.logs(workload, offset));
      if (!log.seconds) return fail("the host of {} runs ccr 0.5, which keeps no times", name_);
      const auto first =
          std::ranges::find_if(*log.seconds, [=](const auto& mark) { return mark.second >= since; });
      const bool is_last = first != log.seconds->end() || log.text.empty();
      offset = first != log.seconds->end() ? first->first : log.next_offset;
      log.text.resize(log.text.size() - std::min<uint64_t>(log.text.size(), log.next_offset - offset));
      log.next_offset = offset;
      shown_.add(log);
      if (is_last) return offset;
    }
  }

  std::string name_;
  std::string host_;
  bool follow_ = false;
  std::optional<uint64_t> tail_;  // these two count only for the first reading
  std::optional<int64_t> since_;
  protocol::WorkloadId workload_ = 0;
  protocol::CopyId source_ = 0;
  uint64_t offset_ = 0;
  Shown shown_;
};

}  // namespace

Result<Json> answer_events(const Cluster& cluster, const Json& query) {
  return Json(CCR_TRY(cluster.directory->events(query.at("workload"), query.at("limit"))));
}

std::unique_ptr<Command> events_command() { return std::make_unique<EventsCommand>(); }
std::unique_ptr<Command> logs_command() { return std::make_unique<LogsCommand>(); }

}  // namespace ccr::cli
