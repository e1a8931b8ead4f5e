// How a daemon that is starting waits for etcd, which after a power cut may come up long after it.
#pragma once

#include <functional>
#include <stop_token>

#include "base/error.h"

namespace ccr::directory {

// Repeats `attempt` until it succeeds, and logs why it waits. It gives up on a name that is in use and, after
// a few seconds, on an error that only other settings can mend; or on any, if `stop` can never be requested.
// A stop is the error ECANCELED.
Result<> outwait_etcd(const std::function<Result<>()>& attempt, const std::stop_token& stop);

}  // namespace ccr::directory
