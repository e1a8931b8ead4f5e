// Durable writes that an event loop starts and collects without ever waiting for the disk.
#pragma once

#include <memory>
#include <optional>

#include "base/bytes.h"

namespace ccr::witness {

// One write is in flight at a time. One thread at a time may call these.
class AsyncWriter {
 public:
  virtual ~AsyncWriter() = default;  // no write may be in flight

  // False if nothing was started. `fd` stays open and `bytes` stay as they are until the write has ended.
  virtual bool start(int fd, ByteView bytes, uint64_t offset) = 0;
  // Once the write has ended: how many bytes are on stable storage, or a negative errno.
  virtual std::optional<int> take_result() = 0;
  virtual void wait() = 0;  // blocks until take_result has something
};

// The end of each write signals `event_fd`. Null if there is no such writer to be had.
using OpenAsyncWriter = std::unique_ptr<AsyncWriter> (*)(int event_fd);

// Through io_uring, which most containers and some kernels refuse.
std::unique_ptr<AsyncWriter> open_ring_writer(int event_fd);

}  // namespace ccr::witness
