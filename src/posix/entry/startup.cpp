// How a program with a `main` begins. libc starts on a stack that is state, and all that follows, its
// constructors too, is the program's first thread.
#include <asm/hwcap2.h>
#include <pthread.h>
#include <sys/auxv.h>

#include "guest/own_stacks.h"
#include "posix/base/calls.h"
#include "posix/entry/traps.h"
#include "posix/files/first_files.h"
#include "posix/memory/stacks.h"
#include "posix/threads/scheduler.h"

namespace ccr::posix {
namespace {

// ProgramInfo::layer_version.
asm(R"(
  .pushsection .note.ccr, "a", @note
  .p2align 2
  .long 10, 4, 1
  .asciz "ccr-layer"
  .p2align 2
  .long 2
  .popsection
)");

alignas(kPageSize) uint8_t first_stack[kPageSize + kStackSize];

uintptr_t first_stack_bottom() { return reinterpret_cast<uintptr_t>(first_stack) + kPageSize; }

void define_calls() {
  for (const auto define_some :
       {define_thread_calls,     define_futex_calls,    define_signal_calls,        define_clock_calls,
        define_timer_calls,      define_identity_calls, define_mapping_calls,       define_break_calls,
        define_descriptor_calls, define_transfer_calls, define_poll_calls,          define_epoll_calls,
        define_event_calls,      define_pipe_calls,     define_path_calls,          define_attribute_calls,
        define_open_file_calls,  define_socket_calls,   define_socket_option_calls, define_wait_calls}) {
    define_some();
  }
}

[[noreturn]] void start_runtime(Context first_thread) {
  current_thread().context = first_thread;
  make_ready(current_thread());
  runtime::start();
}

// libc took the host's limit, before the layer could answer.
void set_default_stack_size() {
  pthread_attr_t attributes;
  ::pthread_attr_init(&attributes);
  ::pthread_attr_setstacksize(&attributes, kStackSize);
  ::pthread_setattr_default_np(&attributes);
}

}  // namespace

// NOLINTBEGIN(bugprone-reserved-identifier): the linker and libc chose these names
extern "C" void __real___libc_init_first(int argc, char** argv, char** environment);

// libc works by now, and is about to call malloc. That may be the program's own, whose mappings must be
// state. A parked guest does all this in memory that the image then replaces.
extern "C" void __wrap___libc_init_first(int argc, char** argv, char** environment) {
  if ((guest::libc::getauxval(AT_HWCAP2) & HWCAP2_FSGSBASE) == 0)
    guest::die({"has a main, so it needs a CPU with FSGSBASE"});
  runtime::prepare();
  define_calls();
  adopt_first_thread();
  make_first_files(first_stack_bottom());
  set_traps();
  __real___libc_init_first(argc, argv, environment);
}
// NOLINTEND(bugprone-reserved-identifier)

}  // namespace ccr::posix

namespace ccr::guest {

using namespace posix;

// libc looks for the stack that has this address in it.
uintptr_t first_stack_top() { return first_stack_bottom() + kStackSize - 16; }

void layer::become_first_thread() {
  set_default_stack_size();
  const Uninterrupted meanwhile;
  place_guard(first_stack_bottom() - kPageSize, kPageSize);
  scratch().scheduler_stack = switch_to(make_context(kMainStackTop, start_runtime));
}

}  // namespace ccr::guest
