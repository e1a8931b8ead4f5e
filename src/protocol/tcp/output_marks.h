// Decides how much of the application's own log of output a successor no longer needs. A mark is passed once
// each connection's bytes before it are acknowledged by the peer, or stored in that connection's record. So
// the usual reply is committed once, and a slow peer holds nobody else's. It belongs to a Service.
#pragma once

#include <deque>

#include "protocol/tcp/connection.h"

namespace ccr::protocol::tcp {

class OutputMarks {
 public:
  explicit OutputMarks(Commons& commons) : commons_(commons) {}

  void mark(uint64_t position, uint64_t inherited_bytes);  // those lie before the first mark
  // For a commit. Returns the last position that it passes. It stores no more than `room` bytes, and fills
  // the records no further than `most_stored_bytes`.
  std::optional<uint64_t> pass(size_t room, uint64_t most_stored_bytes);
  // The last pass found the records full, and the log can wait no longer. Until then it is the cheaper place
  // for a multicast, which each record would hold by itself.
  bool needs_room() const;
  Time commit_due() const;

 private:
  struct Mark {
    uint64_t position = 0;
    uint64_t position_before = 0;
    uint64_t written_before = 0;  // by all connections, at its beginning
    Time made{};
    // None of them is forgotten before its last mark is passed.
    std::vector<std::pair<Connection*, Connection::Marked>> connections;
    size_t covered = 0;    // of those
    Time next_question{};  // to the kernel
  };

  void cut_if_due();
  bool cover(Mark& mark, size_t& room);
  bool is_heavy(const Mark& mark) const;

  Commons& commons_;
  std::deque<Mark> marks_;
  std::optional<Mark> growing_;  // its connections are still in their line
  uint64_t calls_at_mark_ = 0;
  uint64_t written_at_cut_ = 0;
  std::optional<uint64_t> position_;
  bool has_run_out_ = false;     // of room, in this pass
  std::optional<Time> full_at_;  // the last pass, if it found the records full
};

}  // namespace ccr::protocol::tcp
