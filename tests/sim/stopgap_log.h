// What one host's stopgap log has durably.
#pragma once

#include <map>

#include "protocol/replication/deletion.h"

namespace ccr::sim {

struct StopgapLog {
  void append(protocol::GenerationId generation, protocol::Mark after,
              const std::vector<protocol::Entry>& batch) {
    for (const protocol::Entry& entry : batch) {
      const protocol::Mark mark = entry.position.mark();
      add_stretch(stretches, {0, generation, std::exchange(after, mark), mark});
      entries.insert_or_assign({generation, mark}, entry);
    }
  }
  void tend(const protocol::Lookup& sealed, bool is_serving) {
    const auto goes = [&](const auto& one) {
      return may_go(fate_of(protocol::Deposit::of_log(one), sealed, is_serving));
    };
    if (std::ranges::all_of(stretches, goes)) *this = {};
  }

  std::vector<protocol::Stretch> stretches;
  std::map<std::pair<protocol::GenerationId, protocol::Mark>, protocol::Entry> entries;
};

}  // namespace ccr::sim
