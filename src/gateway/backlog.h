// Output that one client has yet to take. It is kept in chunks, so that a large one is never copied as a
// whole while other clients wait.
#pragma once

#include <sys/uio.h>

#include <list>

#include "base/bytes.h"
#include "base/error.h"

namespace ccr::gateway {

struct Sent {
  size_t bytes = 0;
  bool socket_full = false;
};
Result<Sent> send_parts(int socket, std::span<iovec> parts);  // one system call

class Backlog {
 public:
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }

  void push(ByteView bytes);
  void push_shared(Blob bytes);  // without a copy
  std::vector<Blob> contents();
  Result<Sent> send_to(int socket);  // one system call, of bounded size

 private:
  void seal_last();
  void pop(size_t count);

  std::list<Blob> full_;
  Bytes last_;
  size_t sent_of_first_ = 0;
  size_t size_ = 0;
};

}  // namespace ccr::gateway
