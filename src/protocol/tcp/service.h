// The TCP of one address on its primary. No ACK, SYN, SYN-ACK, FIN or reset leaves before the commit that
// it depends on is released, so a successor can go on from the Table. No I/O; one thread.
//
// The application, which is the primary's loop:
//   1. makes it from the checkpoint's table, and finds its connections by inherited();
//   2. has it listen, unless the checkpoint may have gone back;
//   3. repeats the checkpoint's output calls since the last mark that was passed;
//   4. starts it, once an epoch of its own term is released;
//   5. puts take_changes() into the last entry of each epoch, and reports each release;
//   6. calls tick after each batch of other calls, and again by the time that tick returns.
// If changes that were taken do not stay in the log, it needs a new Service.
#pragma once

#include <unordered_map>

#include "protocol/tcp/claims.h"
#include "protocol/tcp/output_marks.h"
#include "protocol/tcp/strangers.h"

namespace ccr::protocol::tcp {

inline constexpr size_t kMaxConnections = 65536;

// Only Service::tick calls it. It may use any connection.
class Listener {
 public:
  virtual ~Listener() = default;
  virtual void on_opened(Connection& connection) = 0;  // a client has come, or a dial has got through
  // It may be read, its socket has taken output that had to wait, or it is over.
  virtual void on_ready(Connection& connection) = 0;
};

struct Changes {
  Bytes bytes;  // for Table::apply, and often none. Up to 1 MiB of data, and 50 bytes for each connection
  std::optional<uint64_t> mark;  // with these changes, the output before it need no longer be kept
};

class Service {
 public:
  Service(Kernel& kernel, Listener& listener, const Table& table, uint16_t mss, Time now);

  // Those that find() gives, and that are dials or were open. The Listener is not told of them as opened.
  std::vector<Connection*> inherited();
  // Resets the peers of another history, as after a forced recovery. Idle ones would not find out otherwise.
  void reset_peers_of(const Table& former);
  // No less than the output that is yet to be repeated for any one connection. Call it before `listen`.
  void set_unconfirmed_bytes(uint64_t bytes) { unconfirmed_bytes_ = bytes; }
  void listen(Time now);  // it takes input, and says nothing
  void start(Time now);
  // The inherited ones whose peers have yet to answer, or to resend what they have sent. The others show
  // whether they have ended (R7).
  std::vector<Connection*> unsettled();
  // The first kind of those. The others are alive, and may resend only as late as the outage was long.
  std::vector<Connection*> unanswered();

  void set_ports(std::vector<uint16_t> ports) { ports_ = std::move(ports); }  // none at first
  void set_most_connections(size_t most) { most_connections_ = std::min(most, kMaxConnections); }
  // The records store no more. A quarter more may be in memory. Then those that hold the most are reset.
  void set_most_stored_bytes(uint64_t most) { most_stored_bytes_ = most; }
  void set_standing_bytes(uint64_t bytes) { commons_.standing_bytes = bytes; }
  Connection* find(ConnectionId id);  // nothing once it is closed, unless it is still to be resolved

  // An output call, for an id with kOutboundBit. It returns the inherited one if there is one.
  Connection& dial(ConnectionId id, std::string_view destination);
  void resolve(Connection& connection, const Ip& ip, uint16_t port);  // ignored unless it is in kResolving
  // After each batch of output calls: where they end in the application's log of output.
  void mark_output(uint64_t position) { marks_.mark(position, unconfirmed_bytes_); }

  // Even if the guest has no epoch to close. Its release must also bring a new lease.
  // tick does not return the time of one that is already wanted.
  bool wants_commit(Time now) const { return now >= commit_due(); }
  Changes take_changes(uint64_t index, Time now);  // indexes rise
  void release(uint64_t index, Time now);          // and all before it. Call it before writing their output
  void set_lease(Time until) { claims_.set_lease(until); }  // no successor starts before then
  // While an earlier owner may not know that it is deposed, the address is announced again and again.
  void set_contested(bool is_contested) { claims_.set_contested(is_contested); }
  // The address may be another site's now. It then serves its open connections, and says nothing else.
  void set_dormant(bool is_dormant);
  // The guest or its replicas are working off a backlog. Parked input is logged whole, beside the epoch that
  // consumes it, so it would lengthen the queue that it waits in.
  void put_off_parking(Time now) { commons_.behind_at = now; }
  // After an outage the guest waits for the ends of input, so windows are as wide as parking allows (R7).
  void set_gathering(bool is_gathering);
  Time tick(Time now);

  // From the kernel.
  void on_socket_ready(ConnectionId id, bool is_readable, bool is_writable, bool has_hung_up, bool has_failed,
                       Time now);
  void on_segment(const Segment& segment, Time now);
  void on_asked(const Neighbour& neighbour) {
    if (!is_dormant_) claims_.on_asked(neighbour);
  }
  void reclaim();                          // a standby may have drawn the packets to itself, unheard
  void on_rival() { claims_.on_rival(); }  // another machine has claimed the address

  const Counters& counters() const { return commons_.counters; }
  const CookieKey& cookie_key() const { return strangers_.key(); }
  size_t count_live() const { return commons_.live; }  // each has a socket, or soon will
  size_t count_open() const { return commons_.live - commons_.half_open; }
  uint64_t held_bytes() const { return commons_.parked_bytes + commons_.stored_bytes; }  // in the records
  uint64_t output_weight() const { return commons_.output_weight; }                      // in its own memory
  size_t count_records() const { return connections_.size(); }
  // The peers that were reset, since the last call, because they had more than the checkpoint. Report them.
  std::vector<Tuple> take_rollbacks() { return std::exchange(rollbacks_, {}); }
  // Likewise, but with no wait for a release. Only the first few unknown connections are among them.
  std::vector<RollbackSign> take_rollback_signs() { return std::exchange(commons_.signs, {}); }

 private:
  struct Commit {
    uint64_t index = 0;
    Time taken{};
    std::vector<std::pair<Connection*, Connection::Promise>> promises;
    std::vector<ConnectionId> forgotten;
    std::vector<Segment> resets;
  };

  Connection& add(ConnectionId id, const ConnectionRecord& record, bool is_inherited);
  void give_tuple(Connection& connection);
  uint32_t draw_first_number(const Tuple& tuple);
  void on_syn(const Segment& syn);
  void act_on_release(Connection& connection);
  void send_reset(const Segment& reset);
  Time forget_lingerers();
  void erase(const std::vector<ConnectionId>& ids);  // in order
  void watch();
  void open_windows();
  void flush();
  void drain();
  uint64_t most_held_bytes() const { return most_stored_bytes_ + most_stored_bytes_ / 4; }
  template <typename Measure>
  void evict(uint64_t bytes, Measure measure);
  void evict_if_full();
  void evict_from_memory();
  void tell(Connection& connection);
  template <typename Visit>
  void serve_line(Commons::Line line, Visit visit);
  template <typename Visit>
  void serve_front(Commons::Line line, Visit visit);
  Time commit_due() const;

  Commons commons_;
  Listener& listener_;
  OutputMarks marks_{commons_};
  Strangers strangers_{commons_};
  Claims claims_{commons_};
  std::unordered_map<ConnectionId, std::unique_ptr<Connection>> connections_;
  std::map<Tuple, Connection*> by_tuple_;
  ConnectionId next_id_;
  std::vector<uint16_t> ports_;
  size_t most_connections_ = kMaxConnections;
  uint64_t most_stored_bytes_ = kGiB;
  uint64_t unconfirmed_bytes_ = 0;
  bool is_listening_ = false;
  bool is_started_ = false;
  bool is_dormant_ = false;
  std::deque<Commit> commits_;
  std::deque<std::pair<Time, Connection*>> lingerers_;
  std::vector<Connection*> being_served_;
  std::vector<Tuple> rollbacks_;
  std::set<Tuple> unknown_;  // that have been signs
  int fence_ = 0;            // exchanging it is one, which ThreadSanitizer accepts
};

}  // namespace ccr::protocol::tcp
