#include "copy/failed_start.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

namespace ccr::copy {
namespace {

constexpr size_t kShownLines = 40;
constexpr size_t kShownRefusals = 20;
constexpr size_t kLongestLine = 400;
constexpr std::string_view kRefusal = "ccr: refused ";  // as the guest's sandbox puts it

std::string read_all(GuestLogs& logs, protocol::WorkloadId workload) {
  std::string all;
  for (control::LogText part = logs.read(workload, 0); !part.text.empty();
       part = logs.read(workload, part.next_offset)) {
    all += part.text;
  }
  return all;
}

std::vector<std::string_view> lines_of(std::string_view text) {
  std::vector<std::string_view> lines;
  for (const auto line : text | std::views::split('\n')) {
    if (!line.empty()) lines.emplace_back(line.begin(), line.end());
  }
  return lines;
}

}  // namespace

std::string describe_failed_start(std::string_view reason, GuestLogs& logs, protocol::WorkloadId workload) {
  const std::string output = read_all(logs, workload);
  const std::vector<std::string_view> lines = lines_of(output);
  std::string text = fmt::format("the guest did not start: {}", reason);
  if (!lines.empty()) text += fmt::format(": {}", lines.back().substr(0, kLongestLine));
  if (lines.size() < 2) return text;

  const auto show = [&](std::string_view line) { text += fmt::format("\n{}", line.substr(0, kLongestLine)); };
  const size_t left_out = lines.size() - std::min(lines.size(), kShownLines);
  size_t refusals = 0;
  for (const std::string_view line : std::span(lines).first(left_out)) {
    const size_t start = line.find(kRefusal);
    if (start != std::string_view::npos && ++refusals <= kShownRefusals) show(line.substr(start));
  }
  if (left_out > 0) show("...");
  std::ranges::for_each(std::span(lines).subspan(left_out), show);
  return text;
}

}  // namespace ccr::copy
