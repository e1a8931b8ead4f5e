// What `ccr create` is told about a guest that did not start.
#pragma once

#include "copy/guest_logs.h"

namespace ccr::copy {

// The first line has the reason and the guest's last line. If it wrote more, the lines that follow have the
// end of its output, and the calls that were refused before that.
std::string describe_failed_start(std::string_view reason, GuestLogs& logs, protocol::WorkloadId workload);

}  // namespace ccr::copy
