// All that a gateway knows about one workload's connections, in the form in which it passes to a successor
// (docs/formats/handover.md).
#pragma once

#include <algorithm>
#include <unordered_map>

#include "base/fd.h"
#include "protocol/streams/gateway_stream.h"

namespace ccr::gateway {

// How far a connection that the guest or a proxy has dialled has come. Estates have these numbers.
enum class Dial : uint8_t { kDone, kResolving, kConnecting, kAwaitingHeader };

// Of a connection whose stream is paced.
struct Flow {
  uint64_t input_credit = kFirstInputWindow;
  uint64_t output_taken = 0;  // by the socket, since the last credit for it
  bool guest_shut = false;    // its sending side
  bool was_reset = false;     // so its input has no orderly end

  bool operator==(const Flow&) const = default;
};

struct ClientState {
  ConnectionId id = 0;
  std::string peer;
  bool input_ended = false;
  bool output_ended = false;
  bool guest_closed = false;
  uint64_t window_bytes = 0;
  Blob held_input;
  std::vector<Blob> unsent_output;
  Dial dial = Dial::kDone;
  Flow flow{};

  bool has_socket() const { return dial != Dial::kResolving; }
};

struct Estate {
  protocol::GatewayStream::Saved stream;
  std::vector<ClientState> clients;

  size_t client_sockets() const { return std::ranges::count_if(clients, &ClientState::has_socket); }
};

// A file in memory for one estate. Its bulk can be stored ahead, while the clients are still served. One
// thread at a time.
class EstateFile {
 public:
  static Result<std::shared_ptr<EstateFile>> create();

  Result<uint64_t> store_ahead(const Blob& piece);  // returns how many bytes that added
  Result<Fd> finish(const Estate& estate);

 private:
  struct Stored {
    Blob piece;  // so that its address is not used again
    uint64_t end = 0;
  };
  class Encoder;

  explicit EstateFile(Fd file);
  Result<uint64_t> place(const Blob& piece);

  Fd file_;
  uint64_t size_;
  std::unordered_map<const uint8_t*, Stored> stored_;  // by their ends, since pieces shrink from the front
};

Result<Estate> read_estate(int file);  // which stays mapped while anything of the result lasts

// What a paused workload offers. The sockets stay its own.
struct Bequest {
  Fd estate;
  std::vector<int> sockets;  // the clients' in order, and then the listeners unless it is drained
};

struct Inheritance {
  Estate estate;
  std::vector<Fd> sockets;  // the same
};

}  // namespace ccr::gateway
