// What a host must know about a guest program, and about its own machine, before it runs one.
#pragma once

#include "base/file.h"
#include "channel/image_layout.h"

namespace ccr::channel {

// ccr-cc leaves the guest in a note of the native program, or else why there is none. Any other file is
// returned as it is.
Result<ByteView> find_guest(ByteView file);

// Fails if a build has renewed a shared library and left the program, whose guest then has the old code.
Result<> check_libraries(ByteView file, const Path& path);

inline constexpr std::string_view kForkAdvice =
    "a guest has one child at a time, for work on files. Run it in the foreground, and if it saves by fork, "
    "give it a --memory of four times its data";

// Refuses anything but a static, non-PIE guest with a version of the runtime that this ccr runs.
Result<ProgramInfo> inspect_program(ByteView elf);

// For a program that is to start a workload or replace another. Also refuses one that has a segment where its
// runtime would cover it or overlook it. A workload that has such a program already keeps running.
Result<ProgramInfo> inspect_new_program(ByteView elf);

// The size of the memfd that holds all of a guest's state: a multiple of kBlockSize.
uint64_t image_size(const ProgramInfo& program, uint64_t heap_bytes);

// Fails unless this process may write-protect shared memory with userfaultfd.
Result<> check_kernel();

// Counts as a CPU feature, which a host of 0.3.2 therefore lacks. That would start a guest of runtime version
// 2, and misread its undo log.
inline constexpr uint64_t kRunsVersion2 = uint64_t{1} << 31;
// Likewise for a host of 0.4.0, which would never have ccr_on_restore called.
inline constexpr uint64_t kRunsVersion3 = uint64_t{1} << 30;
inline constexpr uint64_t kRuntimeFeatures = kRunsVersion2 | kRunsVersion3;
uint64_t runtime_features(const ProgramInfo& program);  // those that it needs

// One bit for each CPU feature that a guest's libraries may choose code by.
uint64_t cpu_features();
// Those that the program has code for; it can make no more. A replica needs each that its first primary had.
uint64_t usable_cpu_features(ByteView elf);

}  // namespace ccr::channel
