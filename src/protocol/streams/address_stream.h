// The stream of a workload's address. It does for its primary what a gateway would, with no link in between:
// it turns a tcp::Service's connections into events, and released output into calls of that Service. No I/O;
// the copy's thread calls it.
//
// It keeps input until an entry has consumed it, and outlives a primary that restarts in place (R10). Any
// other successor makes a new one from its checkpoint, and delivers the unconfirmed output again.
#pragma once

#include <unordered_map>

#include "protocol/streams/connection.h"
#include "protocol/streams/streams.h"
#include "protocol/tcp/service.h"

namespace ccr::protocol {

// A forced recovery begins another, so that no connection joins two histories. So does a new address.
GatewayId address_stream_of(const Record& record);

// No call may call back into the stream.
class AddressEnvironment {
 public:
  virtual ~AddressEnvironment() = default;
  virtual void resolve(ConnectionId dial, const std::string& destination) = 0;  // then on_resolved
  virtual bool is_dead(const tcp::Connection& socket) = 0;  // its peer's machine has long been silent
  virtual void warn(const std::string& text) = 0;
};

class AddressStream final : public InputStream, public tcp::Listener {
 public:
  struct Peer {
    tcp::Ip ip;
    uint16_t port = 0;
  };

  // `record` outlives it. `inherited` is its stream in the checkpoint, or an empty one.
  AddressStream(AddressEnvironment& environment, const Record& record, const Stream& inherited);
  void use(tcp::Service& service);  // made from that stream's table, with this as its listener

  // For its owner.
  void inherit_pace(double bytes_per_second) { group_.inherit_pace(bytes_per_second); }
  // Only an outage can hide a checkpoint that has gone back, which no peer's input may meet (T5).
  bool may_listen() const { return stage_ == Stage::kServing; }
  bool may_start() const { return began_.has_value(); }  // the Service: all that was inherited is released
  Time serve(Time now);                                  // after the Service's tick. Returns when it is due
  bool has_work() const { return (may_start() || may_listen()) && !line_.empty() && has_room(); }
  std::optional<std::string> why_waiting();  // after an outage
  uint64_t unsent_bytes() const { return total_unsent_; }
  uint64_t count_disconnected() const { return disconnected_; }
  void on_resolved(ConnectionId dial, const Result<Peer>& peer);
  void reset_all();  // only once no successor will come, since no commit is awaited. Then tick the Service

  // For its primary.
  const StreamBuffer& unconsumed_input();
  // R10: the input that a crash may have undone ends there. After a takeover, the clients send that again.
  uint64_t resent_until() const { return resent_until_; }
  void expect_resent_input();
  // R7: the guest waits until the input has the end of each connection that died in an outage.
  bool is_probing() const { return stage_ == Stage::kProbing; }
  void begin_probing();
  // Some of those ends pass only as the guest takes what is ahead of them. Its timer waits for that too.
  bool is_telling_ends() const { return stage_ != Stage::kServing || input_.begin() < telling_.input_end; }
  void reset_peers_of(const tcp::Table& former) { service_->reset_peers_of(former); }
  void on_consumed(uint64_t offset);
  bool wants_commit(Time now) const { return service_->wants_commit(now); }
  tcp::Changes end_epoch(Index index) { return service_->take_changes(index, now_); }
  bool knows(ConnectionId id) const { return service_->find(id) != nullptr; }  // the guest may hear of it
  uint64_t output_end() const { return output_end_; }
  // A release is these three: its entry, each piece of its output, and how much input that answers. It may
  // take many turns, each of which ends in one of the last two calls.
  void release(Index index, Time now);
  size_t deliver(ByteView output);  // returns how much it has taken, which is less once the turn is over
  bool is_turn_over() const;
  void end_release(uint64_t input);
  void pause_release();

  void push(const Event& event) override;
  const Record& record() const override { return record_; }
  uint64_t input_released() const override { return input_released_; }
  uint64_t input_end() const override { return input_.end() + batch_.size(); }
  uint64_t others_progress() const override { return 0; }

  void on_opened(tcp::Connection& socket) override;
  void on_ready(tcp::Connection& socket) override;

 private:
  // After an outage only the clients that have left are read at first, and then those whose end may stand
  // behind a shut window.
  enum class Stage : uint8_t { kProbing, kTellingEnds, kDrainingBacklogs, kServing };
  struct Client {
    Client(Connection begun, tcp::Connection& own) : connection(std::move(begun)), socket(own) {}

    Connection connection;
    tcp::Connection& socket;
    uint64_t taken = socket.taken();  // these two when it was last served
    uint64_t unsent = 0;
    size_t turn = 0;            // the last one's bytes, while backlogs are mixed
    bool is_announced = false;  // by a kOpen
    bool may_hide_its_end = false;
    bool is_in_line = false;
    bool awaits_answer = false;
  };
  struct Pushed {
    uint64_t end;
    ConnectionId id;
    EventKind kind;
    uint32_t amount;  // of bytes or credit
  };

  struct Multicast {
    Blob payload;
    size_t receivers;
  };

  // address_stream_guest.cpp
  void inherit(tcp::Connection& socket);
  void deliver(const Event& event, const Multicast* multicast = nullptr);
  void deliver_to_many(ByteView data);
  void dial(ConnectionId id, std::string_view destination);
  void close(tcp::Connection& socket);
  void begin();

  // address_stream_outage.cpp
  bool goes_first(const Client& client) const;
  void probe();
  void end_unanswered();
  bool awaits_resent_input();
  void tell_ends();
  void enter(Stage stage);

  Client& add(tcp::Connection& socket, Connection::State state = {});
  Client* find(ConnectionId id);
  void line_up(Client& client);
  void serve_line();
  void serve(Client& client);
  bool has_lost_its_port(const tcp::Connection& socket) const;
  void announce(Client& client);
  void follow_output(Client& client);
  bool is_too_slow(Client& client);
  size_t next_turn(Client& client);
  void read(Client& client);
  void sweep();
  void disconnect(Client& client, std::string_view reason);
  void remove(Client& client);

  AddressEnvironment& environment_;
  const Record& record_;
  tcp::Service* service_ = nullptr;
  uint64_t ports_version_ = 0;  // of the record, when the Service got its ports
  ConnectionGroup group_{*this};
  std::unordered_map<ConnectionId, Client> clients_;
  std::vector<ConnectionId> line_;  // these three may name clients that are gone
  std::vector<ConnectionId> being_served_;
  std::vector<ConnectionId> awaiting_answer_;
  std::vector<ConnectionId> ended_;  // inherited, and the guest knows

  Bytes batch_;
  StreamBuffer input_;
  std::deque<Pushed> unconsumed_;
  uint64_t input_released_;
  uint64_t resent_until_ = 0;
  Duration time_to_resend_{};  // from `began_`
  Stage stage_ = Stage::kServing;
  struct Probing {
    size_t unanswered = 0;            // at its beginning
    std::optional<Time> first_heard;  // from any peer, which shows that the others can be reached
    std::optional<Time> settled;
    bool has_warned = false;
  } probing_;
  struct Telling {
    uint64_t input_end = 0;  // of what has gone first
    Time progressed{};
    Time drains_until{};
  } telling_;
  bool has_inherited_clients_ = false;

  Index released_ = 0;
  uint64_t output_end_;
  uint64_t turn_cost_ = 0;          // of what was delivered since the last release(), in bytes copied
  const uint64_t inherited_bytes_;  // of output
  uint64_t total_unsent_ = 0;
  uint64_t disconnected_ = 0;

  Time now_{};  // as of the last release or serve
  std::optional<Time> began_;
  Time next_sweep_{};
  Time next_look_for_dead_{};
};

}  // namespace ccr::protocol
