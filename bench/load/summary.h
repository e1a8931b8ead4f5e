// The results of a run, as JSON and as a few lines of text. docs/benchmarks.md lists the fields.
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
