// A primary's end of the streams (R7): it feeds gateways' input to the guest, turns the guest's output into
// stream updates, and sends that output once it is released.
#pragma once

#include "protocol/record/record_keeper.h"
#include "protocol/streams/address_stream.h"
#include "protocol/streams/closing.h"
#include "protocol/streams/datagrams.h"
#include "protocol/streams/dials.h"
#include "protocol/streams/queries.h"
#include "protocol/streams/trickle.h"

namespace ccr::protocol {

// What a primary that restarts in place knows of its gateways. Otherwise crashes would keep a dead one alive,
// and starve a distant one.
struct Silences {
  struct Silence {
    Duration total{};
    Duration isolated{};  // the part in which the primary missed a replica too
  };
  std::map<GatewayId, Silence> of;
  std::optional<Time> queue_seen;
  std::set<GatewayId> passed_over{};  // the term ended before their turn
};

class Gateways {
 public:
  // `streams` is the state after the last entry. The primary applies each update from take_updates to it.
  Gateways(const Context& context, Term term, const Streams& streams, const Silences& silences,
           bool follows_outage, Time now);

  void on_hello(GatewayId id, const Hello& hello, Time now);
  void on_input(GatewayId id, const Input& input, Time now);
  void on_draining(GatewayId id, Time now);
  void on_rest(GatewayId id, const Rest& rest, Time now);
  void rouse(Time now);  // those that rest must show that they still reach this primary
  void on_link_lost(GatewayId id);
  void forgive(Duration stall);
  void discount_isolation(bool is_isolated, Time now);  // at each tick: whether it misses a replica
  void close();
  Silences silences(Time now) const;

  void feed_guest(bool link_is_short, Time now);
  std::vector<StreamUpdate> take_updates(ByteView output, uint64_t events_consumed);
  Bytes take_arrivals();        // for an Annotation: as many as fit in one
  void end_epoch(Index index);  // after its updates are applied
  void release(Index index);
  void tick(bool may_release, bool behind_queue, Time now);
  void set_most_unconfirmed_bytes(uint64_t bytes) { most_unconfirmed_bytes_ = bytes; }  // of all output
  Datagrams& datagrams() { return datagrams_; }
  Queries& queries() { return queries_; }

  // A workload with an address has no gateway, and serves nobody until that stream is attached. It must stay
  // for as long as this does.
  void attach(AddressStream& address);
  const AddressStream* address() const { return address_; }
  // For the updates that end an epoch, and are about to become that entry, or a few from there on.
  void add_connection_changes(Index next, std::vector<StreamUpdate>& updates);
  // In place of tick. Returns whether it has more to deliver at once. Fails if it cannot read its output.
  Result<bool> tick_address(bool may_release, Time now);

  // R10: the input that was resent after a crash goes in one event an epoch.
  bool careful() const;
  std::optional<Poison> input_under_test() const;  // the one whose epoch is open, while it is careful
  std::optional<GatewayId> gateway_of(ConnectionId connection) const;
  GatewayId last_owner_of(ConnectionId connection) const;
  ConnectionId id_of(const Poison& poison) const;  // in the guest, for one that has just been found
  bool owes_abort(const Poison& poison) const;     // the guest has not consumed one in this term
  bool is_spent(const Poison& poison) const;       // that connection is closed, and no input will open it

  bool are_idle(Time now) const;
  bool are_out_of_reach(Time now) const;  // as of the last tick
  size_t count_heard(Duration within, Time now) const;
  bool awaits_greeting(Time now) const;  // from a gateway that is not yet due to be retired
  // After an outage, the guest must hear of those before anything else happens.
  bool may_have_dead_connections() const;
  bool holds_timer() const;
  std::optional<StreamUpdate>
  take_outage_mark();                      // for the next entry, so that later primaries know that too
  bool output_backlogged(Time now) const;  // the guest must wait for a release, or for a slow gateway
  bool holds_input() const;                // of a slow gateway, until that has taken its output
  size_t unreleased_epochs() const { return marks_.size(); }
  bool has_served() const { return has_served_; }  // a real gateway, and not only a backup's orphans
  uint64_t released_progress() const { return released_progress_; }

 private:
  enum class Outage : uint8_t { kWaiting, kClosing, kOver };
  struct Offsets {
    uint64_t input = 0;
    uint64_t output = 0;
  };
  struct Gateway {
    uint64_t slot = 0;
    StreamBuffer input;  // not yet fed
    size_t backlog = 0;  // its pieces when feed_guest began; each is one of the gateway's batches
    uint64_t consumed = 0;
    uint64_t resent_until = 0;  // the end of what it had when it greeted this primary
    Bytes output;               // of the chunk being taken
    ConnectionId newest = 0;    // of the clients whose input was consumed in this term
    bool changed = false;
    bool fed = false;
    Offsets inherited;
    Offsets released;
    Offsets being_sent;           // an earlier value of `released`
    uint64_t input_answered = 0;  // released, and its output sent
    uint64_t input_reported = 0;
    uint64_t output_sent = 0;
    uint64_t output_confirmed = 0;
    uint64_t greeted_at = 0;           // the output that it had, at its last Hello
    std::optional<uint64_t> stuck_at;  // the same, once an Input has followed
    bool greeted = false;
    bool connected = false;
    bool accepted_term = false;
    bool owed_answer = false;
    bool is_doubted = false;       // it has not been heard since an outage
    uint64_t announced_input = 0;  // the end of what it had when it next greeted
    Time resends_by{};
    std::set<ConnectionId> ended;  // in that input
    enum class Retirement : uint8_t { kNone, kDecided, kFed, kConsumed } retirement = Retirement::kNone;
    Time heard;
    Time retire_at;
    Duration isolated{};  // of its silence; that postpones its retirement
    Time sent_input{};
    std::optional<Time> rests_since;
    Time drains_until = Time::min();
    uint64_t last_failed_dial = 0;  // a value of failed_dials_
    struct Lag {
      uint64_t holds_input_until = 0;  // it has confirmed this much output
      Time held_since{};
      uint64_t last_confirmed = 0;
      Time stuck_since{};
    } lag{};
    Trickle trickle;
    std::optional<Closing> closing;  // of an orphan

    void hear(Time when);
    // It has resent its input, and taken the output of earlier terms.
    bool has_caught_up() const {
      return accepted_term && input.end() >= resent_until && output_confirmed >= inherited.output;
    }
    bool is_input_held() const { return output_confirmed < lag.holds_input_until; }
    bool has_had_turn() const {
      return has_caught_up() && (consumed > inherited.input || consumed >= resent_until);
    }
  };
  struct Fed {
    GatewayId gateway;  // or 0
    uint64_t input_after;
    EventKind kind;
    ConnectionId connection;  // without its slot
  };
  struct Mark {
    Index index;
    uint64_t progress;
    uint64_t events;
    std::vector<std::pair<GatewayId, Offsets>> offsets;
  };

  bool feed(GatewayId id, Gateway& gateway, Event event, uint64_t input_size);
  bool feed_arrival(GatewayId id, Gateway& gateway, const Event& open);
  void add_address(Time now);
  void take_address_input(Time now);
  void add_orphan(uint64_t slot, Time now);
  void feed_retirement(GatewayId id, Gateway& gateway, Time now);
  void doubt(Gateway& gateway);
  bool feed_closes(Time now);
  bool feed_to_the_last_end();
  const Poison* find_poison(GatewayId id, ConnectionId connection) const;
  bool feed_aborts();
  bool feed_own(const Event& event);
  bool feed_route(Time now);
  void feed_query();
  void on_consumed(const Fed& fed);
  bool awaits_resent_input(Time now) const;
  bool awaits_passed_over(Time now) const;
  void feed_in_turns(bool link_is_short, Time now);
  bool expects_input(Time now) const;
  void feed_the_answered();
  bool feed_all_but(uint64_t parts, Time now, size_t most_each = SIZE_MAX);
  bool feed_input(GatewayId id, Gateway& gateway, size_t pieces_to_leave, size_t most_events);
  void hear_trickle(GatewayId id, Gateway& gateway, Time now);
  void send_output(GatewayId id, Gateway& gateway, bool may_release);
  void watch_output(GatewayId id, Gateway& gateway, bool may_retire, Time now);
  bool serves_another(Time now) const;
  bool lacks_room() const;
  void retire(GatewayId id, Gateway& gateway, const std::string& reason);
  bool is_excused(const Gateway& gateway, Time now) const;
  void refuse(GatewayId id, const std::string& reason);
  uint64_t output_end(GatewayId id) const;

  Context context_;
  Term term_;
  const Streams& streams_;
  bool after_crash_;
  std::optional<Time> queue_seen_;  // on the primary's own link
  Time started_;
  std::map<GatewayId, Time> passed_over_;  // in the last term, and when each was heard
  Time discounted_until_;
  Time retires_from_ = Time::min();
  std::vector<Poison> unsent_aborts_;
  size_t aborts_in_flight_ = 0;
  std::set<std::pair<GatewayId, ConnectionId>> aborted_;
  std::set<std::pair<GatewayId, ConnectionId>> turned_away_;  // until the guest's close has been taken
  Outage outage_ = Outage::kOver;
  bool wants_outage_mark_ = false;
  uint64_t closes_until_ = 0;  // of the last outage, as a count of all events fed
  std::map<GatewayId, Gateway> gateways_;
  uint64_t next_slot_;
  GatewayId address_id_ = 0;  // in gateways_, or 0
  AddressStream* address_ = nullptr;
  std::vector<tcp::Table> former_connections_;  // of earlier generations, until it is attached
  GatewayId fed_first_ = 0;
  GatewayId route_ = 0;                 // through which the guest dials, or 0
  std::vector<std::string> routed_to_;  // the destinations that it was told with that
  Dials dials_;
  uint64_t failed_dials_ = 0;
  uint64_t most_unconfirmed_bytes_ = UINT64_MAX;
  Queries queries_;
  Datagrams datagrams_;
  bool takes_turns_ = false;  // since a link was short, and until the backlog is fed
  std::deque<Fed> fed_;
  std::deque<Bytes> arrivals_;
  uint64_t events_consumed_ = 0;
  uint64_t events_released_ = 0;
  uint64_t last_chunk_events_ = 0;
  std::deque<Mark> marks_;
  Index released_epoch_ = 0;  // its last entry
  uint64_t released_progress_ = 0;
  bool has_inherited_greeting_ = false;
  bool has_served_ = false;
  uint64_t announced_version_ = 0;
};

}  // namespace ccr::protocol
