#include "copy/event_ration.h"

#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <utility>

#include "base/hash.h"

namespace ccr::copy {
namespace {

struct Allowance {
  int burst;
  Duration interval;

  bool has_room(Time whole_at, Time now) const { return whole_at <= now + (burst - 1) * interval; }
  void spend(Time& whole_at, Time now) const { whole_at = std::max(whole_at, now) + interval; }
};

constexpr Allowance kOfKind{100, 30min};
constexpr Allowance kOfWorkload{1000, 10min};

// Leaves out each word that has a digit, since ids are in hexadecimal.
uint64_t kind_of(std::string_view text) {
  std::string words;
  for (auto word = text.begin(); word != text.end();) {
    const auto end = std::find_if(word + 1, text.end(), [](unsigned char c) { return std::isalnum(c) == 0; });
    if (std::none_of(word, end, [](unsigned char c) { return std::isdigit(c) != 0; }))
      words.append(word, end);
    word = end;
  }
  return checksum(as_bytes(words));
}

}  // namespace

std::optional<std::string> EventRation::admit(const std::string& workload, std::string text, Time now) {
  const uint64_t key = kind_of(text);
  const std::lock_guard lock(mutex_);
  forget_idle(now);
  Workload& all = workloads_[workload];
  const bool has_room = kOfWorkload.has_room(all.whole_at, now);
  if (!has_room && !all.kinds.contains(key)) return std::nullopt;
  Kind& kind = all.kinds[key];
  if (!has_room || !kOfKind.has_room(kind.whole_at, now)) {
    ++kind.left_out;
    return std::nullopt;
  }
  kOfWorkload.spend(all.whole_at, now);
  kOfKind.spend(kind.whole_at, now);
  if (const uint64_t count = std::exchange(kind.left_out, 0); count > 0)
    return fmt::format("{} (after {} like it that are only in the host's log)", text, count);
  if (!kOfWorkload.has_room(all.whole_at, now) || !kOfKind.has_room(kind.whole_at, now))
    text += " (more like it may be only in the host's log)";
  return text;
}

void EventRation::forget_idle(Time now) {
  if (now < next_sweep_) return;
  next_sweep_ = now + kOfKind.interval;
  for (auto& [name, workload] : workloads_)
    std::erase_if(workload.kinds, [&](const auto& one) { return one.second.whole_at <= now; });
  std::erase_if(workloads_,
                [&](const auto& one) { return one.second.kinds.empty() && one.second.whole_at <= now; });
}

}  // namespace ccr::copy
