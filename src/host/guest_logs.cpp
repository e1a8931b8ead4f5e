#include "host/guest_logs.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace ccr::host {
namespace {

constexpr size_t kKeptBytes = 512 * kKiB;

}  // namespace

void GuestLogs::add(const protocol::Spec& spec, std::string_view text) {
  for (std::string_view rest = text; !rest.empty();) {
    std::string line(rest.substr(0, rest.find('\n')));
    rest.remove_prefix(std::min(rest.size(), line.size() + 1));
    std::ranges::replace_if(line, [](unsigned char letter) { return letter < ' ' && letter != '\t'; }, '?');
    spdlog::info("{}: guest: {}", spec.name, line);
  }
  const std::lock_guard lock(mutex_);
  Tail& tail = tails_[spec.id];
  tail.text += text;
  if (tail.text.size() < 2 * kKeptBytes) return;
  tail.offset += tail.text.size() - kKeptBytes;
  tail.text.erase(0, tail.text.size() - kKeptBytes);
}

control::LogText GuestLogs::read(protocol::WorkloadId workload, uint64_t offset) {
  const std::lock_guard lock(mutex_);
  const auto found = tails_.find(workload);
  if (found == tails_.end()) return {};
  const Tail& tail = found->second;
  const uint64_t start = std::clamp(offset, tail.offset, tail.offset + tail.text.size());
  std::string text = tail.text.substr(start - tail.offset, kKeptBytes);  // JSON may make six bytes of one
  const uint64_t next = start + text.size();
  return {std::move(text), next};
}

void GuestLogs::forget(protocol::WorkloadId workload) {
  const std::lock_guard lock(mutex_);
  tails_.erase(workload);
}

}  // namespace ccr::host
