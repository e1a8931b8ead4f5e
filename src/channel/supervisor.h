// Decides the calls that guests need, and whose arguments a filter cannot judge. A process may read only the
// link to its own program, and kill only its own child. One thread does that for all guests.
#pragma once

#include <linux/filter.h>

#include "base/file.h"

namespace ccr::channel {

sock_fprog supervised_filter();   // to be installed with SECCOMP_FILTER_FLAG_NEW_LISTENER
Result<> supervise(Fd listener);  // until the last process under that filter has gone. Any thread may call

}  // namespace ccr::channel
