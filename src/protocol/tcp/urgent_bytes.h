// Keeps a peer's urgent bytes out of its input, as Linux does for a program that does not ask for them. Each
// takes a sequence number, and no offset of the input. It belongs to a Connection.
#pragma once

#include "protocol/tcp/byte_run.h"
#include "protocol/tcp/gate.h"

namespace ccr::protocol::tcp {

class UrgentBytes {
 public:
  // `first_seq` is the number that offset 0 had when this was made.
  void take_marks(Gate& gate, uint32_t first_seq, const ByteRun& input);
  void push_others(ByteRun& input, ByteView read);  // take the marks between the read and this

  uint64_t count() const { return counted_ + left_out_.size(); }  // that were left out
  uint64_t count_until(uint64_t offset);                          // with those right there. Offsets only rise

 private:
  std::vector<uint64_t> marks_;     // of those yet to be read, in order. These places count urgent bytes too
  std::vector<uint64_t> left_out_;  // the offsets of those that are not yet counted
  uint64_t counted_ = 0;
};

}  // namespace ccr::protocol::tcp
