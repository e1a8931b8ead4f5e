// The part of a checkpoint that is not memory (R7): how much of each gateway's input the guest has consumed,
// and all output that the gateway has not confirmed. Every copy reaches it by applying the same updates.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>

#include "codec/delta.h"
#include "protocol/replication/entry.h"
#include "protocol/tcp/table.h"

namespace ccr::protocol {

// A window onto an endless stream of bytes, kept in the pieces in which it arrived.
class StreamBuffer {
 public:
  explicit StreamBuffer(uint64_t offset = 0) : begin_(offset), end_(offset) {}

  void push(Blob piece) { push(Kept(std::move(piece))); }
  void push(Kept piece);
  void drop_before(uint64_t offset);
  Result<> read_into_memory(uint64_t piece_end);  // unless that piece was dropped
  // From there to the end of its piece; needs begin() <= offset < end(). Only a piece that is spilled,
  // or still in its entry, can fail.
  Result<Blob> read_at(uint64_t offset) const;
  Blob piece_at(uint64_t offset) const { return read_at(offset).value(); }  // where all are in memory

  uint64_t begin() const { return begin_; }
  uint64_t end() const { return end_; }
  uint64_t size() const { return end_ - begin_; }
  size_t piece_count() const { return pieces_.size(); }

 private:
  struct Piece {
    uint64_t end;
    Kept bytes;
  };
  std::deque<Piece> pieces_;
  uint64_t begin_;
  uint64_t end_;
};

struct Stream {
  uint64_t slot = 0;
  uint64_t consumed = 0;     // input offset
  StreamBuffer output;       // events
  tcp::Table connections{};  // of an address. A gateway keeps its own
};

// Stands for the gateway that had this slot in the workload of a backup. Real gateways' ids are random.
constexpr GatewayId orphan_of(uint64_t slot) { return ~slot; }

// No gateway. Its stream is live from an outage until the guest has heard of the connections that died in it.
inline constexpr GatewayId kOutageMark = orphan_of(0);

// One gateway's share of an entry.
struct StreamUpdate {
  GatewayId gateway = 0;
  uint64_t slot = 0;
  uint64_t consumed = 0;
  uint64_t confirmed = 0;
  bool retire = false;
  Blob output;
  Blob connections{};             // changes of the stream's table
  bool has_more_changes = false;  // they go on in the epoch's next entry

  // Takes out the first changes, unless all fit in an entry. The result needs an earlier one of the epoch.
  std::optional<StreamUpdate> split_off_surplus();
};

// May move bytes that will be held for long out of memory.
using Keep = std::function<Result<Kept>(Blob)>;

// Copying is cheap: output is shared.
class Streams {
 public:
  // In the form that 0.4.0 reads.
  static Bytes encode(const std::vector<StreamUpdate>& updates, codec::Effort effort = codec::Effort::kLight);
  // For an entry with that encoded delta, which the output may quote.
  static Bytes encode_beside(ByteView delta, const std::vector<StreamUpdate>& updates, codec::Effort effort);
  static Result<std::vector<StreamUpdate>> decode(const Entry& entry);  // needs its body

  // Nearly all output is confirmed before anybody reads it. So that of encode_beside stays in its entry,
  // whose body is shared, until some megabytes of entries have followed.
  //
  // Output for which `keep` has no room stays there too, spilled or compressed as that is. So this needs
  // no room that the entry did not have, and fails only if that cannot be read.
  Result<> apply(const Entry& entry, const Keep& keep);
  Result<> decode_output(uint64_t entry_bytes_to_leave = 0);      // fails if an entry's is malformed
  void apply(const StreamUpdate& update, const Keep& keep = {});  // if `keep` fails, output stays in memory

  // Whether what it holds is still what it was given. Each read of output checks that too, so this may stop
  // after so much of that.
  Result<> check(uint64_t most_output_bytes = UINT64_MAX) const;

  Result<> save(Rope& to) const;  // fails if output cannot be read back
  Bytes save() const;             // after decode_output, where none is spilled
  static Result<Streams> load(ByteView saved, const tcp::OnCopied& on_copied = {});

  const std::map<GatewayId, Stream>& live() const { return live_; }
  bool is_retired(GatewayId gateway) const { return retired_.contains(gateway); }
  uint64_t next_slot() const { return next_slot_; }
  uint64_t held_bytes() const;
  // All input consumed and output made, ever. Empty epochs leave it alone, so it exposes a rollback (R8).
  uint64_t progress() const { return progress_; }

 private:
  struct Undecoded {
    GatewayId gateway;
    uint64_t end;  // of its piece
    uint64_t entry_bytes;
  };
  Result<> apply_heads(const Entry& entry);
  Result<> advance(const StreamUpdate& update, Kept output);
  Result<> change_connections(Stream& stream, const StreamUpdate& update);
  Result<> save_connections(Rope& to) const;
  Result<> load_connections(Reader& reader, const tcp::OnCopied& on_copied);

  std::deque<Undecoded> undecoded_;
  uint64_t undecoded_entry_bytes_ = 0;
  std::map<GatewayId, Stream> live_;
  std::set<GatewayId> retired_;
  Bytes partial_changes_;  // none at the end of an epoch
  uint64_t next_slot_ = 1;
  uint64_t progress_ = 0;
};

// With an image, a whole copy.
struct Checkpoint {
  Position position;
  Streams streams;

  Result<> save(Rope& to) const;  // as for Streams
  Bytes save() const;
  static Result<Checkpoint> load(ByteView saved, const tcp::OnCopied& on_copied = {});
};

}  // namespace ccr::protocol
