// Where the slow work on whole images runs, so that no event loop waits for it. Any thread may call these.
#pragma once

#include <functional>
#include <memory>

#include "base/error.h"

namespace ccr::image {

// How many threads one pass over an image gets: half of the cores that this process may use, from 2 to 16.
size_t worker_count();
// The same, or fewer for a small image, so that a rack of those does not swamp its standby.
size_t worker_count(uint64_t resident_bytes);

enum class Priority : uint8_t { kNormal, kLow };

// Calls `step` over and over on each of up to `count` new threads, until it returns false there, or fails
// anywhere. Returns the first error.
Result<> repeat_in_parallel(Priority priority, const std::function<Result<bool>()>& step,
                            size_t count = worker_count());

// Starts the process's disposal thread, unless it runs. Image::create calls it, so that no destructor has to.
Result<> prepare_disposal();
// Drops a reference on that thread, because its destructor may block for seconds.
void dispose(std::shared_ptr<const void> owner);

}  // namespace ccr::image
