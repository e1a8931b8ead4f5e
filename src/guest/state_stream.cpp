#include "guest/state_stream.h"

#include <algorithm>
#include <cstring>

namespace ccr::guest {

using channel::kStreamFd;

void StateStream::write(ByteView bytes) {
  while (!bytes.empty()) {
    if (end_ == kCapacity) flush();
    const size_t part = std::min(bytes.size(), kCapacity - end_);
    std::memcpy(buffer_ + end_, bytes.data(), part);
    end_ += part;
    bytes = bytes.subspan(part);
  }
}

void StateStream::flush() {
  for (size_t done = 0; done < end_;)
    done += require(system_call(SYS_write, kStreamFd, buffer_ + done, end_ - done), "write its saved state");
  end_ = 0;
}

void StateStream::finish_writing() {
  flush();
  system_call(SYS_close, kStreamFd);
}

bool StateStream::refill() {
  begin_ = 0;
  end_ = require(system_call(SYS_read, kStreamFd, buffer_, kCapacity), "read the saved state");
  return end_ != 0;
}

size_t StateStream::read(std::span<uint8_t> to) {
  size_t done = 0;
  while (done < to.size() && (begin_ < end_ || refill())) {
    const size_t part = std::min(to.size() - done, end_ - begin_);
    std::memcpy(to.data() + done, buffer_ + begin_, part);
    begin_ += part;
    done += part;
  }
  return done;
}

void StateStream::skip_the_rest() {
  while (refill()) continue;
}

}  // namespace ccr::guest
