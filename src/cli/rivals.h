// Which of the workloads that claim one name or port may go on. A host that missed a delete keeps its copy,
// and the tombstone may have been lost with etcd. Pure functions.
#pragma once

#include "cli/cases.h"

namespace ccr::cli {

struct Standing {
  bool gives_way = false;           // it looks deleted, and a rival does not
  std::vector<const Case*> beaten;  // the rivals to set aside, if it goes on
};

// Fails if only the operator can tell. `is_chosen`: the operator has named it by its id.
Result<Standing> judge_rivals(const Case& found, const std::vector<Case>& all, bool is_chosen);

}  // namespace ccr::cli
