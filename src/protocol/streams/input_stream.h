// Where the events of a workload's clients go: a gateway's stream, or that of the workload's address. Offsets
// count the bytes of events.
#pragma once

#include "protocol/record/record.h"

namespace ccr::protocol {

class InputStream {
 public:
  static constexpr uint64_t kWindow = 4 * kMiB;

  virtual ~InputStream() = default;

  // kData of at most kMaxEventData bytes; kClose, once for each connection that the guest has not closed
  // first; kOpen for a dial; or flow control, if the stream is paced.
  virtual void push(const Event& event) = 0;
  virtual const Record& record() const = 0;     // only a spec until a copy has sent one
  virtual uint64_t input_released() const = 0;  // its output has been delivered too
  virtual uint64_t input_end() const = 0;
  virtual uint64_t others_progress() const = 0;  // changes while other streams are served

  uint64_t unreleased_bytes() const { return input_end() - input_released(); }
  // Stop reading from clients, and accepting them, while this is false. Pushing is always allowed.
  bool has_room() const { return unreleased_bytes() < kWindow; }
};

}  // namespace ccr::protocol
