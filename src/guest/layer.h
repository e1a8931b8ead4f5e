// What the runtime asks of src/posix, the layer that answers the system calls of a program with a `main`.
#pragma once

#include "base/event.h"
#include "base/time.h"

namespace ccr::guest {

// Where libc starts, in a new workload. A guest without the layer has this from main.cpp, so a `main` of its
// own does not link.
uintptr_t first_stack_top();

namespace layer {

// Takes over the call of Runtime::start, and returns inside ccr_on_start, to run the constructors and `main`.
[[gnu::weak]] void become_first_thread();
// A bit for each of the image's first pages, set for a guard and for what is unmapped. The tracker lets no
// store of the program's reach such a page. It reads this in the fault handler too.
struct ForbiddenPages {
  uint64_t* words;
  size_t page_count;
};
[[gnu::weak]] extern ForbiddenPages forbidden_pages;
// The heap is about to give these out.
[[gnu::weak]] void allow_pages(uintptr_t first, size_t size);
// For a crash report. If those registers are the layer's, in a trap, puts the program's in their place.
[[gnu::weak]] void find_trap(uint64_t& instruction, uint64_t& stack_pointer, uint64_t& frame_pointer);
// After long work in which the calling thread could not be interrupted.
[[gnu::weak]] void offer_to_yield();
// The epoch takes more input until then, unless the host wants otherwise.
[[gnu::weak]] Time earliest_close();
// A last callback before an epoch ends, for the requests that are not over.
[[gnu::weak]] bool has_loose_ends();
[[gnu::weak]] void tie_loose_ends();
// One for which <ccr/guest.h> has no callback. Its connection is open, and has the id that the guest knows.
[[gnu::weak]] void on_event(const Event& event);
// The host has blamed a crash on that connection, which may have closed long ago.
[[gnu::weak]] void on_abort(ConnectionId connection);
// In each process that takes over. It must change no state.
[[gnu::weak]] void on_resume();
// For `fork`: in each process while it may still start another, and before the tracker forgets its
// pre-images. The second may run in the fault handler, and must change no state.
[[gnu::weak]] void before_sandbox();
[[gnu::weak]] void before_spill();
[[gnu::weak]] void before_close();
[[gnu::weak]] void before_destructors();
// Such an `exit` runs no destructors, since an epoch could end among them, and only the last is undone.
[[gnu::weak]] bool is_crash(int exit_status);

}  // namespace layer

inline bool has_layer() { return layer::become_first_thread != nullptr; }

}  // namespace ccr::guest
