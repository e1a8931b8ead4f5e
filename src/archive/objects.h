// What an archive's objects hold, and their names. See docs/formats/archive.md. Plain values and pure
// functions; the decoders take any bytes.
#pragma once

#include "archive/envelope.h"
#include "base/timestamp.h"
#include "protocol/replication/entry.h"

namespace ccr::archive {

// Of a log object. They count from 1, and none is left out.
using Number = uint64_t;

// A run is a stretch of the log whose entries follow each other. An era is the part of a run between two
// upgrades or resizes, and a base serves one era. Each goes by the number of its first object.
enum class RunCause : uint8_t { kStart, kGap, kForcedRecovery, kTakeOver };

// The end of an epoch, which a restore can reach if its era has a base.
struct Moment {
  Number object = 0;  // 0 if there is none
  Number run = 0;
  Number era = 0;
  protocol::Index index = 0;
  uint64_t epoch = 0;
  UnixMicros time = 0;
};

// A moment whose time is before that of the one before it, since the hosts' clock went back.
struct Setback {
  static constexpr UnixMicros kLeast = 10'000;  // the hosts' clocks agree no better

  Number object = 0;
  protocol::Index index = 0;
  UnixMicros from = 0;
  UnixMicros to = 0;
};

// What `ccr set` may have changed since a base was taken.
struct Settings {
  uint64_t conversion = 0;  // of the spec that they are from
  uint64_t cpu_features = 0;
  uint64_t fixed_epoch_ns = 0;
  uint64_t hang_limit_ns = 0;
  uint64_t client_buffer_bytes = 0;
  std::vector<std::string> destinations;
  std::optional<protocol::Spec> all{};  // but `argv`; 0.6.0 reads and writes only the above

  void apply_to(protocol::Spec& spec) const;  // unless that is of another era
  bool operator==(const Settings&) const = default;
};

// Each says all that a writer needs in order to add the next object.
struct LogHeader {
  Number number = 0;
  Digest previous = 0;

  protocol::WorkloadId owner = 0;                   // whose entries may come next
  std::vector<protocol::WorkloadId> former_owners;  // they must not serve again
  uint64_t claims = 0;                              // counts take-overs and take-backs
  bool is_handed_over = false;              // the owner is halted, and the log has all that it released
  uint64_t halted_at = 0;                   // a version of the record that had that halt
  std::optional<uint64_t> halted_progress;  // and its Streams::progress then
  std::string halted_for;                   // this archive's URL, as that record has it
  bool is_forced = false;                   // of a claim, whose workload may not go on from a mark's moment

  protocol::WorkloadId workload = 0;  // whose run this is
  protocol::GenerationId generation = 0;
  Number run = 0;
  protocol::Index run_start = 0;  // at which the image of its first witness stood
  RunCause cause = RunCause::kStart;
  bool is_gap_silent = false;  // no client sent or got anything in it
  bool may_mend = false;       // what the run or era lacks at its start is sought until it has a verdict
  protocol::Mark repeats;      // the end of the workload's last run, which this one may overlap
  Number era = 0;
  uint64_t conversion = 0;
  bool is_disputed = false;         // the workload's copies differ
  protocol::Index diverged_at = 0;  // a restore from a base before this entry may fail a page's check

  protocol::Position before;  // this object's entries
  protocol::Position after;
  uint64_t log_bytes = 0;         // of all entries up to there
  Moment moment;                  // the last up to there
  UnixMicros whole_until = 0;     // the run of that moment has all that was released by then
  std::vector<Setback> setbacks;  // so far; the first may stand for several
  int64_t age_us = 0;             // for how long archivers have run, by clocks that never step
  std::optional<Settings> settings;
  uint64_t settings_version = 0;  // of their record
  bool publishes = false;         // or has done so; datagrams are in no entry

  // Entries that are too many for one upload are in objects of their own, which are written before this.
  std::vector<Digest> pieces;
  uint64_t nonce = 0;  // keeps them apart from a rival's

  void reach(const Moment& next);
  void take_settings(const protocol::Record& record);  // of its run's workload
  UnixMicros end_time() const { return std::max(moment.time, whole_until); }
  bool covers(UnixMicros time) const { return is_handed_over || time <= end_time(); }
  Duration mark_interval() const;  // after which an archiver extends that, if the workload stays idle

  bool is_repeat(const protocol::Entry& entry) const;
  std::optional<Moment> moment_at(const protocol::Entry& entry) const;  // one of this object's
};

struct LogObject {
  LogHeader header;
  std::vector<protocol::Entry> entries{};  // none if it has pieces
  Digest digest = 0;

  LogHeader next_header() const;  // for an object that follows this one, and changes nothing
};

using Peers = std::map<ConnectionId, std::string>;  // clients' addresses, by the ids that the guest knows

// All of this is in its manifest's name.
struct BaseId {
  Number first_object = 0;  // has the entry at which its image stands, or begins after that
  UnixMicros time = 0;      // it serves its era from then on, if not sooner
  uint64_t nonce = 0;

  auto operator<=>(const BaseId&) const = default;
};

// A base is a backup's bytes in parts, and this, which is written last.
struct Manifest {
  Number era = 0;
  Digest first_object = 0;
  protocol::Index usable_from = 0;
  std::vector<Digest> parts;
  uint64_t bytes = 0;
  uint64_t log_bytes = 0;                      // as in its first object
  protocol::Index taken_at = 0;                // the log's end then
  int64_t age_us = 0;                          // the log's, then
  Peers peers;                                 // of the connections that were open then
  std::optional<protocol::Index> stands_at{};  // its image; not from 0.6.0 or earlier
};

struct Base {
  BaseId id;
  Manifest manifest;
};

void write_entry(const protocol::Entry& entry, Bytes& out);
Result<std::vector<protocol::Entry>> read_entries(const Blob& bytes, const protocol::Position& before);

Bytes encode_piece(std::span<const protocol::Entry> entries);
Result<Blob> decode_piece(ByteView payload);  // for read_entries
Bytes encode(const LogHeader& header, std::span<const protocol::Entry> entries);
Result<LogHeader> decode_log_header(ByteView payload);
Result<LogObject> decode_log_object(ByteView payload);  // without its digest
Bytes encode(const Manifest& manifest);
Result<Manifest> decode_manifest(ByteView payload);

inline const std::string kLogFolder = "log";
inline const std::string kBasesFolder = "bases";
inline const std::string kPartsFolder = "parts";
inline const std::string kPiecesFolder = "pieces";
inline const std::string kClaimsFolder = "claims";
inline const std::string kStretchesFolder = "stretches";

std::string log_name(Number number);
std::optional<Number> parse_log_name(const std::string& name);
std::string copy_name(Number claim);   // each is stored twice
std::string stretch_name(Number run);  // the folder with what is missing before that run
std::string piece_name(Number number, uint64_t nonce, size_t piece);
std::string manifest_name(const BaseId& base);
std::optional<BaseId> parse_manifest_name(const std::string& name);
std::string part_name(
    const BaseId& base,
    size_t part);  // these sort by the base's time, and need no more of it than that and its nonce

}  // namespace ccr::archive
