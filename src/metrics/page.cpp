#include "metrics/page.h"

#include <prometheus/text_serializer.h>

#include "base/json.h"
#include "base/log.h"
#include "base/shortage.h"

namespace ccr::metrics {
namespace {

// One invalid byte would make Prometheus refuse the whole page.
std::string valid_utf8(const std::string& text) { return Json::parse(json_text(text)); }

prometheus::ClientMetric make_sample(const Labels& labels, double value) {
  prometheus::ClientMetric sample;
  for (const auto& [name, text] : labels) sample.label.push_back({name, valid_utf8(text)});
  sample.counter.value = sample.gauge.value = value;  // its family's type says which is read
  return sample;
}

}  // namespace

void Page::add(std::string_view name, std::string_view help, double value, Labels labels) {
  labels.insert(common_.begin(), common_.end());
  Family& family = families_[fmt::format("ccr_{}", name)];
  family.help = help;
  family.samples[std::move(labels)] = value;
}

void Page::add_known_workload(const std::string& workload, uint64_t term) {
  add("workload_term", "The highest term of the workload that this process has seen", term,
      {{"workload", workload}});
}

void Page::add_process(bool registered) {
  add("registered", "1 if this process last succeeded in renewing its entry in etcd", registered);
  add("log_dropped_lines_total", "Lines that the log did not take", dropped_log_lines());
  for (const Resource resource : kResources) {
    add("shortages_total", "Times that something was refused for lack of that resource",
        shortages_of(resource), {{"resource", std::string(name_of(resource))}});
  }
}

std::string Page::text() const {
  std::vector<prometheus::MetricFamily> families;
  for (const auto& [name, family] : families_) {
    using Type = prometheus::MetricType;
    families.push_back({name, family.help, name.ends_with("_total") ? Type::Counter : Type::Gauge});
    for (const auto& [labels, value] : family.samples) {
      families.back().metric.push_back(make_sample(labels, value));
    }
  }
  return prometheus::TextSerializer().Serialize(families);
}

}  // namespace ccr::metrics
