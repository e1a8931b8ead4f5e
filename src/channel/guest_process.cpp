#include "channel/guest_process.h"

#include <sys/eventfd.h>

#include <algorithm>

#include "base/core_seeker.h"
#include "base/shortage.h"
#include "channel/changed_pages.h"
#include "channel/child.h"
#include "channel/confinement.h"
#include "channel/undo.h"
#include "channel/watchdog.h"

namespace ccr::channel {
namespace {

// Returns whether that changed it.
template <typename T>
bool update(std::atomic<T>& field, T value) {
  if (field.load(std::memory_order_relaxed) == value) return false;
  field.store(value, std::memory_order_release);
  return true;
}

// Keeps the guest's arithmetic clear of overflow, and of division by zero.
int64_t bounded_ns(Duration duration) { return std::clamp<Duration>(duration, 1ns, 24h).count(); }

uint32_t mode_of(const Pacing& pacing) {
  uint32_t mode = 0;
  if (!pacing.paused) mode |= Control::kRunning;
  if (pacing.polls) mode |= Control::kPolls;
  if (pacing.fixed) mode |= Control::kFixed;
  if (pacing.one_event_per_epoch) mode |= Control::kOneEventPerEpoch;
  if (pacing.holds_timer) mode |= Control::kHoldsTimer;
  return mode;
}

// Lends out the digest table. The last holder gives its memory back, on whatever thread that is.
class DigestLoan {
 public:
  DigestLoan(std::shared_ptr<Mapping> channel, std::shared_ptr<void> token)
      : token_(std::move(token)), channel_(std::move(channel)) {}
  ~DigestLoan() {
    ::madvise(channel_->data() + sizeof(Shared), channel_->size() - sizeof(Shared), MADV_REMOVE);
  }

 private:
  std::shared_ptr<void> token_;  // outlives the clearing
  std::shared_ptr<Mapping> channel_;
};

}  // namespace

// The host's own copy of every position and count is the one that it believes.
struct GuestProcess::State {
  State(std::unique_ptr<Child> process, Duration hang_limit, bool is_parked)
      : child(std::move(process)), shared(child->shared()), watchdog(*child, hang_limit), parked(is_parked) {
    shared.control.hang_limit_ns.store(hang_limit.count());
  }

  void announce(uint32_t reasons) {
    shared.control.revision.fetch_add(1);
    child->wake(reasons);
  }

  // The guest corks the ring before it writes, so they are read the other way round.
  uint64_t offered_bytes() const {
    const uint64_t written = shared.chunks.written.load();
    if (written == chunks_read || (shared.status.corked_from.load() == chunks_read + 1 && !killed)) return 0;
    return written - chunks_read;
  }

  // Nothing if it cannot tell yet. A guest that only saves is let be, since that is the way to a sound
  // program.
  std::optional<bool> check_memory() {
    if (saves(shared.setup.errand)) return true;
    const Result<std::optional<std::string>> stray = find_stray_memory(*child);
    if (stray && !*stray) return true;
    if (!stray && (child->is_dying() || is_shortage(stray.error()))) return std::nullopt;
    watchdog.condemn(stray ? **stray : "could not have its memory checked: " + stray.error().message);
    return false;
  }

  // The guest stays paused until it is found sound. Returns whether the mode has changed.
  bool publish_mode() { return is_sound == true && update(shared.control.mode, wanted_mode); }

  std::unique_ptr<Child> child;
  Shared& shared;
  Watchdog watchdog;
  CoreSeeker seeker{child->pid()};
  bool parked;
  std::optional<bool> is_sound;  // once its memory is checked
  uint32_t wanted_mode = 0;
  bool readiness_told = false;
  bool killed = false;
  std::optional<Crash> crash;

  uint64_t input_written = 0;
  uint64_t input_read = 0;  // as last seen
  bool input_full = false;
  uint64_t events_pushed = 0;

  uint64_t chunks_read = 0;
  std::optional<ChunkHeader> peeked;
  uint64_t events_consumed = 0;
  uint64_t epoch_start = 0;       // in the ring
  bool has_open_changes = false;  // that were published since, so their pre-images may be gone

  Duration unix_offset{};
  uint64_t requests = 0;
  uint64_t refusals_taken = 0;
  uint32_t copy_number = 0;
  std::shared_ptr<DigestLoan> digest;
  std::weak_ptr<void> digest_token;
};

GuestProcess::GuestProcess(std::unique_ptr<State> state) : state_(std::move(state)) {}
GuestProcess::~GuestProcess() = default;

Result<std::unique_ptr<GuestProcess>> GuestProcess::start(const GuestOptions& options,
                                                          const std::vector<std::string>& arguments) {
  auto child = CCR_TRY(Child::spawn(options, false, arguments));
  return std::unique_ptr<GuestProcess>(
      new GuestProcess(std::make_unique<State>(std::move(child), options.hang_limit, false)));
}

Result<std::unique_ptr<GuestProcess>> GuestProcess::park(const GuestOptions& options) {
  auto child = CCR_TRY(Child::spawn(options, true, {options.program.string()}));
  return std::unique_ptr<GuestProcess>(
      new GuestProcess(std::make_unique<State>(std::move(child), options.hang_limit, true)));
}

bool GuestProcess::ready() const {
  State& state = *state_;
  if (!state.is_sound && state.shared.status.ready.load() != 0) [[unlikely]] {
    state.is_sound = state.check_memory();
    if (state.publish_mode()) state.announce(kForNews);
  }
  return state.is_sound.value_or(false);
}

int GuestProcess::pid() const { return state_->child->pid(); }
int GuestProcess::log_fd() const { return state_->child->log_fd(); }
int GuestProcess::wake_fd() const { return state_->child->wake_fd(); }

void GuestProcess::resume() {
  state_->parked = false;
  state_->shared.control.resumed.store(true);
  state_->announce(kForNews);
  state_->child->undo_stop();
}

void GuestProcess::set_unfilled_blocks(BlockNumber count) {
  if (state_->shared.control.unfilled_blocks.exchange(count) != count) state_->announce(kForNews);
}

void GuestProcess::set_pacing(const Pacing& pacing) {
  Control& control = state_->shared.control;
  uint32_t reasons = 0;
  if (update(control.min_epoch_ns, bounded_ns(pacing.min_epoch))) reasons |= kForLimits;
  if (update(control.busy_epoch_ns, bounded_ns(pacing.busy_epoch))) reasons |= kForLimits;
  if (update(control.max_epoch_ns, bounded_ns(pacing.max_epoch))) reasons |= kForLimits;
  if (update(control.max_dirty_pages, pacing.max_dirty_pages)) reasons |= kForLimits;
  if (update(control.epochs_allowed, pacing.epochs_allowed)) reasons |= kForPermit;
  // Last, so that a guest that sees itself running has seen its limits.
  state_->wanted_mode = mode_of(pacing);
  if (ready() && state_->publish_mode()) reasons |= kForNews;
  if (reasons != 0) state_->announce(reasons);
}

void GuestProcess::set_logs_lines(bool is_wanted) { update(state_->shared.control.logs_lines, is_wanted); }
void GuestProcess::set_sweeps(codec::Sweeps sweeps) { update(state_->shared.control.sweeps, sweeps); }

// A guest that sleeps until its timer must hear of a leap forward.
void GuestProcess::set_unix_offset(Duration offset) {
  const Duration before = std::exchange(state_->unix_offset, offset);
  if (before == offset) return;
  state_->shared.control.unix_offset_ns.store(offset.count());
  if (offset > before + 1ms) state_->announce(kForNews);
}

void GuestProcess::set_generation(uint64_t generation) {
  state_->shared.control.generation.store(generation);
}

uint64_t GuestProcess::request_epoch() {
  state_->shared.control.request.store(++state_->requests);
  state_->announce(kForNews);
  return state_->requests;
}

bool GuestProcess::push(const Event& event) {
  CCR_CHECK(event.data.size() <= kMaxEventData);
  State& state = *state_;
  const auto fits = [&] {
    return InputRing::fits(state.input_written - state.input_read, event.encoded_size());
  };
  if (!fits()) state.input_read = state.shared.input.read.load();
  state.input_full = !fits();
  if (state.input_full) return false;
  write_event(state.shared.input.at(state.input_written), event);
  state.input_written += event.encoded_size();
  ++state.events_pushed;
  return true;
}

void GuestProcess::flush() {
  std::atomic<uint64_t>& written = state_->shared.input.written;
  if (written.load(std::memory_order_relaxed) == state_->input_written) return;
  written.store(state_->input_written);
  state_->child->wake(kForRecords);
}

Result<std::optional<Chunk>> GuestProcess::peek() {
  State& state = *state_;
  const uint64_t available = state.offered_bytes();
  if (available == 0) return std::nullopt;
  const uint8_t* record = state.shared.chunks.at(state.chunks_read);
  ChunkHeader header{};
  std::memcpy(&header, record, sizeof header);
  std::atomic_signal_fence(std::memory_order_seq_cst);  // what is checked below is what is used
  if (available > ChunkRing::kCapacity || header.delta_size > kMaxChunkDelta ||
      header.output_size > kMaxChunkOutput || header.record_size() > available ||
      header.events_consumed < state.events_consumed || header.events_consumed > state.events_pushed ||
      header.request > state.requests || header.first_send_ns < 0 || header.pause_ns < 0) {
    return fail("the guest overwrote its channel to the host");
  }
  state.peeked = header;
  Chunk chunk{.delta = {record + sizeof header, header.delta_size},
              .output = {record + sizeof header + header.delta_size, header.output_size},
              .ends_epoch = header.ends_epoch != 0,
              .events_consumed = header.events_consumed,
              .window_end = header.copy_number == state.copy_number ? header.window_end : 0,
              .dirty_pages = header.dirty_pages,
              .request = header.request,
              .pause = Duration(header.pause_ns)};
  if (!chunk.ends_epoch) {
    const auto note = [&](PageNumber, uint32_t) { chunk.changes_pages = true; };
    if (!visit_changed_pages(chunk.delta, state.child->page_count(), note)) chunk.changes_pages = true;
    state.has_open_changes |= chunk.changes_pages;
  }
  if (header.first_send_ns != 0) chunk.first_send = Time(Duration(header.first_send_ns));
  return chunk;
}

void GuestProcess::pop() {
  State& state = *state_;
  CCR_CHECK(state.peeked.has_value());
  const ChunkHeader header = *std::exchange(state.peeked, std::nullopt);
  state.chunks_read += header.record_size();
  state.events_consumed = header.events_consumed;
  if (header.ends_epoch != 0) {
    state.epoch_start = state.chunks_read;
    state.has_open_changes = false;
  }
  state.shared.chunks.read.store(state.chunks_read);
  if (ChunkRing::fits(state.shared.chunks.written.load() - state.chunks_read, ChunkRing::kMaxRecord)) {
    state.child->wake(kForRoom);
  }
}

bool GuestProcess::arm(bool want_chunks) {
  State& state = *state_;
  uint32_t reasons = kForNews;
  if (want_chunks) reasons |= kForRecords;
  if (state.input_full) reasons |= kForRoom;
  state.shared.host_sleeps.store(reasons);

  if (want_chunks && state.offered_bytes() != 0) return false;
  if (state.input_full && state.input_written - state.shared.input.read.load() <= kInputLowWater) {
    state.input_full = false;
    return false;
  }
  if (ready() && !std::exchange(state.readiness_told, true)) return false;
  return state.killed || !state.child->is_dying();
}

void GuestProcess::stay_awake() { state_->shared.host_sleeps.store(0, std::memory_order_relaxed); }

void GuestProcess::disarm() {
  stay_awake();
  eventfd_t count = 0;
  ::eventfd_read(wake_fd(), &count);
}

void GuestProcess::begin_copy() {
  set_copy_window(0, 0);
  state_->shared.control.copy_number.store(++state_->copy_number);
}

void GuestProcess::set_copy_window(PageNumber first, PageNumber end) {
  state_->shared.control.copy_window.store(uint64_t{end} << 32 | first);
}

Result<DigestRequest> GuestProcess::request_digest() {
  State& state = *state_;
  if (!state.digest_token.expired()) return tl::unexpected(Error{"another `ccr verify` is running", EBUSY});
  auto token = std::make_shared<bool>();
  state.digest_token = token;
  state.digest = std::make_shared<DigestLoan>(state.child->channel(), std::move(token));
  state.shared.control.digest_request.store(state.requests + 1);
  return DigestRequest{request_epoch(), {state.digest, {state.shared.digest(), state.child->page_count()}}};
}

void GuestProcess::end_digest() {
  state_->shared.control.digest_request.store(0);
  state_->digest.reset();
}

void GuestProcess::set_hang_limit(Duration limit) {
  state_->watchdog.set_hang_limit(limit);
  update(state_->shared.control.hang_limit_ns, limit.count());
}

std::optional<Crash> GuestProcess::check(Time now) {
  State& state = *state_;
  if (!state.killed) {
    state.crash = state.watchdog.check(now, ready() && !state.parked);
    state.killed = state.crash.has_value();
    if (!state.killed) state.seeker.step(now);
  }
  return state.crash;
}

void GuestProcess::condemn(std::string reason) { state_->watchdog.condemn(std::move(reason)); }

void GuestProcess::stop() {
  state_->killed = true;
  state_->child->kill();
}

bool GuestProcess::stopped() const { return state_->child->is_dying() || state_->child->exit_description(); }

bool GuestProcess::roll_back() {
  const State& state = *state_;
  if (!stopped() || state.has_open_changes || state.shared.chunks.written.load() != state.chunks_read)
    return false;
  const bool has_checkpoint = ready() || state.shared.setup.parked != 0;
  // A guest starts its log anew before it publishes anything of the next epoch.
  const bool is_logged =
      state.epoch_start == state.chunks_read || state.shared.undo.ring_position.load() == state.epoch_start;
  return has_checkpoint && is_logged && undo_open_epoch(*state.child, state.epoch_start);
}

std::vector<PageNumber> GuestProcess::undone_pages() const { return logged_pages(*state_->child); }

FaultSample GuestProcess::sample_faults() const {
  const Shared& shared = state_->shared;
  FaultSample sample{.total = shared.status.faults.load()};
  for (uint64_t age = 1; age <= std::min(sample.total, FaultRing::kSize); ++age) {
    const uint32_t address = shared.fault_ring.instructions[(sample.total - age) % FaultRing::kSize].load();
    if (address != 0) sample.instructions.push_back(address);
  }
  return sample;
}

std::vector<Refusal> GuestProcess::take_refusals() {
  const RefusalRing& ring = state_->shared.undo.refusals;
  const uint64_t count = ring.count.load();
  std::vector<Refusal> refusals;
  if (count - state_->refusals_taken > RefusalRing::kSize)  // any of the overwritten may have been a setback
    refusals.push_back({Refusal::Reason::kSetback, 0, static_cast<uint32_t>(UnfinishedStart::kUnheard)});
  for (auto age = std::min(count - std::exchange(state_->refusals_taken, count), RefusalRing::kSize); age > 0;
       --age)
    refusals.push_back(ring.slots[(count - age) % RefusalRing::kSize].load());
  return refusals;
}

GuestCounters GuestProcess::counters() const {
  const Status& status = state_->shared.status;
  const LayerStatus& layer = state_->shared.undo.layer;
  return {.dirty_bytes = status.dirty_pages.load() * kPageSize,
          .faults = status.faults.load(),
          .blocked = Duration(status.blocked_ns.load()),
          .busy = Duration(status.busy_ns.load()),
          .longest_callback = Duration(status.longest_callback_ns.load()),
          .turns = status.turns.load(),
          .in_callback = status.activity.load() != 0,
          .neglects_clients = status.neglects_clients.load() != 0,
          .heap_used_bytes = status.heap.used_bytes.load(),
          .failed_allocations = status.heap.refusals.load(),
          .peer_table = status.peer_table.load(),
          .idle_turns = layer.idle_turns.load(),
          .files_used_bytes = layer.files_used_bytes.load(),
          .files_capacity_bytes = layer.files_capacity_bytes.load()};
}

}  // namespace ccr::channel
