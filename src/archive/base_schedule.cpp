#include "archive/base_schedule.h"

namespace ccr::archive {
namespace {

constexpr uint64_t kLogPerBaseByte = 4;  // a witness has merged by then
constexpr Number kMostObjectsPerBase = 20'000;

}  // namespace

std::optional<BasePlan> plan_base(const LogHeader& last, const std::optional<Base>& newest,
                                  std::vector<Witness> witnesses, std::optional<Duration> keep,
                                  bool is_damaged) {
  std::erase_if(witnesses, [&](const Witness& one) {
    return one.state.conversion != last.conversion || one.state.generation != last.generation;
  });
  if (witnesses.empty() || last.is_handed_over) return std::nullopt;
  const Witness& best =
      *std::ranges::max_element(witnesses, {}, [](const Witness& one) { return one.state.checkpoint.index; });
  const protocol::Index merged = best.state.checkpoint.index;
  if (is_damaged) return BasePlan{best.member, false};
  if (!newest || newest->manifest.era != last.era) {
    // The oldest image serves the most moments, unless it is from before the run.
    const auto age = [&](const Witness& one) {
      return std::pair(one.state.checkpoint.index < last.run_start, one.state.checkpoint.index);
    };
    const Witness& oldest = *std::ranges::min_element(witnesses, {}, age);
    return BasePlan{oldest.member, !age(oldest).first, true};
  }

  const auto& [id, manifest] = *newest;
  const bool has_grown = last.log_bytes >= manifest.log_bytes + kLogPerBaseByte * manifest.bytes;
  if (has_grown && merged > std::max(manifest.taken_at, manifest.usable_from))
    return BasePlan{best.member, true};
  const bool is_old = keep && std::abs(best.state.now - id.time) >= *keep / 1us;
  if ((is_old && last.moment.index > manifest.usable_from) ||
      last.number >= id.first_object + kMostObjectsPerBase)
    return BasePlan{best.member, false};
  return std::nullopt;
}

}  // namespace ccr::archive
