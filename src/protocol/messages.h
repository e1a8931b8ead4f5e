// What copies and gateways say to each other. A link names both ends' ids, and delivers in order until it is
// lost. Any message may arrive late, twice or never.
#pragma once

#include <tuple>
#include <variant>

#include "protocol/credit.h"
#include "protocol/log.h"

namespace ccr::protocol {

using PeerId = uint64_t;  // a CopyId or a GatewayId

// Each lane is a connection of its own, so that entries never delay a heartbeat.
enum class Lane : uint8_t { kData, kControl, kProbe, kGateway };

inline uint64_t stamp_of(Time time) { return time.time_since_epoch().count(); }
inline Time time_of(uint64_t stamp) { return Time(Duration(stamp)); }

// Primary to replica. `stamp` is the primary's clock, and comes back in an Ack to renew the lease.
struct Heartbeat {
  Term term = 0;
  uint64_t stamp = 0;
  Index released = 0;           // the replica may apply this much
  uint64_t record_version = 0;  // 0 while the sender doubts its record
  bool stuck = false;           // alive, but unable to serve: counts as silence
  bool yield = false;           // take over now
  auto fields() { return std::tie(term, stamp, released, record_version, stuck, yield); }
};

// Primary to replica: reconcile (R5), and say where to go on from.
struct Open {
  Term term = 0;
  History history;
  Index acknowledged = 0;  // by this replica in this term; it has lost data if it holds less
  auto fields() { return std::tie(term, history.runs, history.last, acknowledged); }
};

struct Append {
  Heartbeat heartbeat;
  bool hungry = false;  // the primary would use a higher rate
  bool digest = false;  // `ccr verify` will ask for the digest at this entry
  Entry entry;
  auto fields() { return std::tie(heartbeat, hungry, digest, entry); }
};

// Replica to primary.
struct Opened {
  Term term = 0;
  Index last = 0;
  auto fields() { return std::tie(term, last); }
};

// Whether a standby could take over at once, or else why not. Of a witness's, only the last two count.
enum class Readiness : uint8_t { kNoGuest, kReady, kNoEtcd, kNoWitness, kSlowLink, kStalling };

struct Ack {
  Term term = 0;
  uint64_t stamp = 0;
  bool reconciled = false;  // in this term; `stored` means nothing otherwise
  Index stored = 0;
  Credit credit;
  Readiness readiness = Readiness::kNoGuest;
  bool wanted = false;   // a gateway has come here because it cannot reach the primary
  bool writing = false;  // it has entries that are not stored yet
  auto fields() { return std::tie(term, stamp, reconciled, stored, credit, readiness, wanted, writing); }
};

struct Refusal {
  enum class Cause : uint8_t {
    kNewerTerm,
    kUnusable,  // this copy cannot go on, and needs a resync
    kAhead,     // this copy holds released entries that the primary lacks
    kRetired,   // to a gateway: reset your clients and take a new id
  };
  Term term = 0;
  Cause cause = Cause::kNewerTerm;
  std::string reason;
  auto fields() { return std::tie(term, cause, reason); }
};

// Would-be primary to any copy: do you hear a primary in this term or a later one? A standby also says so if
// it can take over itself. It also tests a link.
struct Ask {
  Term term = 0;
  auto fields() { return std::tie(term); }
};

struct Answer {
  Term term = 0;  // of the question
  bool hears_primary = false;
  auto fields() { return std::tie(term, hears_primary); }
};

// Gateway to any copy. A primary answers with Welcome, and a replica with Roster.
struct Hello {
  Term term = 0;
  uint64_t generation = 0;
  uint64_t input_begin = 0;  // the input that the gateway still has
  uint64_t input_end = 0;
  uint64_t output_received = 0;
  uint64_t progress = 0;  // the highest that it has seen released (R8), and in which term
  Term progress_term = 0;
  auto fields() {
    return std::tie(term, generation, input_begin, input_end, output_received, progress, progress_term);
  }
};

struct Welcome {
  Term term = 0;
  uint64_t input_offset = 0;  // send from here
  auto fields() { return std::tie(term, input_offset); }
};

// Copy to gateway, so that a gateway that cannot reach etcd still follows a failover. Also between copies,
// of which one doubts its record (R11).
struct Roster {
  Record record;
  auto fields() { return std::tie(record); }
};

// Gateway to primary. It shows that the gateway has accepted the term (R6). An empty one asks for an Output.
struct Input {
  Term term = 0;
  uint64_t offset = 0;
  uint64_t output_received = 0;
  Blob events;
  auto fields() { return std::tie(term, offset, output_received, events); }
};

struct Output {
  Term term = 0;
  uint64_t offset = 0;
  uint64_t input_released = 0;
  uint64_t progress = 0;
  Blob events;
  auto fields() { return std::tie(term, offset, input_released, progress, events); }
};

// Primary to gateway: while requests come thick, read them at this interval. `stamp` is the primary's clock.
struct Cadence {
  uint64_t stamp = 0;
  uint64_t period_ns = 0;
  auto fields() { return std::tie(stamp, period_ns); }
};

// Gateway to primary, for as long as it holds: this gateway could not follow a failover to that standby.
// Also from a lapsed witness, about the primary itself, while a gateway is looking for that.
struct Unreachable {
  Term term = 0;
  CopyId copy = 0;
  auto fields() { return std::tie(term, copy); }
};

// A message's first byte is its place in this list, so new ones go at the end.
using Message = std::variant<Heartbeat, Open, Append, Opened, Ack, Refusal, Ask, Answer, Hello, Welcome,
                             Roster, Input, Output, Cadence, Unreachable>;

void encode(const Message& message, Bytes& out);
// The same, but an entry's body is not copied. It is returned, and goes after `out`.
ByteView encode_head(const Message& message, Bytes& out);
Result<Message> decode(ByteView frame);

// A sign of life between a primary and a replica whose link has gone quiet. It goes outside the links,
// because TCP stops sending when its acknowledgements stand in a queue. It renews no lease.
struct Pulse {
  enum class Kind : uint8_t {
    // From a primary.
    kWell,
    kQueued,  // the link is full and the workload is not `protected`: a long silence may follow
    kStuck,   // as in a Heartbeat
    // From a replica.
    kEcho,
    kSwamped,  // it hears nothing, but its host's link is full of what others send
  };
  Kind kind = Kind::kWell;
  Term term = 0;
  uint64_t stamp = 0;  // the sender's clock; in an echo, that of the pulse
};

// How a link ended.
enum class Loss : uint8_t {
  kUnknown,
  kClosed,  // by the other end
  kGone,    // nothing listens there, or its host has no such copy
};

// How state machines reach their peers. No call may call back into them.
class Network {
 public:
  virtual ~Network() = default;
  // From now on, sending to this member dials it when the lane has no link.
  virtual void connect(const Member& member) = 0;
  virtual void disconnect(PeerId peer) = 0;
  // Dropped if there is no link and none can be dialed yet.
  virtual void send(PeerId to, Lane lane, const Message& message) = 0;
  // Grows whenever a primary's machine gets data through to this replica, even data that completes no
  // message.
  virtual uint64_t arrived_packets(PeerId /*primary*/) const { return 0; }
};

template <typename... Handlers>
struct Overloaded : Handlers... {
  using Handlers::operator()...;
};
template <typename... Handlers>
Overloaded(Handlers...) -> Overloaded<Handlers...>;

}  // namespace ccr::protocol
