// Why a link ended.
#pragma once

#include <string>

namespace ccr::net {

struct Closed {
  enum class Cause {
    kRefused,     // nothing listens there
    kRejected,    // the peer answered, and refused the hello; the message is its reason
    kPeerClosed,  // end of file, or a reset
    kTimeout,
    kWrongSecret,
    kError,  // no route, a malformed frame and so on
  };

  Cause cause = Cause::kError;
  std::string message;

  // The same, as a dialer reports it: with the address that it dialed.
  Closed naming(const std::string& peer) const {
    return {cause, cause == Cause::kRejected ? message : peer + ": " + message};
  }
};

}  // namespace ccr::net
