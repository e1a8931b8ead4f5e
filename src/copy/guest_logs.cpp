#include "copy/guest_logs.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace ccr::copy {
namespace {

constexpr size_t kKeptBytes = 512 * kKiB;

// The last that is not after that offset, or else the first.
auto mark_at(const std::map<uint64_t, int64_t>& seconds, uint64_t offset) {
  const auto later = seconds.upper_bound(offset);
  return later == seconds.begin() ? later : std::prev(later);
}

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
  const int64_t second = std::time(nullptr);
  if (tail.seconds.empty() || tail.seconds.rbegin()->second != second) tail.seconds[tail.end()] = second;
  tail.append(text);
}

void GuestLogs::Tail::append(std::string_view more) {
  text += more;
  if (text.size() < 2 * kKeptBytes) return;
  offset += text.size() - kKeptBytes;
  text.erase(0, text.size() - kKeptBytes);
  seconds.erase(seconds.begin(), mark_at(seconds, offset));
}

void GuestLogs::keep(protocol::WorkloadId workload, const control::LogText& log) {
  const uint64_t start = log.next_offset - log.text.size();
  const std::lock_guard lock(mutex_);
  Tail& tail = tails_[workload];
  // A piece may come twice, or late, and must then take nothing away.
  const bool is_within = start >= tail.offset && start <= tail.end();
  const std::string_view known =
      is_within ? std::string_view(tail.text).substr(start - tail.offset, log.text.size()) : "";
  if (!is_within || !log.text.starts_with(known)) {
    tail = {.text = log.text, .offset = start, .is_own = false};
  } else if (known.size() < log.text.size()) {
    tail.is_own = false;
    tail.append(std::string_view(log.text).substr(known.size()));
  }
  if (log.seconds) tail.seconds.insert(log.seconds->begin(), log.seconds->end());
}

uint64_t GuestLogs::own_end(protocol::WorkloadId workload) {
  const std::lock_guard lock(mutex_);
  const auto found = tails_.find(workload);
  return found != tails_.end() && found->second.is_own ? found->second.end() : 0;
}

void GuestLogs::take_up(protocol::WorkloadId workload) {
  const std::lock_guard lock(mutex_);
  tails_[workload].is_own = true;
}

control::LogText GuestLogs::read(protocol::WorkloadId workload, uint64_t offset) {
  const std::lock_guard lock(mutex_);
  const auto found = tails_.find(workload);
  if (found == tails_.end()) return {.seconds = std::map<uint64_t, int64_t>()};
  const Tail& tail = found->second;
  const uint64_t start = std::clamp(offset, tail.offset, tail.end());
  std::string text = tail.text.substr(start - tail.offset, kKeptBytes);  // JSON may make six bytes of one
  const uint64_t next = start + text.size();
  return {std::move(text), next, std::map(mark_at(tail.seconds, start), tail.seconds.upper_bound(next))};
}

void GuestLogs::forget(protocol::WorkloadId workload) {
  const std::lock_guard lock(mutex_);
  tails_.erase(workload);
}

}  // namespace ccr::copy
