// What copies and gateways say to each other. A link names both ends' ids, and delivers in order until it is
// lost. Any message may arrive late, twice or never.
//
// A message is one frame: its kind in a byte, and then its fields(). Numbers and flags are LEB128 varints.
// Text and events are a varint length and then the bytes, a Record is JSON text, and an Entry is as in
// docs/formats/protocol.md. A frame that is too short, too long or of an unknown kind closes its link.
#pragma once

#include <tuple>
#include <variant>

#include "pacing/cadence.h"
#include "pacing/credit.h"
#include "protocol/liveness/path.h"
#include "protocol/replication/log.h"

namespace ccr::protocol {

using pacing::Credit;
using PeerId = uint64_t;  // a CopyId or a GatewayId

// Each lane is a connection of its own, so that entries never delay a heartbeat. They are:
//   kData, dialed by the primary, or by the standby ahead of a takeover: Open, Append, Ask and their answers
//   kControl, dialed by the same, or by a witness to the other: Heartbeat, Ask and their answers
//   kProbe, dialed by a would-be primary, a witness that hears no primary or has moved, or a gateway that
//     looks for a later record: Ask, Answer, Roster, Unreachable
//   kGateway, dialed by the gateway: everything else between it and a copy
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
  Index first_retained =
      0;  // if not 0, the replica keeps entries from here for a laggard (L3); not in an Append
  bool wants_stopgap = false;  // the standby keeps a stopgap log (W6); not in an Append either
  bool rests = false;  // the next may take kRestInterval (Q1); a replica that cannot rest sends an Ask
  Index doubled = 0;   // this much is released, and on two disks (W6); see Append::doubled
  auto fields() { return std::tie(term, stamp, released, record_version, stuck, yield); }
  auto additions() { return std::tie(rests, first_retained, wants_stopgap, doubled); }
};

// Primary to replica: reconcile (R5), and say where to go on from.
// The runs travel as a count, and then each one's term and first index as two 8-byte numbers.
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

  // Its heartbeat carries no additions. So unless it releases its own entry, it releases only what is
  // doubled.
  Index doubled() const { return heartbeat.released < entry.position.index ? heartbeat.released : 0; }
};

// Replica to primary.
struct Opened {
  Term term = 0;
  Index last = 0;
  auto fields() { return std::tie(term, last); }
};

// Whether a standby could take over at once, or else why not. Of a witness's, only kSlowLink, kDiskFull and
// the two kinds of stall count. A value that the reader does not know means not ready.
enum class Readiness : uint8_t {
  kNoGuest,
  kReady,
  kNoEtcd,
  kNoWitness,
  kSlowLink,  // the credit that holds its guest back is under 4 MB/s
  kStalling,  // its host has just been stalling
  kThinToWitness,
  kThinFromWitness,
  kBlockedToWitness,  // either way
  kBehind,            // in applying what it has acknowledged
  kHasStalled,        // its host has lately stopped more than once, for long
  kDiskFull,          // a witness that could not store a takeover's record
  kNoNotaries,        // it reaches no quorum without the primary's host
  kNoLog,             // its host cannot write a stopgap log, which a failover needs (W6)
  kNoAddress,         // it could not serve the workload's address
};

struct Ack {
  Term term = 0;
  uint64_t stamp = 0;
  bool reconciled = false;  // in this term; `stored` means nothing otherwise
  Index stored = 0;
  Credit credit;
  Readiness readiness = Readiness::kNoGuest;
  bool wanted = false;      // a gateway has come here because it cannot reach the primary
  bool writing = false;     // it has entries that are not stored yet
  BootId boot = 0;          // of a witness (W1)
  Mark whole;               // until it has reconciled: the last epoch's end that it holds (W5)
  uint64_t outwait_ns = 0;  // until the leases that it granted in earlier terms have run out (R6)
  uint64_t stalled_ms = 0;  // in all, so far (L6)
  Index logged = 0;         // each entry up to here is known to be doubled, or is in its stopgap log (W6)
  bool stopgap_failed = false;
  Index dropped = 0;  // the base of its Log, while it keeps that log or has not reconciled
  auto fields() { return std::tie(term, stamp, reconciled, stored, credit, readiness, wanted, writing); }
  auto additions() {
    return std::tie(boot, whole.term, whole.index, logged, stopgap_failed, outwait_ns, stalled_ms, dropped);
  }
};

struct Refusal {
  enum class Cause : uint8_t {
    kNewerTerm,
    kUnusable,  // this copy cannot go on, and needs a resync
    kAhead,     // this copy holds released entries that the primary lacks
    kRetired,   // to a gateway: reset your clients and take a new id
  };
  enum class Damage : uint8_t {
    kNone,
    kLost,         // its files cannot give back all that it acknowledged
    kFailedCheck,  // a page differs from the primary's
  };
  Term term = 0;
  Cause cause = Cause::kNewerTerm;
  std::string reason;
  Damage damage = Damage::kNone;
  auto fields() { return std::tie(term, cause, reason); }
  auto additions() { return std::tie(damage); }
};

// A Refusal that lacks its additions() tells a loss by these first words.
inline constexpr std::string_view kCopyIsLost = "its copy is lost: ";
std::string describe(Refusal::Damage damage, const std::string& reason);

// Would-be primary to any copy: do you hear a primary in this term or a later one? A standby also says so if
// it can take over itself. It also tests a link.
//
// A witness that hears no primary asks the other replicas. To test their links, a standby asks its witness
// every 200 ms, and every second on all three lanes, and a gateway asks the standby. A copy that has moved
// (R13) asks the primary, and its own id at the recorded address.
struct Ask {
  Term term = 0;
  auto fields() { return std::tie(term); }
};

struct Answer {
  Term term = 0;  // of the question
  bool hears_primary = false;
  Index stored = 0;  // these two as in an Ack, if it has reconciled in that term
  BootId boot = 0;
  auto fields() { return std::tie(term, hears_primary); }
  auto additions() { return std::tie(stored, boot); }
};

// Gateway to any copy. A primary answers with Welcome, and a replica with Roster. Progress is the count
// of all stream bytes that the workload has ever consumed or produced.
struct Hello {
  Term term = 0;
  uint64_t generation = 0;
  uint64_t input_begin = 0;  // the input that the gateway still has
  uint64_t input_end = 0;
  uint64_t output_received = 0;
  uint64_t progress = 0;  // the highest that it has seen released (R8), and in which term
  Term progress_term = 0;
  std::pair<GenerationId, uint64_t> rank{};  // of the gateway's record
  auto fields() {
    return std::tie(term, generation, input_begin, input_end, output_received, progress, progress_term);
  }
  auto additions() { return std::tie(rank.first, rank.second); }
  bool knows(const Record& record) const { return rank >= rank_of(record); }  // so it would ignore a Roster
};

struct Welcome {
  Term term = 0;
  uint64_t input_offset = 0;  // send from here
  auto fields() { return std::tie(term, input_offset); }
};

// Copy to gateway, so that a gateway that cannot reach etcd still follows a failover. A copy of 0.4.0 that
// doubts its record sends that to the others. A copy that gets an older record answers with its own.
// A gateway that is not being served, and finds that a copy in its record is gone, sends that record to the
// copy's host. It does so at most once a second, as does a replica to a gateway that knows the term.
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

// Released output. The gateway may forget input before `input_released`, whose output has all been sent.
struct Output {
  Term term = 0;
  uint64_t offset = 0;
  uint64_t input_released = 0;
  uint64_t progress = 0;
  Blob events;
  auto fields() { return std::tie(term, offset, input_released, progress, events); }
};

using pacing::Cadence;  // primary to gateway

// Gateway to primary, every 250 ms while it holds: that standby has not answered it for 600 ms. About the
// primary itself, it goes from a gateway to the replicas, and a recorded one passes it on. A lapsed witness
// sends one while any gateway is looking for the primary.
struct Unreachable {
  Term term = 0;
  CopyId copy = 0;
  auto fields() { return std::tie(term, copy); }
};

// Gateway to primary, every 250 ms while it holds: its path to that standby would not bear a failover.
struct PoorPath {
  Term term = 0;
  CopyId copy = 0;
  PathState path = PathState::kClear;
  std::string gateway;  // its name
  auto fields() { return std::tie(term, copy, path, gateway); }
};

// Gateway to primary, every 250 ms, or 2 s while idle: how long its input waits. It is only reported.
struct Waits {
  uint64_t p50_us = 0;  // from a read until its replies are released, lately
  uint64_t p99_us = 0;
  uint64_t oldest_us = 0;  // of the input that waits now, read or not
  // Since the last of these.
  uint64_t longest_us = 0;  // from a read
  uint64_t unread_us = 0;   // without catching up with some client
  bool window_full = false;
  std::string gateway;  // its name
  auto fields() { return std::tie(p50_us, p99_us, oldest_us, longest_us, unread_us, window_full, gateway); }
};

// Mirrors ended with 0.4.0, and 0.6.0 ignores these two. They now carry those of copy/bookings.h.
struct KeepMirror {
  Term term = 0;
  uint64_t serial = 0;  // grows with each new request of that primary, through all its terms
  bool wanted = false;
  Index base = 0;
  auto fields() { return std::tie(term, serial, wanted, base); }
};

struct Mirrored {
  enum class State : uint8_t {
    kFailed,  // for good, or it is not wanted
    kBehind,  // its files are being made, or its disk has stalled
    kSound,
  };
  Term term = 0;
  uint64_t serial = 0;
  State state = State::kFailed;
  CopyId id = 0;  // these two only if it is sound
  Index held = 0;
  auto fields() { return std::tie(term, serial, state, id, held); }
};

// Gateway to primary, every 250 ms while it drains, if the guest can dial: do that through another.
struct Draining {
  Term term = 0;
  auto fields() { return std::tie(term); }
};

// Gateway to primary, in place of a keepalive: the next may take kRestInterval (Q3). It comes back if the
// primary agrees. Any Input or Output ends the rest.
struct Rest {
  Term term = 0;
  auto fields() { return std::tie(term); }
};

// A message's first byte is its place in this list, so new ones go at the end.
using Message =
    std::variant<Heartbeat, Open, Append, Opened, Ack, Refusal, Ask, Answer, Hello, Welcome, Roster, Input,
                 Output, Cadence, Unreachable, PoorPath, Waits, KeepMirror, Mirrored, Draining, Rest>;

void encode(const Message& message, Bytes& out);
// The same, but an entry's body or a stream's events are not copied. They are returned, and go after `out`.
// 0.5.0 may leave out the additions() before a link's handshake ends.
ByteView encode_head(const Message& message, Bytes& out, bool with_additions = true);
Result<Message> decode(ByteView frame);
Result<Message> decode_shared(const Blob& frame);  // its entry or events stay in the frame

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
    kKnock,    // between a standby and its primary, either way. The copy never sees it.
    // From that copy's host.
    kHostRuns,
    kHostLosesTime,  // it runs too, but its hypervisor takes its cores away
  };
  Kind kind = Kind::kWell;
  Term term = 0;
  uint64_t stamp = 0;  // the sender's clock; in an echo, that of the pulse
  Time arrived{};      // not sent: when it reached this machine, however long it then waited to be read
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
  virtual uint64_t arrived_bytes(PeerId /*peer*/, Lane /*lane*/) const { return 0; }  // each counted once
  // Of the path to a connected peer's host, which is tested for as long as somebody asks.
  virtual PathState path_to(PeerId /*peer*/) { return PathState::kClear; }
  // Whether this process and a connected peer's hear each other's beats, which do not name it as stuck (Q2).
  // They begin once somebody asks. When a yes ceases to hold, the asker gets a tick.
  virtual bool vouches_for(PeerId /*peer*/) { return false; }
};

template <typename... Handlers>
struct Overloaded : Handlers... {
  using Handlers::operator()...;
};
template <typename... Handlers>
Overloaded(Handlers...) -> Overloaded<Handlers...>;

}  // namespace ccr::protocol
