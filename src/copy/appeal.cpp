#include "copy/appeal.h"

#include <algorithm>

namespace ccr::copy {

Appeal judge_appeal(const control::Verification& compared, const protocol::Member& replica) {
  std::vector<uint64_t> others;
  std::optional<uint64_t> own;
  for (const control::CopyDigest& copy : compared.copies) {
    if (!copy.error.empty()) {
      if (copy.role == protocol::Role::kPrimary) return Appeal::kUndecided;
    } else if (copy.host == replica.host && copy.role == replica.role) {
      own = copy.digest;
    } else {
      others.push_back(copy.digest);
    }
  }
  if (!own) return Appeal::kUndecided;
  if (std::ranges::count(others, *own) > 0) return Appeal::kWon;
  return others.size() > 1 ? Appeal::kLost : Appeal::kUndecided;
}

}  // namespace ccr::copy
