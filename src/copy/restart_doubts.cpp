#include "copy/restart_doubts.h"

#include <fmt/ranges.h>

namespace ccr::copy {
namespace {

using Reason = channel::Refusal::Reason;

constexpr uint32_t kStatusBeforeSignals = 128;  // as a shell gives it, and so do many handlers

}  // namespace

void RestartDoubts::judge_ending(const channel::Refusal& ending) {
  if (!is_orderly(ending)) add(describe(ending) + ", so it may not have saved");
  switch (ending.save_record()) {
    case channel::SaveRecord::kClean:
      return;
    case channel::SaveRecord::kSetback:
      return add(describe(channel::Refusal{Reason::kSetback}));
    case channel::SaveRecord::kNoFile:
      return add("its program has written no file since it started, so nothing of its memory would be kept");
    case channel::SaveRecord::kUnknown:
      break;
  }
  add("its program was linked with ccr 0.5.0, and cannot tell whether a save of its has failed");
}

Result<> RestartDoubts::check(std::string_view way_on) const {
  if (reasons_.empty()) return {};
  return fail("{}. {}", fmt::join(reasons_, "; and "), way_on);
}

bool is_orderly(const channel::Refusal& ending) {
  if (ending.reason == Reason::kKilled) return channel::asks_to_end(ending.detail);
  return ending.detail == 0 || channel::asks_to_end(ending.detail - kStatusBeforeSignals);
}

}  // namespace ccr::copy
