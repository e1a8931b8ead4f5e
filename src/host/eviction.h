// How a host frees memory that other workloads' standbys hold, for a copy that outranks them. Admission calls
// it, on a request's thread, and it blocks.
//
// The host only asks. Each standby's primary drops it by a swap, and only while two witnesses have every
// reply (R15). The standby is closed once a sealed record shows that.
#pragma once

#include "host/copies.h"

namespace ccr::host {

using Outranks = std::function<bool(const protocol::Spec& standby)>;

// A standby of that workload only borrows room in that rack, whose own workloads outrank it.
inline bool is_borrower(const protocol::Spec& spec, const std::string& rack) {
  return !rack.empty() && spec.rack != rack;
}

// Evicts nobody unless those that `spec` outranks hold enough. Fails with EBUSY during another eviction.
Result<std::shared_ptr<image::Image>> create_image_by_eviction(Services& services, Copies& copies,
                                                               const protocol::Spec& spec,
                                                               const std::string& reason,
                                                               const Outranks& outranks);

// Fails with EBUSY during an eviction, or the evicted standby would come straight back to its image.
Result<> check_not_evicting(const Services& services);

}  // namespace ccr::host
