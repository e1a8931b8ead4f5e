// The listening port and the clients' sockets of one workload. It belongs to that workload's thread.
//
// Sockets are edge-triggered, and their callbacks only put a client in line. serve() does all the I/O, so
// the stream is never called from inside one of its own calls, and a batch of replies costs each
// connection one send.
#pragma once

#include <unordered_map>

#include "gateway/backlog.h"
#include "gateway/intake.h"
#include "gateway/metrics.h"
#include "net/socket.h"
#include "protocol/gateway_stream.h"

namespace ccr::gateway {

class Clients {
 public:
  // A client that draws descriptor `descriptor_limit` or higher is refused: those are kept for links.
  Clients(net::Loop& loop, Intake& intake, Fd listener, int descriptor_limit, protocol::GatewayStream& stream,
          WorkloadCounters& counters);
  ~Clients() { reset_all(); }

  void deliver(const Event& event);  // released output
  void reset_all();                  // tells the stream nothing

  void serve(Time now);  // gives each client in line one turn at writing, and one at reading
  bool has_work() const;

 private:
  struct Client {
    ConnectionId id = 0;
    Fd socket;
    net::Watch watch;
    net::Timer timer;
    Backlog backlog;
    Time progressed;  // when the socket last took output, or had none to take

    bool in_line_to_read = false;
    bool in_line_to_write = false;
    bool socket_full = false;
    bool hung_up = false;       // its end of file, or an error, waits behind its data
    bool input_ended = false;   // that has been read
    bool output_ended = false;  // shut down, or failed
    bool guest_closed = false;
  };

  void admit(Fd socket);
  void on_ready(Client& client, uint32_t events);
  void line_up_to_read(Client& client);
  void line_up_to_write(Client& client);
  Client* find(ConnectionId id);

  void read_from(Client& client);
  void write_to(Client& client, Time now);
  void send_backlog(Client& client, Time now);
  void police_backlog(Client& client, Time now);
  void police_total();
  void linger(Client& client, Time now);

  void end_input(Client& client);
  void end_output(Client& client);
  void remove_if_ended(const Client& client);
  void evict(Client& client);

  net::Loop& loop_;
  Intake& intake_;
  const int descriptor_limit_;
  protocol::GatewayStream& stream_;
  WorkloadCounters& counters_;
  std::unordered_map<ConnectionId, Client> clients_;
  std::deque<ConnectionId> line_to_read_;
  std::deque<ConnectionId> line_to_write_;
  uint64_t total_backlog_ = 0;
  Bytes read_buffer_ = Bytes(kMaxEventData);
  net::Acceptor acceptor_;
};

}  // namespace ccr::gateway
