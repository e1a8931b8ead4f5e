// The memory that a host shares with one guest process, besides the image. Each field has one writer, except
// the two words by which a side says that it sleeps: the other side clears those to wake it.
#pragma once

#include <atomic>

#include "base/event.h"
#include "base/page.h"
#include "channel/errand.h"
#include "channel/layer_status.h"
#include "channel/refusal.h"
#include "codec/diff.h"

namespace ccr::channel {

// Changes with this file, the image's layout or the raw delta format. A guest carries it in an ELF note.
// One that has no ccr_on_restore needs nothing of version 3, and carries 2.
inline constexpr uint32_t kGuestVersion = 3;
// Hosts run every version from this one on, so later ones only add fields where it had padding.
inline constexpr uint32_t kOldestGuestVersion = 1;
inline constexpr char kNoteName[4] = "ccr";
inline constexpr uint64_t kChannelMagic = 0x6c6e6e6168726363 + kOldestGuestVersion;

// The descriptors that a guest starts with, after the standard three.
inline constexpr int kWakeFd = 3;
inline constexpr int kImageFd = 4;
inline constexpr int kChannelFd = 5;
inline constexpr int kStreamFd = 6;  // only to save or to load
inline constexpr int kFilesFd = 7;   // only with Setup::has_files

inline constexpr size_t kStackSize = 64 * kMiB;
inline constexpr size_t kPoolPages = 9216;
inline constexpr size_t kOldPoolPages = 10240;  // of version 1
inline constexpr size_t kMaxFreedRuns = 64;
inline constexpr size_t kMaxChunkDelta = 128 * kKiB + codec::DeltaWriter::kMaxChangeSize;
inline constexpr size_t kMaxChunkOutput = 256 * kKiB;

// Written once, before the guest starts.
struct Setup {
  uint64_t magic;
  uint64_t heap_bytes;
  int32_t host_pid;
  uint32_t parked;
  Errand errand;  // this and the rest are from version 2
  uint32_t has_files;
  uint64_t former_heap_pages;  // for Errand::kResize
  uint16_t port;               // the workload's; from version 3
};

// Written by the host.
struct alignas(64) Control {
  enum Mode : uint32_t { kRunning = 1, kFixed = 2, kOneEventPerEpoch = 4, kPolls = 8, kHoldsTimer = 16 };

  std::atomic<uint64_t> revision;  // rises after each change to the rest of this cache line
  std::atomic<uint32_t> mode;
  std::atomic<uint32_t> max_dirty_pages;
  std::atomic<int64_t> min_epoch_ns;
  std::atomic<int64_t> busy_epoch_ns;
  std::atomic<int64_t> max_epoch_ns;
  std::atomic<uint64_t> epochs_allowed;
  std::atomic<uint64_t> request;
  std::atomic<bool> resumed;

  alignas(64) std::atomic<uint64_t> digest_request;  // 0 for none
  std::atomic<uint64_t> copy_window;                 // the first page, and the end in the upper half
  std::atomic<uint32_t> copy_number;
  std::atomic<uint32_t> unfilled_blocks;  // at the end of a parked guest's image
  std::atomic<int64_t> unix_offset_ns;    // from version 2; see GuestOptions
  std::atomic<uint64_t> generation;       // from version 3; see channel/generation.h
  std::atomic<codec::Sweeps> sweeps;
  std::atomic<bool> logs_lines;        // the host can undo a LineLog, and wants records of lines
  std::atomic<int64_t> hang_limit_ns;  // 0 from a host of 0.5.0
};
static_assert(sizeof(Control) == 128, "guests of version 1 have it so");

// Why the guest ended itself.
struct LastWords {
  enum class Cause : uint32_t { kNone, kSignal, kExit, kSystemCall, kRuntime };

  std::atomic<Cause> cause;  // written last
  int32_t number;            // the signal, the exit status, the system call, or an errno value or 0
  uint64_t address;          // of a bad access
  char text[240];            // for kRuntime
};

struct HeapStatus {
  std::atomic<uint64_t> used_bytes;  // at the last checkpoint
  std::atomic<uint64_t> refusals;    // of allocations; the rest is about the last one
  std::atomic<uint64_t> refusal_turn;
  std::atomic<uint64_t> refused_pages;
  std::atomic<uint64_t> used_pages_at_refusal;
};

// Written by the guest.
struct alignas(64) Status {
  static constexpr uint32_t kInTimer = 0x100;
  static constexpr uint32_t kInRestore = 0x101;

  std::atomic<uint64_t> turns;     // of its loop
  std::atomic<uint32_t> activity;  // the EventKind being handled, one of the two above, or 0
  std::atomic<uint32_t>
      neglects_clients;  // a program with a `main` has computed for --hang-limit while they wait
  std::atomic<ConnectionId> connection;
  std::atomic<uint64_t> dirty_pages;
  std::atomic<uint64_t> faults;
  std::atomic<int64_t> blocked_ns;
  std::atomic<int64_t> busy_ns;  // these two stay 0 in earlier guests; see GuestCounters
  std::atomic<int64_t> longest_callback_ns;

  alignas(64) std::atomic<uint32_t> ready;
  std::atomic<uint32_t> life;  // a robust futex: the kernel marks it as the guest begins to exit
  LastWords last_words;

  // These stay 0 in guests of version 1.
  std::atomic<uint64_t> peer_table;  // where its PeerTable is in the image
  HeapStatus heap;
  // 1 + the place in the chunk ring from which the host is to wait for more, or 0. Only with logs_lines.
  std::atomic<uint64_t> corked_from;
};
static_assert(sizeof(Status) == 384, "guests of version 1 have it so");

// What a sleeper wants to be woken for.
enum WakeReason : uint32_t {
  kForRecords = 1,  // input for the guest, chunks for the host
  kForRoom = 2,     // in the ring that it writes
  kForNews = 4,     // a new mode or request for the guest; readiness or death for the host
  kForPermit = 8,   // a higher epochs_allowed
  kForLimits = 16,  // any other change of pacing
};

// One producer and one consumer. Positions never wrap. Neither do records: one that starts near the end runs
// on into spare bytes.
template <size_t Capacity, size_t MaxRecord>
struct Ring {
  static constexpr size_t kCapacity = Capacity;
  static constexpr size_t kMaxRecord = MaxRecord;

  uint8_t* at(uint64_t position) { return bytes + position % Capacity; }
  static bool fits(uint64_t used, size_t size) { return used <= Capacity - size; }

  alignas(64) std::atomic<uint64_t> written;
  alignas(64) std::atomic<uint64_t> read;
  alignas(64) uint8_t bytes[Capacity + MaxRecord];
};

// Followed by the delta and the output, and padded to a whole number of lines.
struct ChunkHeader {
  uint32_t delta_size;
  uint32_t output_size;
  uint32_t copy_number;
  PageNumber window_end;
  uint64_t events_consumed;
  uint32_t ends_epoch;
  uint32_t dirty_pages;
  uint64_t request;
  int64_t first_send_ns;  // 0 for none
  int64_t pause_ns;

  size_t record_size() const {
    return (sizeof *this + delta_size + output_size + kLineSize - 1) & -kLineSize;
  }
};

using InputRing = Ring<kMiB, kEventHeaderSize + kMaxEventData>;
using ChunkRing = Ring<4 * kMiB, kLineSize + kMaxChunkDelta + kMaxChunkOutput>;
static_assert(sizeof(ChunkHeader) <= kLineSize && ChunkRing::kMaxRecord % kLineSize == 0);

// A host that found the input ring full is woken once this little of it is in use.
inline constexpr size_t kInputLowWater = InputRing::kCapacity / 2;

struct PageRun {
  PageNumber first;
  uint32_t count;
};

struct DirtyPage {
  uint64_t saved_lines;  // a bit is set after the line is in the pool, and before it changes in the image
  PageNumber page;
  // The rest is the guest's own business.
  uint16_t table_slot;
  uint8_t streak;     // how many open pages in a row end with this one; 0 while it is protected
  uint8_t lease : 7;  // for how many more epochs it stays open
  bool guessed : 1;   // it is open without a fault in this epoch, and not known to be written
};

// Where a dirty page's saved lines are. Most pages have only a few, and a sheet for each would spread a large
// epoch over memory that no cache holds and that the kernel must first provide.
struct Placing {
  static constexpr size_t kLooseLines = 5;

  uint16_t sheet;  // 1 + its number, or 0 while the lines are loose
  uint8_t loose_count;
  uint8_t lines[kLooseLines];  // which line each loose one is
};

// The old contents of lines, in the order saved. A line that is there twice has its pre-image at the first
// place. No page is both here and among the dirty pages, except while this log is being folded into those.
struct LineLog {
  static constexpr uint32_t kCapacity = 8192;

  uint8_t contents[kCapacity][kLineSize];
  codec::LineNumber lines[kCapacity];
  uint32_t count;  // rises after the lines are here, and before they change in the image
};

struct Pool {
  Placing placings[kPoolPages];  // this and `loose` go by the index of the dirty page
  uint8_t loose[kPoolPages][Placing::kLooseLines][kLineSize];
  uint8_t sheets[kPoolPages][kPageSize];  // each saved line at its own offset
  uint8_t crash_stack[17 * kPageSize];
  LineLog line_log;  // empty unless Control::logs_lines was set, and in guests of 0.4.0
};
static_assert(offsetof(Pool, sheets) % kPageSize == 0 && sizeof(Pool) <= kOldPoolPages * kPageSize);

// The guest's pre-images. It orders its writes so that the host can undo the open epoch wherever it died.
struct UndoLog {
  // Where the open epoch starts in the chunk ring. If the ring is further on and ends with a whole epoch,
  // this log is of that epoch: nothing is to be undone, but its freed pages may not be cleared yet.
  alignas(64) std::atomic<uint64_t> ring_position;
  uint32_t dirty_count;
  uint32_t freed_count;
  PageRun freed[kMaxFreedRuns];
  DirtyPage dirty[kOldPoolPages];
  uint32_t has_placings;             // from version 2
  alignas(64) RefusalRing refusals;  // from version 3; no part of the log, but here was room
  alignas(64) LayerStatus layer;     // likewise
  union alignas(kPageSize) {
    Pool pool;
    uint8_t old_sheets[kOldPoolPages][kPageSize];  // one for each dirty page
  };
};

// The instructions of the latest faults: number n, as Status counts them from 0, is in slot n % kSize.
// A guest from before this leaves them 0.
struct FaultRing {
  static constexpr size_t kSize = 512;
  std::atomic<uint32_t> instructions[kSize];
};

// The digest table follows this in the same memfd: one uint64_t for each page of the image.
struct Shared {
  Setup setup;
  Control control;
  Status status;
  alignas(64) std::atomic<uint32_t> guest_sleeps;  // WakeReasons; a futex
  alignas(64) std::atomic<uint32_t> host_sleeps;   // WakeReasons; woken through kWakeFd
  InputRing input;
  ChunkRing chunks;
  FaultRing fault_ring;
  UndoLog undo;

  static size_t size_with_digest(PageNumber page_count) {
    return sizeof(Shared) + page_count * sizeof(uint64_t);
  }
  uint64_t* digest() { return reinterpret_cast<uint64_t*>(this + 1); }
};
static_assert(offsetof(Shared, undo) == 5713920 && sizeof(UndoLog) == 42110976,
              "guests of version 1 have it so");

// True if the sleeper wanted waking for `reason`. The caller must then wake it.
inline bool claim_wake(std::atomic<uint32_t>& sleeps, uint32_t reason) {
  return (sleeps.load() & reason) != 0 && sleeps.exchange(0) != 0;
}

}  // namespace ccr::channel
