// A planned move to another site, as the old one makes it or calls it off. The calls block, and may be
// repeated after any failure.
#pragma once

#include "archive/archive.h"
#include "archive/records.h"

namespace ccr::archive {

// Halts the workload only once its archive has caught up. Returns the last moment.
Result<Moment> hand_over(const Site& site, const Archive& archive, const protocol::Record& record,
                         const std::stop_token& stop);
// Lets it serve again, unless another site has claimed it.
Result<> take_back(const Site& site, const Archive& archive, const protocol::Record& record,
                   const std::optional<Key>& key);

}  // namespace ccr::archive
