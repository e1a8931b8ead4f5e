#include "cli/rivals.h"

namespace ccr::cli {

Result<Standing> judge_rivals(const Case& found, const std::vector<Case>& all, bool is_chosen) {
  if (found.evidence.knows_deletion()) return Standing{.gives_way = true};
  std::vector<const Case*> rivals;
  std::vector<std::string> names{found.describe()};
  for (const Case& other : all) {
    const bool shares_port = other.spec.claim_shared_with(found.spec).has_value();
    if (&other == &found || (other.spec.name != found.spec.name && !shares_port)) continue;
    rivals.push_back(&other);
    names.push_back(other.describe());
  }
  if (rivals.empty()) return Standing{};
  const auto contends = [](const Case* one) { return !is_forsaken(one->evidence); };
  if (!is_chosen && contends(&found) == std::ranges::any_of(rivals, contends)) {
    return fail(
        "several workloads claim its name or port: {}; `ccr recover ID` brings one back, and `ccr delete ID` "
        "destroys one",
        fmt::join(names, ", "));
  }
  if (!is_chosen && !contends(&found)) return Standing{.gives_way = true};
  for (const Case* rival : rivals) {
    if (rival->evidence.stored && !rival->evidence.predates_restore && contends(rival))
      return fail("{} has taken its place; back that up if need be, and delete it first", rival->describe());
  }
  return Standing{.beaten = rivals};
}

}  // namespace ccr::cli
