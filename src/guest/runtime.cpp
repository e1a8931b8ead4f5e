#include "guest/runtime.h"

#include <ccr/guest.h>

#include <utility>

#include "guest/own_stacks.h"

#pragma weak ccr_on_start
#pragma weak ccr_on_open
#pragma weak ccr_on_close
#pragma weak ccr_on_timer
#pragma weak ccr_on_restore

namespace ccr::guest {
namespace {

using channel::Control;
using channel::InputRing;
using channel::kNever;

// Giving a page back takes about a microsecond, in which the guest serves no one.
constexpr Duration kTrimInterval = 2ms;
constexpr uint32_t kTrimPages = 256;
constexpr uint32_t kTrimPagesInFixedEpoch = 2048;

// A wake-up costs as much as a small request. So input may gather for this long while no epoch can close.
constexpr Duration kGatherTime = 150us;

// Epochs that reach the host together share its sends, the witnesses' syncs and the gateways' packets.
constexpr uint64_t kMostCorkedEpochs = 7;

// A smaller guest's channel stays on small pages, of which it may never touch more than a few.
constexpr BlockNumber kBlocksWorthAHugeChannel = 64;
constexpr Duration kZoneCheckInterval = 1s;
constexpr size_t kPrefetchedInput = 5 * kLineSize;

bool is_resumed() { return shared().control.resumed.load(); }
bool is_parked() { return !is_resumed(); }

bool is_abort_next() {
  ByteView bytes(shared().input.at(shared().input.read.load()), InputRing::kMaxRecord);
  const std::optional<Event> event = take_event(bytes);
  return event && is_abort(event->kind);
}

// Warming a large image takes as long as filling it, so the two overlap.
BlockNumber warm_behind_fill(const Image& image) {
  BlockNumber resident = 0;
  const BlockNumber count = image.page_count() / kPagesPerBlock;
  const auto filled = [count] { return count - shared().control.unfilled_blocks.load(); };
  for (BlockNumber warmed = 0; warmed < count && !is_resumed();) {
    sleep_unless([&] { return filled() > warmed || is_resumed(); }, channel::kForNews, kNever);
    const BlockNumber end = filled();
    resident += image.warm(std::exchange(warmed, end), end, is_parked);
  }
  return resident;
}

Time monotonic_now_without_libc() {
  timespec time{};
  system_call(SYS_clock_gettime, CLOCK_MONOTONIC, &time);
  return Time(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
}

}  // namespace

Runtime::Runtime(const Image& image)
    : image_(image),
      state_(*Image::table<State>(image.layout().runtime)),
      generation_(*Image::table<uint64_t>(image.layout().runtime + channel::kGenerationOffset)),
      tracker_(
          image_,
          [] {
            if (has_layer()) layer::before_spill();
            runtime().checkpointer_.spill();
          },
          [](PageNumber page) { return runtime().heap_.pages().begins_free_run(page); }),
      heap_(image_, tracker_, state_.heap),
      clock_(tracker_, state_.clock),
      connections_(image_, tracker_, state_.connections),
      peers_(image_, tracker_),
      checkpointer_(image_, tracker_) {}

void Runtime::start(int argc, char** argv) {
  if (channel::loads(shared().setup.errand)) load(argc, argv);
  clock_.now();  // so that any later host has a reading to count on from
  if (ccr_on_start != nullptr) ccr_on_start(argc, argv);
  end_work();
  seal_state();
  image_.use_huge_pages();
  image_.protect_all();
  if (image_.warm(0, image_.page_count() / kPagesPerBlock, [] { return true; }) >= kBlocksWorthAHugeChannel)
    use_huge_pages_for_channel();
  report_ready();
  serve();
}

void Runtime::seal_state() {
  files_.withdraw();
  save_float_control();
  tracker_.edit(state_.magic) = channel::kChannelMagic;
}

// The host is still writing the image, libc's own data included, so nothing calls libc until it is resumed.
// No zone is split during the fill, whose threads could make Linux drop a page's protection.
void Runtime::park() {
  image_.protect_all();
  if (warm_behind_fill(image_) >= kBlocksWorthAHugeChannel && is_parked()) use_huge_pages_for_channel();
  image_.split_early(state_.split_zones, is_parked);
  report_ready();
  while (is_parked()) {
    sleep_unless(is_resumed, channel::kForNews, monotonic_now_without_libc() + kZoneCheckInterval);
    image_.split_early(state_.split_zones, is_parked);
  }

  if (state_.magic != channel::kChannelMagic) die({"was resumed from an image that holds no checkpoint"});
  state_.float_control.restore();
  clock_.resume();
  if (has_layer()) layer::on_resume();
  serve();
}

void Runtime::serve() {
  keep_room_for_next_program();
  tracker_.start();
  show_heap_use();
  now_ = epoch_.first_tick = monotonic_now();
  for (;; now_ = monotonic_now()) {
    count(shared().status.turns);
    work_.begin_turn(now_);
    read_control();
    if (!epoch_.opened && is_trim_due()) {
      epoch_.opened = now_;
      epoch_.awaited = true;
    }
    epoch_.dirty_pages = corked_.pages + checkpointer_.dirty_pages();
    Time due = pacing::close_time(pacing_, epoch_, !has_input());
    if (has_layer() && !pacing_.fixed && !pacing_.one_event_per_epoch && !pacing_.paused)
      due = std::max(due, layer::earliest_close());
    if (due <= now_ || request_ != satisfied_request_) {
      close_epoch(false);
    } else if (Checkpointer::fills_a_chunk() && !pacing_.fixed && has_input()) {
      close_epoch(corked_.epochs < kMostCorkedEpochs);
    } else if (!run_callback()) {
      sleep(due);
    }
  }
}

void Runtime::read_control() {
  const Control& control = shared().control;
  const uint64_t revision = control.revision.load();
  if (std::exchange(revision_, revision) == revision) return;
  // The reverse of the order in which the host writes them: a request, the mode, the limits.
  request_ = control.request.load();
  const uint32_t mode = control.mode.load();
  pacing_ = {.min_epoch = Duration(control.min_epoch_ns.load()),
             .busy_epoch = Duration(control.busy_epoch_ns.load()),
             .max_epoch = Duration(control.max_epoch_ns.load()),
             .fixed = (mode & Control::kFixed) != 0,
             .epochs_allowed = control.epochs_allowed.load(),
             .max_dirty_pages = control.max_dirty_pages.load(),
             .one_event_per_epoch = (mode & Control::kOneEventPerEpoch) != 0,
             .polls = (mode & Control::kPolls) != 0,
             .paused = (mode & Control::kRunning) == 0,
             .holds_timer = (mode & Control::kHoldsTimer) != 0};
  if (may_owe_restore_ && !pacing_.paused) look_for_restore();
}

// The callback waits until the host knows the time. Before that the clock counts on from the old state's
// reading, and ids that were made of it would be those of the lost history.
void Runtime::look_for_restore() {
  const Control& control = shared().control;
  may_owe_restore_ = ccr_on_restore != nullptr && generation_ != control.generation.load();
  pacing_.paused = may_owe_restore_ && Duration(control.unix_offset_ns.load()) == channel::kUnknownOffset;
}

bool Runtime::has_input() const {
  return !pacing_.paused && shared().input.written.load() != shared().input.read.load();
}

bool Runtime::is_trim_due() const {
  return !pacing_.paused && now_ >= next_trim_ && heap_.pages().has_excess();
}

// The timer and input take turns, so that neither can starve the other. An abort goes first, since the timer
// may be what closed that connection and crashed.
bool Runtime::run_callback() {
  if (may_owe_restore_ && !pacing_.paused) [[unlikely]] {
    run_on_restore();
    return true;
  }
  const bool input = has_input();
  timer_ran_last_ = !pacing_.paused && !pacing_.holds_timer && clock_.timer_due() <= now_ &&
                    !(input && (timer_ran_last_ || is_abort_next()));
  if (timer_ran_last_) {
    begin_work(channel::Status::kInTimer);
    clock_.take_timer();
    if (ccr_on_timer != nullptr) ccr_on_timer();
    end_work();
  } else if (input) {
    run_event();
  }
  return timer_ran_last_ || input;
}

void Runtime::run_on_restore() {
  may_owe_restore_ = false;
  begin_work(channel::Status::kInRestore);
  tracker_.edit(generation_) = shared().control.generation.load();
  ccr_on_restore();
  end_work();
  epoch_.awaited = true;
}

void Runtime::run_event() {
  InputRing& ring = shared().input;
  const uint64_t position = ring.read.load();
  ByteView bytes(ring.at(position), InputRing::kMaxRecord);
  const std::optional<Event> event = take_event(bytes);
  if (!event) die({"overwrote its input"});
  const uint64_t next = end_of_taken_input_ = position + event->encoded_size();
  // The next events are in the cache of the host's core.
  const uint64_t waiting = std::min<uint64_t>(ring.written.load() - next, kPrefetchedInput);
  for (size_t offset = 0; offset < waiting; offset += kLineSize) __builtin_prefetch(ring.at(next + offset));

  shared().status.connection.store(event->connection, std::memory_order_relaxed);
  begin_work(static_cast<uint32_t>(event->kind));
  dispatch(*event);
  end_work();

  epoch_.awaited = true;
  ran_input_ = true;
  checkpointer_.count_event();
  // No fence, which would wait for all of the callback's stores. A host that misses this one and sleeps for
  // room has left more events, and the next wakes it.
  ring.read.store(next, std::memory_order_release);
  if (ring.written.load() - next <= channel::kInputLowWater) wake_host(channel::kForRoom);
}

void Runtime::dispatch(const Event& event) {
  const ConnectionId connection = guests_id(event.connection);
  const bool is_open = connections_.contains(event.connection);
  if (has_layer() && is_abort(event.kind)) layer::on_abort(connection);
  if (event.kind == EventKind::kData) [[likely]] {
    if (is_open) ccr_on_data(connection, event.data.data(), event.data.size());
  } else if (event.kind == EventKind::kOpen) {
    open(event);
  } else if (event.kind == EventKind::kCloseSlot) {
    close_slot(event.connection);
  } else if (is_any_close(event.kind) && is_open && event.kind != EventKind::kForget) {
    close(connection);
  } else if (is_abort(event.kind)) {
    if (is_open) {
      connections_.erase(connection);
      peers_.remove(connection);
    }
    send_event({EventKind::kClose, event.connection});
  } else {
    if (event.kind == EventKind::kRoute) take_route(event.connection);
    if (has_layer() && (is_open || !has_connection(event.kind)))
      layer::on_event({event.kind, connection, event.data});
  }
}

// A dial is in the set already, unless the guest has closed it meanwhile.
void Runtime::open(const Event& event) {
  const ConnectionId connection = guests_id(event.connection);
  const bool is_dial = is_outbound(connection);
  if (connections_.contains(event.connection) != is_dial) return;
  if (!is_dial && !connections_.insert(connection)) return turn_away(connection);
  const auto [peer, mapping] = Arrival::read(event.data);
  peers_.add(connection, peer, is_dial || mapping.port != 0 ? mapping.port : shared().setup.port);
  if (ccr_on_open != nullptr) ccr_on_open(connection);
}

// An end of file would tell its client that the guest had finished with its input.
void Runtime::turn_away(ConnectionId id) {
  send_event({EventKind::kBroken, id});
  send_event({EventKind::kClose, id});
}

void Runtime::send(ConnectionId connection, ByteView data) {
  const std::optional<ConnectionId> id = connections_.stream_id(connection);
  for (size_t done = 0; id && done < data.size(); done += kMaxEventData)
    send_event({EventKind::kData, *id, data.subspan(done, std::min(data.size() - done, kMaxEventData))});
}

void Runtime::send_control(Event event) {
  if (const auto id = connections_.stream_id(event.connection)) send_event({event.kind, *id, event.data});
}

void Runtime::close(ConnectionId connection) {
  const std::optional<ConnectionId> id = connections_.stream_id(connection);
  if (!id) return;
  connections_.erase(*id);
  send_event({EventKind::kClose, *id});
  closing_[closing_count_++] = *id;
}

void Runtime::close_slot(ConnectionId member) {
  // Closing reorders the set, so the members are listed first, each in the place that close() will give it.
  size_t listed = 0;
  connections_.for_each([&](ConnectionId connection) {
    if (connection >> kSlotShift == member >> kSlotShift) closing_[listed++] = connection;
  });
  for (size_t index = 0; index < listed; ++index) close(closing_[index]);
}

void Runtime::send_event(const Event& event) {
  if (lacks_route(event.connection)) [[unlikely]]
    return hold(event);
  if (!first_send_) first_send_ = now_;
  epoch_.awaited = true;
  off_state([&] { checkpointer_.send(event); });
}

void Runtime::blame(ConnectionId connection) {
  const std::optional<ConnectionId> id =
      is_outbound(connection) ? connections_.stream_id(connection) : connection;
  if (!id) return;
  shared().status.connection.store(*id, std::memory_order_relaxed);
  shared().status.activity.store(static_cast<uint32_t>(EventKind::kData), std::memory_order_relaxed);
}

bool Runtime::is_epoch_wanted() const {
  return first_send_ || corked_.epochs != 0 || shared().control.request.load() != satisfied_request_;
}

void Runtime::begin_work(uint32_t activity) {
  work_.note(WorkMeter::Work::kCallback);
  shared().status.activity.store(activity, std::memory_order_relaxed);
  if (!epoch_.opened) epoch_.opened = now_;
}

// Callbacks never nest, so each ccr_on_close waits until here. It may close more. Each has a hang limit of
// its own, and one for another connection than the event's takes the blame for its own crash.
void Runtime::end_work() {
  channel::Status& status = shared().status;
  for (size_t index = 0; index < closing_count_; ++index) {
    count(status.turns);
    if (status.activity.load() == channel::Status::kInTimer || status.connection.load() != closing_[index]) {
      status.connection.store(closing_[index]);
      status.activity.store(static_cast<uint32_t>(EventKind::kClose));
    }
    if (ccr_on_close != nullptr) ccr_on_close(guests_id(closing_[index]));
    peers_.remove(guests_id(closing_[index]));
  }
  closing_count_ = 0;
  status.activity.store(0, std::memory_order_relaxed);
}

void Runtime::close_epoch(bool more_follows) {
  while (has_layer() && layer::has_loose_ends()) {  // a ccr_on_close may leave more
    begin_work(channel::Status::kInTimer);
    layer::tie_loose_ends();
    end_work();
  }
  work_.note(WorkMeter::Work::kEpoch);
  save_float_control();
  save_split_zones();
  if (has_layer()) layer::before_close();
  channel::PageRun runs[channel::kMaxFreedRuns];
  std::span<const channel::PageRun> freed;
  // Pages are cleared after their epoch is published, and a host that asked for an epoch may read the image
  // then.
  if (is_trim_due() && request_ == satisfied_request_) {
    freed = heap_.pages().trim(pacing_.fixed ? kTrimPagesInFixedEpoch : kTrimPages, runs);
    next_trim_ = now_ + kTrimInterval;
  }
  checkpointer_.close_epoch({now_, request_, first_send_, freed, heap_.pages().never_used(), more_follows});
  show_heap_use();
  satisfied_request_ = request_;
  first_send_.reset();
  ran_input_ = false;
  ++epoch_.closed;
  if (more_follows) {
    corked_ = {corked_.epochs + 1, epoch_.dirty_pages};
  } else {
    corked_ = {};
    epoch_ = {.first_tick = epoch_.first_tick, .last_close = now_, .closed = epoch_.closed};
  }
}

void Runtime::sleep(Time close_time) {
  if (pacing_.polls && now_ - epoch_.last_close < pacing::kPollAfterWork) {
    system_call(SYS_sched_yield);  // whatever was woken on this core goes first
    return;
  }
  uint32_t reasons = channel::kForNews;
  Time deadline = close_time;
  if (!pacing_.paused) {
    if (std::exchange(ran_input_, false) && close_time - now_ > 2 * kGatherTime) {
      deadline = now_ + kGatherTime;
    } else {
      reasons |= channel::kForRecords;
    }
    if (!pacing_.holds_timer) deadline = std::min(deadline, clock_.timer_due());
    if (!epoch_.opened && heap_.pages().has_excess()) deadline = std::min(deadline, next_trim_);
  }
  if (epoch_.opened) reasons |= channel::kForLimits;
  if (epoch_.awaited && !pacing_.fixed && epoch_.closed >= pacing_.epochs_allowed)
    reasons |= channel::kForPermit;
  sleep_unless([this] { return has_input() || shared().control.revision.load() != revision_; }, reasons,
               deadline);
}

// Only a change is written, since the host keeps reading that cache line.
void Runtime::show_heap_use() const {
  std::atomic<uint64_t>& shown = shared().status.heap.used_bytes;
  const uint64_t used_bytes = heap_.pages().used_pages() * kPageSize;
  if (shown.load(std::memory_order_relaxed) != used_bytes) shown.store(used_bytes, std::memory_order_relaxed);
}

void Runtime::save_float_control() {
  const FloatControl current = FloatControl::read();
  if (current != state_.float_control) tracker_.edit(state_.float_control) = current;
}

void Runtime::save_split_zones() {
  if (std::exchange(splits_saved_, image_.split_count()) == image_.split_count()) return;
  for (size_t word = 0; word < state_.split_zones.size(); ++word) {
    const uint64_t zones = image_.split_zones()[word];
    if ((zones & ~state_.split_zones[word]) != 0) tracker_.edit(state_.split_zones[word]) |= zones;
  }
}

}  // namespace ccr::guest

using ccr::guest::runtime;

void ccr_send(ccr_conn conn, const void* data, size_t size) {
  runtime().send(conn, {static_cast<const uint8_t*>(data), size});
}
void ccr_close(ccr_conn conn) { runtime().close(conn); }
const char* ccr_peer(ccr_conn conn) { return runtime().peers().address_of(conn); }
void ccr_set_timer(uint64_t after_ns) { runtime().clock().set_timer(after_ns); }
uint64_t ccr_now_ns() { return runtime().clock().now().count(); }
void ccr_store(void* to, const void* from, size_t size) {
  runtime().tracker().store(to, from, size);
  if (ccr::guest::has_layer()) ccr::guest::layer::offer_to_yield();
}
