// The sockets of one workload's clients, among which it counts the peers that its guest has dialled. It
// belongs to that workload's thread.
//
// Sockets are edge-triggered, and their callbacks only put a client in line. serve() does all the I/O, so
// the stream is never called from inside one of its own calls, and a batch of replies costs each
// connection one send. Input that pacing::Turns does not let pass is held, and the socket is then not read.
//
// End of file tells a client that it has all that the guest sent. So a socket resets when it is last closed,
// even by this process's death, until the client's machine has acknowledged everything.
// protocol::Connection decides what the guest hears of each.
#pragma once

#include <deque>
#include <unordered_map>

#include "gateway/backlog.h"
#include "gateway/estate.h"
#include "gateway/intake.h"
#include "gateway/listeners.h"
#include "gateway/metrics.h"
#include "gateway/proxied.h"
#include "gateway/replies.h"
#include "net/socket.h"
#include "protocol/streams/connection.h"
#include "protocol/streams/gateway_stream.h"

namespace ccr::gateway {

struct ClientLimits {
  // From this one up, a sixth as many again are kept for workloads with few clients, and the rest for links.
  int descriptor = 0;
  Duration silence = 60s;  // of a client's machine
  Proxies proxies{};
};

class Clients {
 public:
  Clients(net::Loop& loop, Intake& intake, const ClientLimits& limits, protocol::GatewayStream& stream,
          WorkloadCounters& counters);
  ~Clients();  // resets them, if they are this process's

  void listen(std::vector<Fd> listeners);                                // with none, it stops
  void change_ports(std::vector<Fd> added, const protocol::Spec& spec);  // no client is closed
  size_t count() const { return clients_.size() + proxied_.waiting().size(); }
  std::vector<std::string> addresses(size_t most) const;

  std::vector<Blob> unsent_output();

  // For a handover, after serve(). Sockets that another process may own are left as they are. One that hangs
  // in a handover keeps its descriptors, so this one never relies on its own close to end a socket.
  void bequeath(std::vector<ClientState>& states, std::vector<int>& sockets);
  void inherit(const ClientState& state, Fd socket);
  void set_owned(bool owned) { owned_ = owned; }

  void keep(const Blob& output) { replies_.keep(output); }
  void deliver(const Event& event);  // released output, which lies in what was kept since the last serve()
  void reset_all();                  // tells the stream nothing

  void serve(Time now);  // gives each client in line one turn at writing, and one at reading
  bool has_work() const;
  bool has_replies() const { return !line_to_write_.empty(); }
  // Since when some client has had input left to pass on, other than for leaving its replies unread.
  std::optional<Time> unread_since() const;
  bool awaits_answers() const { return !awaiting_answer_.empty() || !stream_.has_room(); }

 private:
  struct Client {
    explicit Client(protocol::Connection begun) : connection(std::move(begun)) {}

    protocol::Connection connection;
    Fd socket;
    Replies::Chain replies;  // they come after the backlog

    bool in_line_to_read = false;
    bool in_line_to_write = false;
    bool awaits_answer = false;  // to any input, which may let its own pass
    bool readable = false;
    bool socket_full = false;
    bool hung_up = false;      // its end of file, or an error, waits behind its data
    bool sent_urgent = false;  // a read stops at such a byte
    Dial dial = Dial::kDone;   // until then `peer` is the destination, and output waits in the backlog
    bool awaits_resolver = false;
    uint64_t silent_until = 0;  // a dial's peer gets no byte before so much input is released

    Time unread_since = Time::max();
    Time unheard_since = Time::max();  // its first input after the guest's close
    Backlog backlog;
    net::Watch watch;
    net::Timer timer;
    net::Timer silence_check;
    std::string peer;

    uint64_t unread_answers() const { return connection.unread_answers(backlog.size()); }
  };
  using Line = std::vector<Client*>;

  bool may_take(int descriptor) const;
  void admit(Fd socket, const net::SocketAddress& peer);
  void open(Fd socket, const std::string& address);
  Client& add(ConnectionId id, std::string peer, protocol::Connection::State state = {});
  void attach(Client& client, Fd socket);
  static void tune(const Fd& socket);
  void check_silence(Client& client);
  void on_ready(Client& client, uint32_t events);
  void line_up_to_read(Client& client);
  void line_up_to_write(Client& client);
  void follow_answers(Time now);

  // These are in dialling.cpp.
  void dial(ConnectionId id, std::string_view destination);
  void advance_dial(Client& client);
  void on_resolved(ConnectionId id, const std::string& destination,
                   const Result<net::SocketAddress>& address);
  void await_release_of_open(Client& client);
  void follow_released_opens();
  void fail_dial(Client& client, const Error& error);

  // These are in outage.cpp.
  void look_for_ends(Time now);
  bool read_ahead(Client& client, uint64_t most);

  void read_from(Client& client, Time now);
  void serve_writers(Time now);
  void put_off_writing(Client& client, Time now);
  void write_to(Client& client, Time now);
  void send_output(Client& client, Time now);
  void police_backlog(Client& client, Time now);
  void police_total();
  void linger(Client& client, Time now);

  void end_output(Client& client);
  void fail_output(Client& client, int error);
  void remove_if_ended(Client& client);
  void remove(Client& client);
  void evict(Client& client);
  void disconnect(Client& client, std::string_view reason);

  net::Loop& loop_;
  Intake& intake_;
  const ClientLimits limits_;
  protocol::GatewayStream& stream_;
  WorkloadCounters& counters_;
  protocol::ConnectionGroup group_{stream_};
  std::unordered_map<ConnectionId, Client> clients_;
  Line line_to_read_;
  Line line_to_write_;
  Line awaiting_answer_;
  Line being_served_;  // only the client whose turn it is may be removed meanwhile
  std::deque<ConnectionId> unreleased_opens_;
  Replies replies_;
  uint64_t total_backlog_ = 0;
  uint64_t written_in_turn_ = 0;
  Time next_look_for_ends_ = Time::max();    // while there is no primary
  Time awaits_standby_until_ = Time::max();  // likewise
  Bytes read_buffer_ = Bytes(kMaxEventData);
  protocol::Spec spec_;  // whose ports it serves
  Listeners listeners_;
  Proxied proxied_;
  std::string last_failed_dial_;  // which is not logged again
  bool owned_ = true;
};

}  // namespace ccr::gateway
