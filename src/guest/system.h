// The runtime's way to the kernel. libc's wrappers would write errno, which is the guest's state, so these
// return a negative errno value instead. All but the clock work before libc has started.
#pragma once

#include <sys/mman.h>
#include <sys/syscall.h>

#include <cerrno>
#include <ctime>

#include "base/time.h"
#include "channel/image_layout.h"
#include "channel/shared.h"
#include "guest/layer.h"
#include "guest/libc.h"

namespace ccr::guest {

// All that is not state has a fixed address, since a global that pointed to it would be replicated.
using channel::kAliasAddress;
inline constexpr uintptr_t kChannelAddress = channel::kRuntimeAreaAddress;
inline constexpr uintptr_t kPrivateAddress = 0x6100'0000'0000;
inline constexpr uintptr_t kTablesAddress = 0x6101'0000'0000;  // of allocate_private

inline channel::Shared& shared() { return *reinterpret_cast<channel::Shared*>(kChannelAddress); }

// All of the runtime's calls share one instruction, by whose address the sandbox tells them from a program's.
extern "C" long ccr_own_call(long number, const long* arguments);
extern "C" const char ccr_own_call_end[];

template <typename... Arguments>
long system_call(long number, Arguments... arguments) {
  const long words[6] = {(long)(arguments)...};
  return ccr_own_call(number, words);
}

// Ends the process without running any of the guest's code, and tells the host why.
[[noreturn]] void die(channel::LastWords::Cause cause, int number, uint64_t address = 0);
// The parts, joined, continue a sentence that starts "the guest". `error` is an errno value, or 0.
[[noreturn]] void die(std::initializer_list<const char*> parts, int error = 0);

inline long require(long result, const char* step) {
  if (result < 0) die({"could not ", step}, static_cast<int>(-result));
  return result;
}

// Writes to the host's log.
void print(std::initializer_list<const char*> parts);

// Zeroed memory that is not state, and is never freed. Only before the sandbox closes.
void* allocate_private_bytes(size_t size);
template <typename T>
T* allocate_private(size_t count) {
  return static_cast<T*>(allocate_private_bytes(count * sizeof(T)));
}

inline Duration read_clock(clockid_t clock) {
  timespec time{};
  libc::clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}
inline Time monotonic_now() { return Time(read_clock(CLOCK_MONOTONIC)); }

// Adds to a counter that only this process writes.
template <typename T>
void count(std::atomic<T>& counter, std::type_identity_t<T> amount = 1) {
  counter.store(counter.load(std::memory_order_relaxed) + amount, std::memory_order_relaxed);
}

void wake_host(channel::WakeReason reason);  // if it sleeps for that
void wait_for_wake(uint32_t reasons, Time deadline);

// Sleeps until the host has one of `reasons` to wake it, unless `has_work` finds that it already had.
template <typename Check>
void sleep_unless(Check has_work, uint32_t reasons, Time deadline) {
  shared().guest_sleeps.store(reasons);
  if (!has_work()) wait_for_wake(reasons, deadline);
  shared().guest_sleeps.store(0, std::memory_order_relaxed);
}

}  // namespace ccr::guest
