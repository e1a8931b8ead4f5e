// One end of a connection. A socket knows only this, and not whether the far end is a gateway's client or
// another socket of the program's. So it already waits, and reports readiness, for either direction alone.
#pragma once

#include "posix/descriptors/file.h"

namespace ccr::posix {

class Stream {
 public:
  Stream() = default;
  Stream(const Stream&) = delete;
  Stream& operator=(const Stream&) = delete;
  virtual ~Stream() = default;  // closes it

  // As those of File. A stream tells its socket when an answer may have changed.
  virtual long read(Buffer to, Peek peek) = 0;
  virtual long write(ByteView bytes) = 0;
  virtual bool raises_sigpipe() const = 0;
  virtual uint32_t events() const = 0;
  virtual size_t unread() const = 0;

  virtual void shut_input() = 0;
  virtual void shut_output() = 0;
  virtual void reset() = 0;      // just before it closes, so that the peer sees no orderly end
  virtual int take_error() = 0;  // for SO_ERROR
  virtual int dial_status() const { return 0; }  // or EINPROGRESS, or why it failed
};

// Connects two sockets of the program's own.
std::pair<std::shared_ptr<Stream>, std::shared_ptr<Stream>> make_local_streams(const File& one,
                                                                               const File& other,
                                                                               bool is_tcp);

}  // namespace ccr::posix
