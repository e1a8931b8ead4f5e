#include "bench/load/summary.h"

#include <fmt/format.h>

#include <numeric>

namespace ccr::load {
namespace {

constexpr size_t kSlicesPerSecond = 1s / kSliceLength;
constexpr uint64_t kTolerableLagUs = 1000;   // at the 99th percentile, in an open loop
constexpr double kTolerableBusyShare = 0.9;  // in a closed loop

double to_ms(uint64_t microseconds) { return static_cast<double>(microseconds) / 1000; }

Json quantiles(const Histogram& histogram) {
  return {{"count", histogram.count()},
          {"p50_ms", to_ms(histogram.quantile_us(0.5))},
          {"p99_ms", to_ms(histogram.quantile_us(0.99))},
          {"p999_ms", to_ms(histogram.quantile_us(0.999))},
          {"max_ms", to_ms(histogram.max_us())}};
}

// A part of a second at the end joins the last whole one, because it has too few requests for a p99.
std::vector<Histogram> by_second(const std::vector<Slice>& slices) {
  std::vector<Histogram> seconds(std::max<size_t>(slices.size() / kSlicesPerSecond, 1));
  for (size_t i = 0; i < slices.size(); ++i) {
    seconds[std::min(i / kSlicesPerSecond, seconds.size() - 1)].merge(slices[i].latency);
  }
  return seconds;
}

Json worst_second(const std::vector<Histogram>& seconds) {
  const auto worst =
      std::ranges::max_element(seconds, {}, [](const Histogram& second) { return second.quantile_us(0.99); });
  Json result = quantiles(*worst);
  result["second"] = worst - seconds.begin();
  return result;
}

Json series(const std::vector<Slice>& slices) {
  Json columns;
  for (const char* name : {"offered", "answered", "p50_ms", "p99_ms", "max_ms"})
    columns[name] = Json::array();
  for (const Slice& slice : slices) {
    columns["offered"].push_back(slice.latency.count());
    columns["answered"].push_back(slice.answered);
    columns["p50_ms"].push_back(to_ms(slice.latency.quantile_us(0.5)));
    columns["p99_ms"].push_back(to_ms(slice.latency.quantile_us(0.99)));
    columns["max_ms"].push_back(to_ms(slice.latency.max_us()));
  }
  return columns;
}

Json describe(const Measurements& measured, double seconds) {
  Histogram latency;
  uint64_t answered = 0;
  for (const Slice& slice : measured.slices) {
    latency.merge(slice.latency);
    answered += slice.answered;
  }
  const auto rate = [&](uint64_t count) { return seconds > 0 ? static_cast<double>(count) / seconds : 0; };
  const auto offered = [&](RequestKind kind) { return measured.offered[static_cast<size_t>(kind)]; };
  return {{"offered_rate", rate(std::reduce(measured.offered.begin(), measured.offered.end()))},
          {"achieved_rate", rate(answered)},
          {"requests",
           {{"new", offered(RequestKind::kNew)},
            {"cancel", offered(RequestKind::kCancel)},
            {"replace", offered(RequestKind::kReplace)},
            {"take", offered(RequestKind::kTake)}}},
          {"fills", measured.fills},
          {"swept_orders", measured.swept_orders},
          {"reconnects", measured.reconnects},
          {"latency", quantiles(latency)},
          {"worst_second", worst_second(by_second(measured.slices))},
          {"send_lag", quantiles(measured.send_lag)},
          {"histogram", latency.buckets()},
          {"series", series(measured.slices)}};
}

Json second_histograms(const Measurements& measured) {
  Json histograms = Json::array();
  for (const Histogram& second : by_second(measured.slices)) histograms.push_back(second.buckets());
  return histograms;
}

std::string quantiles_text(std::string_view label, const Json& of) {
  return fmt::format("{:<13} p50 {:.3f}  p99 {:.3f}  p99.9 {:.3f}  max {:.3f} ms\n", label,
                     of["p50_ms"].get<double>(), of["p99_ms"].get<double>(), of["p999_ms"].get<double>(),
                     of["max_ms"].get<double>());
}

}  // namespace

Json summarize(const Settings& settings, const Timetable& timetable, std::span<const Outcome> outcomes,
               double busiest_thread_share) {
  const double seconds = std::max(0.0, to_seconds(timetable.end() - timetable.measure_from()));
  Measurements pooled;
  Json servers = Json::array();
  Json errors = Json::array();
  for (const Outcome& outcome : outcomes) {
    pooled.merge(outcome.measurements);
    servers.push_back(describe(outcome.measurements, seconds));
    servers.back()["port"] = outcome.port;
    if (settings.seconds_by_server)
      servers.back()["second_histograms"] = second_histograms(outcome.measurements);
    if (!outcome.error.empty()) errors.push_back(fmt::format("port {}: {}", outcome.port, outcome.error));
  }
  const auto worst = std::max_element(servers.begin(), servers.end(), [](const Json& a, const Json& b) {
    return a["latency"]["p99_ms"] < b["latency"]["p99_ms"];
  });
  const bool kept_up = settings.closed_loop > 0 ? busiest_thread_share <= kTolerableBusyShare
                                                : pooled.send_lag.quantile_us(0.99) <= kTolerableLagUs;
  Json summary = {{"ok", errors.empty()},
                  {"errors", errors},
                  {"start_unix", to_seconds(timetable.measure_from() - unix_epoch())},
                  {"seconds", seconds},
                  {"slice_seconds", to_seconds(kSliceLength)},
                  {"kept_up", kept_up},
                  {"busiest_thread_share", busiest_thread_share},
                  {"worst_server", worst - servers.begin()},
                  {"pooled", describe(pooled, seconds)},
                  {"second_histograms", second_histograms(pooled)}};
  summary["longest_wait_ms"] = Json(summary["pooled"]["latency"]["max_ms"]);
  summary["servers"] = std::move(servers);
  return summary;
}

std::string summary_text(const Json& summary) {
  const Json& pooled = summary["pooled"];
  std::string text = fmt::format("{:<13} offered {:.0f}/s, achieved {:.0f}/s\n", "requests",
                                 pooled["offered_rate"].get<double>(), pooled["achieved_rate"].get<double>());
  text += quantiles_text("pooled", pooled["latency"]);
  text +=
      quantiles_text("worst server", summary["servers"][summary["worst_server"].get<size_t>()]["latency"]);
  text += quantiles_text("worst second", pooled["worst_second"]);
  text += quantiles_text("send lag", pooled["send_lag"]);
  text += fmt::format("{:<13} {}; its busiest thread worked {:.0f}% of the time\n", "client",
                      summary["kept_up"].get<bool>() ? "kept up" : "DID NOT KEEP UP",
                      100 * summary["busiest_thread_share"].get<double>());
  return text;
}

}  // namespace ccr::load
