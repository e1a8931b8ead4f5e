// All that a gateway knows about one workload's connections, in the form in which it passes to a successor
// (docs/formats/handover.md).
#pragma once

#include "base/fd.h"
#include "protocol/gateway_stream.h"

namespace ccr::gateway {

struct ClientState {
  ConnectionId id = 0;
  std::string peer;
  bool input_ended = false;
  bool output_ended = false;
  bool guest_closed = false;
  uint64_t window_bytes = 0;
  Blob held_input;
  std::vector<Blob> unsent_output;
};

struct Estate {
  protocol::GatewayStream::Saved stream;
  std::vector<ClientState> clients;
};

Result<Fd> write_estate(const Estate& estate);  // to a file in memory
Result<Estate> read_estate(int file);           // which stays mapped while anything of the result lasts

// What a paused workload offers. The sockets stay its own.
struct Bequest {
  Fd estate;
  std::vector<int> sockets;  // the clients' in order, and then the listener unless it is drained
};

struct Inheritance {
  Estate estate;
  std::vector<Fd> sockets;  // the same
};

}  // namespace ccr::gateway
