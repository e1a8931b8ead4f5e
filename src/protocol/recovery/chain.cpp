#include "protocol/recovery/chain.h"

namespace ccr::protocol::recovery {

Chain find_chain(const Log& log, Index kept, const std::vector<Stretch>& all) {
  History held = log.history();
  std::erase_if(held.runs, [&](const History::Run& run) { return run.first <= kept; });
  held.runs.insert(held.runs.begin(), {log.position(kept).term, kept});
  std::vector<Stretch> chain = furthest_chain(held, all);
  return {chain.empty() ? log.last() : log.position(chain.front().after.index), std::move(chain)};
}

}  // namespace ccr::protocol::recovery
