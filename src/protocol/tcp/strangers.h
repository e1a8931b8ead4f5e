// Answers segments that belong to no connection, at a bounded cost. It belongs to a Service.
//
// A reset waits for the release of a later commit, which proves that no successor knew the connection.
//
// In a flood a SYN gets an acknowledgement that does not fit, with a cookie for its number. A real sender
// answers that with a reset that bears the cookie (RFC 9293, 3.10.7.3), and its next SYN is let in.
#pragma once

#include <deque>
#include <set>

#include "protocol/tcp/connection.h"
#include "protocol/tcp/cookie.h"

namespace ccr::protocol::tcp {

class Strangers {
 public:
  explicit Strangers(Commons& commons)
      : commons_(commons), key_{{commons.kernel.random(), commons.kernel.random()}} {}

  const CookieKey& key() const { return key_; }

  bool admit(const Segment& syn, size_t most_connections);  // or else it is challenged
  void refuse(const Segment& segment);
  std::vector<Segment> take_resets();  // for a commit
  void on_reset_sent() { --waiting_; }

 private:
  uint32_t cookie_of(const Tuple& tuple) const;

  Commons& commons_;
  const CookieKey key_;
  std::vector<Segment> resets_;
  size_t waiting_ = 0;  // those too that have been taken
  std::set<Tuple> proven_;
  std::deque<Tuple> proven_in_order_;
};

}  // namespace ccr::protocol::tcp
