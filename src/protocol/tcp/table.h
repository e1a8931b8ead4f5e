// What is committed about an address's connections: enough for another host to go on with each. Every copy
// reaches the same table by applying the same changes, which Service::take_changes makes.
// docs/formats/connections.md has the bytes.
#pragma once

#include <functional>
#include <map>
#include <optional>

#include "base/event.h"
#include "base/wire.h"
#include "protocol/tcp/ip.h"
#include "protocol/tcp/piece_run.h"

namespace ccr::protocol::tcp {

inline constexpr uint32_t kWindow = 256 * kKiB;  // of input, beyond what the guest has consumed
inline constexpr uint16_t kLeastMss = 256;
inline constexpr uint8_t kMaxScale = 14;
inline constexpr size_t kMaxDestination = 512;

// It only ever rises.
enum class Phase : uint8_t {
  kResolving,  // a dial whose destination is still a name
  kDialling,   // our SYN has no answer yet
  kHalfOpen,   // our SYN-ACK has none
  kOpen,
  kEnded,  // both FINs have come through
  kReset,  // by either side, or timed out
};
constexpr bool is_over(Phase phase) { return phase >= Phase::kEnded; }

// What the application has said of its output. It only ever rises.
enum class Ending : uint8_t { kNone, kShutDown, kClosed };

struct Handshake {
  Tuple tuple;
  uint32_t own_first = 0;  // the SYNs' sequence numbers
  uint32_t peer_first = 0;
  uint16_t mss = kLeastMss;
  std::optional<uint8_t> peer_scale;  // without it neither side scales its window
  bool has_sack = false;

  bool operator==(const Handshake&) const = default;
};

struct Status {
  Phase phase = Phase::kResolving;
  Ending ending = Ending::kNone;
  bool was_open = false;
  bool input_ended = false;  // the peer's FIN follows the input
  uint8_t error = 0;         // an errno value, in kReset

  bool operator==(const Status&) const = default;
};

struct ConnectionRecord {
  Handshake handshake;
  Status status;
  std::string destination;  // of a dial
  PieceRun input;           // parked: it begins at what the guest has consumed
  PieceRun output;          // stored for a slow peer: it begins at what the peer is known to have
  uint64_t resumes_at = 0;  // the output before the last mark, and so where a successor's writes go on
  uint64_t input_note = 0;  // the application's own
  uint64_t output_note = 0;
  // Where the input ended before the last changes to that, newest first. A peer that missed the last ACKs has
  // one of these. They are never saved, since the entries after an image bring them.
  std::array<uint64_t, 8> earlier_ends{};
};

// How one record changes. Its views belong to the caller.
struct Change {
  ConnectionId id = 0;
  uint64_t consumed = 0;  // these three are increases
  uint64_t acknowledged = 0;
  uint64_t marked = 0;
  ByteView parked;  // appended after those
  ByteView stored;
  std::optional<Status> status;
  std::optional<uint64_t> input_note;
  std::optional<uint64_t> output_note;
  std::optional<Handshake> handshake;           // the first change has one
  std::optional<std::string_view> destination;  // likewise, for a dial
  bool is_forgotten = false;
};

// Encodes the changes of one commit, which are given in the order of their ids.
class ChangeWriter {
 public:
  void add(const Change& change);                             // one that changes nothing takes no room
  void add(ConnectionId id, const ConnectionRecord& record);  // the change that makes it from nothing
  size_t size() const { return rope_.size(); }
  Bytes finish();
  const Rope& rope() const { return rope_; }

 private:
  void add_head(const Change& change, uint64_t fields);
  void add_rest(const Change& change);

  Rope rope_;
  ConnectionId last_ = 0;
};

// Hears of each large part of a saved checkpoint that has been copied, and that nobody will read again.
using OnCopied = std::function<void(ByteView)>;

// A copy takes a few hundred bytes for each connection, and shares the parked and stored bytes.
class Table {
 public:
  // If they are malformed, some may have been applied.
  Result<> apply(ByteView changes, const OnCopied& on_copied = {});

  // That no parked or stored byte has changed in memory. It may stop after so many of the latter, since a
  // Connection checks those again.
  Result<> check(uint64_t most_stored_bytes = UINT64_MAX) const;
  Rope save() const;
  static Result<Table> load(ByteView saved, const OnCopied& on_copied = {});

  const std::map<ConnectionId, ConnectionRecord>& records() const { return records_; }
  ConnectionId next_id() const { return next_id_; }  // of a client
  uint64_t held_bytes() const { return held_bytes_; }

 private:
  bool apply(const Change& change, const OnCopied& on_copied);

  std::map<ConnectionId, ConnectionRecord> records_;
  ConnectionId next_id_ = 1;
  uint64_t held_bytes_ = 0;
};

}  // namespace ccr::protocol::tcp
