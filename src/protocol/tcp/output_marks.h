// Decides how much of the application's own log of output a successor no longer needs. A mark is passed once
// each connection's bytes before it are acknowledged by the peer, or stored in that connection's record. So
// the usual reply is committed once, and a slow peer holds nobody else's. It belongs to a Service.
#pragma once

#include <deque>
#include <functional>

#include "protocol/tcp/connection.h"

namespace ccr::protocol::tcp {

class OutputMarks {
 public:
  explicit OutputMarks(Commons& commons) : commons_(commons) {}

  void mark(uint64_t position);
  // For a commit. Returns the last position that it passes. It stores no more than `room` bytes.
  std::optional<uint64_t> pass(size_t room);
  Time commit_due() const;

 private:
  struct Mark {
    uint64_t position = 0;
    uint64_t written_before = 0;  // by all connections, at its beginning
    Time made{};
    // None of them is forgotten before its last mark is passed.
    std::vector<std::pair<Connection*, Connection::Marked>> connections;
    size_t covered = 0;      // of those
    bool has_asked = false;  // the kernel, about the first that is not covered
  };

  bool cover(Mark& mark, size_t& room);
  uint64_t bytes_behind(const Mark& mark) const { return commons_.written_bytes - mark.written_before; }

  Commons& commons_;
  std::deque<Mark> marks_;
  Mark open_;  // it still grows
  bool is_open_ = false;
  uint64_t calls_at_mark_ = 0;
};

}  // namespace ccr::protocol::tcp
