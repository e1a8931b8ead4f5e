// The table of system calls, which each part of the layer adds to as a process starts. A function in it takes
// the call's arguments, and returns a negative errno value if it fails, as the kernel does.
#pragma once

#include <sys/syscall.h>

#include <cerrno>

#include "posix/base/scratch.h"

namespace ccr::posix {

// What becomes of a call that a handler with SA_RESTART interrupts.
enum class AfterSignal : bool { kFails, kRestarts };

template <typename Result, typename... Parameters>
void define(int number, Result (*function)(Parameters...), AfterSignal after = AfterSignal::kFails) {
  const auto invoke = [](void (*erased)(), const long* arguments) -> long {
    return [&]<size_t... kIndex>(std::index_sequence<kIndex...>) {
      return reinterpret_cast<Result (*)(Parameters...)>(erased)((Parameters)arguments[kIndex]...);
    }(std::index_sequence_for<Parameters...>());
  };
  scratch().answers[number] = {invoke, reinterpret_cast<void (*)()>(function),
                               after == AfterSignal::kRestarts};
}

template <typename Lambda>
void define(int number, Lambda lambda, AfterSignal after = AfterSignal::kFails) {
  define(number, +lambda, after);
}

using Reason = channel::Refusal::Reason;

// Tells the host that the current call fails for want of something, and returns -error. Each refusal is told
// once by each process.
long refuse(int error, Reason reason, uint32_t detail = 0);
inline long refuse_variant(int error, uint32_t variant) {
  return refuse(error, Reason::kMissingVariant, variant);
}
long refuse_memory(size_t size);  // that the program asked for
// What concerns no call. A dropped client is told at most once a second for each reason.
void report(Reason reason, uint32_t detail = 0);
void report(const channel::Refusal& refusal);

void define_thread_calls(), define_futex_calls(), define_signal_calls(), define_clock_calls(),
    define_timer_calls(), define_identity_calls(), define_mapping_calls(), define_break_calls(),
    define_descriptor_calls(), define_transfer_calls(), define_poll_calls(), define_epoll_calls(),
    define_event_calls(), define_pipe_calls(), define_path_calls(), define_attribute_calls(),
    define_open_file_calls(), define_socket_calls(), define_socket_option_calls(), define_wait_calls();

}  // namespace ccr::posix
