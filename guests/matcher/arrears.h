// What a connection has waiting behind its own resend or other long work, and the turns that such connections
// take. All of them together get a fixed amount of work each millisecond. The turns keep no order of arrival,
// so no connection may be put here for another's work, nor for a request that costs little.
#pragma once

#include <list>
#include <string>

#include "guests/matcher/resend.h"
#include "guests/matcher/session.h"

namespace ccr::matcher {

struct Arrears {
  static constexpr size_t kMaxBytes = 4 << 20;  // of input, and of output

  // False if there is too much already, or the heap is exhausted.
  bool keep_input(std::string_view bytes, Reserve& reserve);
  bool keep_output(std::string_view bytes, Reserve& reserve);
  std::string take_input();  // what is kept of it again, before end_of_turn(), stays in front
  void drop_input();
  void end_of_turn() { keep_at = input.end(); }

  Connection* connection = nullptr;
  std::optional<Resend> resend;
  std::string output;  // new messages, which follow the resend
  std::list<std::string> input;
  std::list<std::string>::iterator keep_at = input.end();
  size_t input_bytes = 0;
  bool is_held = false;           // none of its input is handled before its next turn
  bool may_hold_receipt = false;  // its next turn looks for one
  std::list<Arrears>::iterator place;
};

class ArrearsLine {
 public:
  // Units of work. One is a look at an event in the history.
  static constexpr int64_t kWorkToResend = 8;
  static constexpr int64_t kWorkToHold = 64;
  static constexpr int64_t kOrdinaryWork = 256;  // that any message may take without a turn
  static constexpr int64_t kInputBytesPerWork = 16;

  explicit ArrearsLine(Reserve& reserve) : reserve_(reserve) {}

  Reserve& reserve() const { return reserve_; }

  bool join(Connection& connection);  // false if the heap is exhausted
  void leave(Connection& connection);
  bool empty() const { return line_.empty(); }
  Connection& next_turn();
  bool has_input_that_lacks_only_a_turn() const;  // behind no resend or cancels of its session

  Credit credit;

 private:
  Reserve& reserve_;
  std::list<Arrears> line_;
};

inline bool is_resending(const Connection& connection) {
  return connection.arrears != nullptr && connection.arrears->resend;
}

}  // namespace ccr::matcher
