// What hosts remember of a workload's primaries and standbys, for a roll call. Any thread may call.
#pragma once

#include "copy/services.h"

namespace ccr::copy {

protocol::Recollection recall(Services& services, protocol::WorkloadId workload, LastRecords::Source source);

// As Environment::call_roll, on the host `self`. Blocks.
std::vector<protocol::Recollection> recall_on_hosts(Services& services, const protocol::Record& record,
                                                    const std::vector<protocol::Member>& members,
                                                    const std::string& self);

}  // namespace ccr::copy
