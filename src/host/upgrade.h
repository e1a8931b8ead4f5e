// A primary's host's part in `ccr upgrade`, `ccr resize` and `ccr signal TERM`: it changes the image in
// place, or makes a new one, fills new replicas, and has one swap put those copies in place of the old (R14).
// See journal/upgrade.md.
#pragma once

#include "control/upgrade.h"
#include "host/copies.h"

namespace ccr::host {

// Blocks. The programs and files are stored by now. A failure leaves the workload as it was, unless its
// message says that etcd has not answered.
Result<control::UpgradeReport> upgrade(Services& services, Copies& copies, const control::Upgrade& request,
                                       const std::function<bool()>& caller_gone);

}  // namespace ccr::host
