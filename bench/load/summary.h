// The results of a run, as JSON and as a few lines of text. The JSON has:
//   ok, errors: the verdict
//   start_unix, seconds: the measured time, after the warm-up
//   kept_up: false if the p99 of send_lag passed 1 ms, or a closed loop's thread was over 90% busy
//   longest_wait_ms, of any request; and worst_server, the index with the highest p99
//   pooled, servers[]: offered_rate, achieved_rate, requests, fills, swept_orders, reconnects, and the rest
//   latency, worst_second, send_lag: count, p50_ms, p99_ms, p999_ms, max_ms, rounded up by at most 1/64
//   histogram, and pooled second_histograms: pairs of a bucket's greatest microseconds and its count
//   series: offered, answered, p50_ms, p99_ms and max_ms for each 100 ms
#pragma once

#include <nlohmann/json.hpp>
#include <span>
#include <string>

#include "bench/load/measurements.h"
#include "bench/load/timetable.h"

namespace ccr::load {

using Json = nlohmann::ordered_json;

struct Outcome {
  uint16_t port;
  const Measurements& measurements;
  std::string error;  // empty if every answer was right
};

Json summarize(const Settings& settings, const Timetable& timetable, std::span<const Outcome> outcomes,
               double busiest_thread_share);
std::string summary_text(const Json& summary);

}  // namespace ccr::load
