// The one object that holds the runtime together. It feeds the guest's callbacks and closes epochs between
// them. It lives outside the guest's state; what must survive a failover is in a page of the image.
#pragma once

#include "base/event_data.h"
#include "channel/settings.h"
#include "guest/checkpointer.h"
#include "guest/connection_set.h"
#include "guest/files.h"
#include "guest/float_control.h"
#include "guest/guest_clock.h"
#include "guest/heap.h"
#include "guest/peers.h"
#include "guest/state_stream.h"
#include "guest/work_meter.h"

namespace ccr::guest {

class Runtime {
 public:
  explicit Runtime(const Image& image);

  // The guest's constructors have run. Calls ccr_on_start, and makes the image the base checkpoint.
  [[noreturn]] void start(int argc, char** argv);
  // The image has replaced this process's own state. Waits to be resumed.
  [[noreturn]] void park();
  // In its place, for a channel::Errand. These are in errands.cpp.
  [[noreturn]] void save();
  [[noreturn]] void resize();
  void begin_load();          // before the constructors, which may dial, read the clock or set the timer
  void set_old_heap_aside();  // for Errand::kLoadRoots, as it is made. This and its kin are in roots.cpp.
  char** lasting_arguments(std::span<char*> argv);  // in the heap, if a later program may keep that
  StateStream& stream(bool to_save);                // ends a guest that is not in that callback

  Image& image() { return image_; }
  Tracker& tracker() { return tracker_; }
  Files& files() { return files_; }
  Heap& heap() { return heap_; }
  GuestClock& clock() { return clock_; }
  const Peers& peers() const { return peers_; }
  // These take and give ids as the guest knows them, and ignore one that is closed.
  void send(ConnectionId connection, ByteView data);
  void send_control(Event event);  // kShutdown or kCredit
  void close(ConnectionId connection);
  ConnectionId connect(std::string_view address);  // these two are in outbound.cpp
  void send_many(std::span<const ConnectionId> connections, ByteView data);
  void send_event(const Event& event);  // with a stream's id
  void blame(ConnectionId connection);  // for a crash in the rest of this callback
  uint64_t end_of_taken_input() const { return end_of_taken_input_; }  // in the ring
  bool is_epoch_wanted() const;  // output waits for its end, or the host does
  // Its age counts from now, unless something waits for its end.
  void renew_epoch() { epoch_.opened = epoch_.awaited ? epoch_.opened : now_; }

 private:
  struct Dials {
    uint64_t count;
    uint8_t* held;  // the events of those that have no slot yet
    size_t held_size;
  };

  struct State {
    uint64_t magic;  // set once ccr_on_start has returned
    FloatControl float_control;
    GuestClock::State clock;
    ConnectionSet::State connections;
    Heap::State heap;
    Image::Zones split_zones;  // by any process so far, so that a parked guest can have them ready
    Dials dials;
  };
  static_assert(sizeof(State) <= channel::kGenerationOffset);
  static_assert(offsetof(State, clock.timer_due) == channel::kTimerOffset);
  static_assert(offsetof(State, connections.doublings) == channel::kDoublingsOffset);

  [[noreturn]] void load(int argc, char** argv);
  void keep_room_for_next_program();
  void save_roots();
  void load_roots(int argc, char** argv);
  void take_old_heap_back();
  void seal_state();
  [[noreturn]] void serve();
  void read_control();
  void look_for_restore();
  bool has_input() const;
  bool is_trim_due() const;
  bool run_callback();
  void run_on_restore();
  void run_event();
  void dispatch(const Event& event);
  void open(const Event& event);
  void turn_away(ConnectionId id);
  void close_slot(ConnectionId member);
  void hold(const Event& event);
  uint8_t* extend_held(size_t size);  // returns where the new bytes go
  ByteView held() const { return {state_.dials.held, state_.dials.held_size}; }
  void take_route(ConnectionId route);
  void save_connections(bool closes);
  void load_connections();
  void load_dials();
  void begin_work(uint32_t activity);
  void end_work();
  void close_epoch(bool more_follows);
  void show_heap_use() const;
  void save_float_control();
  void save_split_zones();
  void sleep(Time close_time);

  Image image_;
  const State& state_;
  const uint64_t& generation_;  // state too: see channel/generation.h
  Tracker tracker_;
  Heap heap_;
  GuestClock clock_;
  ConnectionSet connections_;
  Peers peers_;
  Checkpointer checkpointer_;

  // Closed, and still to get their ccr_on_close. Empty between turns, so it need not be state.
  ConnectionId* const closing_ = allocate_private<ConnectionId>(2 * channel::kMaxConnections);
  size_t closing_count_ = 0;
  ConnectionId route_ = 0;  // a slot, in its place in an id. Each primary names one anew
  uint8_t* const event_buffer_ = allocate_private<uint8_t>(channel::InputRing::kMaxRecord);

  uint64_t end_of_taken_input_ = 0;
  uint64_t revision_ = 0;  // of the host's wishes, as last read
  channel::Pacing pacing_{.paused = true};
  uint64_t request_ = 0;
  uint64_t satisfied_request_ = 0;
  bool may_owe_restore_ = true;  // it does, if the guest is not paused

  Time now_;  // at the start of this turn
  pacing::EpochProgress epoch_;
  struct {
    uint64_t epochs = 0;
    uint64_t pages = 0;
  } corked_;  // closed only for their size, so `epoch_` goes on through them
  std::optional<Time> first_send_;
  WorkMeter work_;
  Time next_trim_;
  size_t splits_saved_ = 0;
  bool timer_ran_last_ = false;
  bool ran_input_ = false;  // in this epoch, since the last sleep

  StateStream stream_;
  bool streaming_ = false;
  Files files_;
};

inline bool lacks_route(ConnectionId id) { return id >> (kSlotShift - 1) == 1; }

inline void report_ready() {
  shared().status.ready.store(1);
  wake_host(channel::kForNews);
}

// What is at kPrivateAddress.
struct Process {
  size_t early_bytes;  // of the thread block, given to libc
  size_t table_bytes;  // of addresses, taken by allocate_private
  bool has_runtime;
  bool has_layer_memory;
  alignas(Runtime) std::byte runtime[sizeof(Runtime)];
};

inline Process& process() { return *reinterpret_cast<Process*>(kPrivateAddress); }
inline Runtime& runtime() { return *reinterpret_cast<Runtime*>(process().runtime); }
void make_runtime();

// libc allocates as it starts, before it runs any hook of ours.
inline Runtime& started_runtime() {
  if (!process().has_runtime) [[unlikely]]
    make_runtime();
  return runtime();
}

}  // namespace ccr::guest
