// The reasons why a restart of a program with a `main` may lose what it has confirmed, though nothing has
// failed. Only --force passes over them. They are all gathered first, so that the operator knows what that
// accepts. For one thread. See journal/dying-servers.md.
#pragma once

#include <vector>

#include "base/error.h"
#include "channel/refusal.h"

namespace ccr::copy {

class RestartDoubts {
 public:
  void add(std::string reason) { reasons_.push_back(std::move(reason)); }
  void judge_ending(const channel::Refusal& ending);

  const std::vector<std::string>& reasons() const { return reasons_; }
  Result<> check(std::string_view way_on) const;  // fails with all of them

 private:
  std::vector<std::string> reasons_;
};

// With a status of 0, or as a signal that asks for an end leaves it.
bool is_orderly(const channel::Refusal& ending);

}  // namespace ccr::copy
