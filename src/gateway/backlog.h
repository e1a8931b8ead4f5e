// Output that one client has yet to take. It is kept in chunks, so that a large one is never copied as a
// whole while other clients wait.
#pragma once

#include <list>

#include "base/bytes.h"
#include "base/error.h"

namespace ccr::gateway {

class Backlog {
 public:
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }

  void push(ByteView bytes);

  struct Sent {
    size_t bytes = 0;
    bool socket_full = false;
  };
  Result<Sent> send_to(int socket);  // one system call, of bounded size

 private:
  void pop(size_t count);

  std::list<Bytes> full_;
  Bytes last_;  // all that there is for a client that keeps up
  size_t sent_of_first_ = 0;
  size_t size_ = 0;
};

}  // namespace ccr::gateway
