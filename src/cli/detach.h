// Lets a command return while the daemon that it has become runs on.
#pragma once

#include "base/error.h"
#include "base/fd.h"

namespace ccr::cli {

// Call it before there is a second thread. Only a child returns. The parent exits with 0 once report_ready is
// called on the result, or as the child does if that ends first.
Result<Fd> detach();
void report_ready(Fd parent);

}  // namespace ccr::cli
