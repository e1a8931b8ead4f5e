// The host's handle on one guest process. It belongs to one long-lived thread: the guest dies with the
// thread that made it. No call blocks, and nothing that the guest can write is trusted.
//
// On each wake-up: `disarm()`, then `peek()` and `pop()` until empty, `push()` and `flush()`, `check()`,
// and last `arm()`. Wait for `wake_fd()` only once `arm()` has returned true.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/event.h"
#include "base/file.h"
#include "base/page.h"
#include "base/time.h"
#include "channel/errand.h"
#include "channel/fault_sample.h"
#include "channel/program.h"
#include "channel/refusal.h"
#include "channel/settings.h"
#include "codec/diff.h"

namespace ccr::channel {

struct GuestOptions {
  Path program;
  int image_fd = -1;  // borrowed for the call; a memfd of image_size() bytes
  uint64_t heap_bytes = 0;
  Duration hang_limit = 10s;
  BlockNumber unfilled_blocks = 0;  // at the image's end; a parked guest warms them as they arrive
  // What ccr_now_ns adds to the monotonic clock. With kUnknownOffset it counts on from its last reading, and
  // with 0 it takes the machine's clock.
  Duration unix_offset{};
  uint16_t port = 0;  // by which a program with a `main` chooses among its listeners
  Errand errand = Errand::kNone;
  int stream_fd = -1;  // borrowed, like the next: an end of a pipe, to save or to load
  int files_fd = -1;   // a bundle, for a guest that starts or loads
  uint64_t former_heap_pages = 0;
};

// An epoch is one or more chunks. The views point into shared memory and last until pop(). The guest could
// still write there, so copy them before checking their contents.
struct Chunk {
  ByteView delta;   // a codec::DeltaWriter's output
  ByteView output;  // whole events
  bool ends_epoch = false;
  bool changes_pages = false;    // set only where no epoch ends
  uint64_t events_consumed = 0;  // in total by this process; never falls, and never passes those pushed
  PageNumber window_end = 0;     // of the copy window that this chunk and all later ones honour
  // The rest is set only where an epoch ends.
  uint32_t dirty_pages = 0;        // as Pacing::max_dirty_pages counts them
  uint64_t request = 0;            // the last request_epoch() that it satisfies
  std::optional<Time> first_send;  // when the callback that first called ccr_send began
  Duration pause{};                // spent on building it, and on protecting the last one's pages again
};

struct Remains;

struct Crash {
  std::string reason;
  bool in_timer = false;
  std::optional<EventKind> event;  // the input being handled, if any
  ConnectionId connection = 0;     // of that input
  std::shared_ptr<const Remains> remains;
  std::string peer{};       // that client's address, if the guest has it
  bool heap_full = false;   // an allocation had just failed, and the input is not to blame for that
  bool was_killed = false;  // by a signal that it never saw
  Duration lasted{};        // its last turn, with any waits
  bool in_restore = false;
};

struct GuestCounters {
  uint64_t dirty_bytes = 0;  // distinct pages written in each 25 ms window, times 4096
  uint64_t faults = 0;
  Duration blocked{};  // waiting for the host to pop chunks
  // In callbacks that have returned, and in closing epochs. Both are 0 if its runtime is from before 0.4.
  Duration busy{};
  Duration longest_callback{};  // lately: a shorter one replaces it after a second
  uint64_t turns = 0;           // of its loop
  bool in_callback = false;
  bool neglects_clients = false;
  uint64_t heap_used_bytes = 0;  // at its last checkpoint; these two are 0 too before 0.4
  uint64_t failed_allocations = 0;
  uint64_t peer_table = 0;  // for read_peer
  uint64_t idle_turns = 0;  // these three are as in LayerStatus
  uint64_t files_used_bytes = 0;
  uint64_t files_capacity_bytes = 0;
};

// One slot for each page of the image, all 0 at first. Any thread may hold it, and use std::atomic_ref.
struct DigestTable {
  std::shared_ptr<const void> owner;
  std::span<uint64_t> hashes;
};

struct DigestRequest {
  uint64_t request = 0;  // as from request_epoch()
  DigestTable table;
};

class GuestProcess {
 public:
  // A new workload, on an empty image. Constructors and ccr_on_start run untracked and with no hang limit.
  // Once ready(), the image is the base checkpoint. `arguments` includes argv[0].
  static Result<std::unique_ptr<GuestProcess>> start(const GuestOptions& options,
                                                     const std::vector<std::string>& arguments);
  // A standby. The host may go on writing the image until resume(). It is ready() once it has warmed its
  // mappings for the pages that were resident.
  static Result<std::unique_ptr<GuestProcess>> park(const GuestOptions& options);
  ~GuestProcess();  // kills it, and waits on another thread; only stopped() proves that it writes no more

  // wake_fd() tells when this turns true. For a guest with memory outside its image, check() reports a crash
  // instead.
  bool ready() const;
  void resume();  // of a parked guest, ready or not, from what the image holds now
  void set_unfilled_blocks(BlockNumber count);  // it never rises
  int pid() const;
  int log_fd() const;  // its standard output and error; non-blocking

  // A started or resumed guest is paused until the first call. Wakes it only if that changes what it does.
  void set_pacing(const Pacing& pacing);
  // Whether its next epochs may have records of lines. They cost far less CPU, and compress less well.
  void set_logs_lines(bool is_wanted);
  void set_sweeps(codec::Sweeps sweeps);
  void set_unix_offset(Duration offset);
  void set_hang_limit(Duration limit);
  void set_generation(uint64_t generation);  // before it first runs; 0 unless set. See channel/generation.h
  uint64_t request_epoch();  // closes one at the next callback boundary, even if empty or paused; from 1

  bool push(const Event& event);  // false if the ring is full; wake_fd() then tells when there is room
  void flush();                   // shows the guest what was pushed

  Result<std::optional<Chunk>> peek();
  void pop();

  // An eventfd. It is signalled only while armed, and once for each arming.
  int wake_fd() const;
  // False if there is work already. A host that is throttling passes false, and is not woken for chunks.
  bool arm(bool want_chunks = true);
  void disarm();      // also clears wake_fd()
  void stay_awake();  // does not, so it suits a watch that is edge-triggered

  // A resync reads the pages of a window from live memory. Each page in it that the guest touches, changed
  // or not, goes out whole, once after each begin_copy().
  void begin_copy();
  void set_copy_window(PageNumber first, PageNumber end);

  // From the end of the epoch that satisfies the request until end_digest(), the guest overwrites a page's
  // slot with codec::hash_page of its contents at that epoch's end, before it publishes the first chunk that
  // touches or frees the page. The host fills the other slots by compare-and-swap from 0, once it has seen
  // that epoch end. They are final at the end of an epoch requested after the last was read. Fails while
  // anything holds the table of an earlier digest.
  Result<DigestRequest> request_digest();
  void end_digest();

  // Call it on each wake-up and every few milliseconds. Kills a guest that has passed the hang limit. Once
  // it has reported a crash it always does. Chunks published before the crash can still be popped.
  std::optional<Crash> check(Time now);
  void condemn(std::string reason);  // the next check() kills it, and reports a crash
  void stop();                       // kills it on purpose; check() reports nothing for that
  bool stopped() const;  // it can no longer write: true within about a millisecond of a crash or stop()
  // Once stopped(), and all chunks are popped: puts the image back as it was at the end of the last epoch.
  // False if a change of the open epoch was already published, or it cannot be undone.
  bool roll_back();
  std::vector<PageNumber> undone_pages() const;  // after that: all that it may have changed, in rising order

  GuestCounters counters() const;
  FaultSample sample_faults() const;
  std::vector<Refusal> take_refusals();  // those since the last call

 private:
  struct State;
  explicit GuestProcess(std::unique_ptr<State> state);
  std::unique_ptr<State> state_;
};

}  // namespace ccr::channel
