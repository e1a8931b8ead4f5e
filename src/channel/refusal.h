// What the layer of a program with a `main` could not do for it. The guest lists these, and its host words
// them.
#pragma once

#include <sys/mman.h>
#include <sys/syscall.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <cstdint>
#include <string>

namespace ccr::channel {

constexpr bool asks_to_end(uint32_t signal) {
  return signal == SIGTERM || signal == SIGINT || signal == SIGQUIT;
}

// What a program that has ended knows against its files. One that an earlier ccr linked leaves this at 0.
enum class SaveRecord : uint16_t { kUnknown, kClean, kSetback, kNoFile };

// Why a restart's new program may load later than ccr can wait for.
enum class UnfinishedStart : uint32_t { kHasReadNothing = 1, kComputes, kHasNotListened, kUnheard };

struct alignas(8) Refusal {
  // A guest carries these numbers, so new ones go last.
  enum class Reason : uint16_t {
    kMissingCall,
    kMissingVariant,  // `detail` is the flag, option or request
    kNewProcess,
    kOutbound,    // the port
    kSocketKind,  // the family, and the type in the upper half
    kMemory,
    kFilesFull,
    kUnreadInput,  // from here on they are about a client, and have no call
    kUnaccepted,
    kUnknownPort,  // the workload's port
    kNoListener,   // the program's port
    kExited,       // these two are no refusals, but how the program has ended: its status,
    kKilled,       // or the signal. `call` is a SaveRecord
    kSecondChild,
    kSharedWithChild,
    kNoRoomForChild,
    kNotInChild,
    kSnapshotLost,  // these three have no call, and say why a child of fork was killed
    kChildDiverged,
    kOrphan,
    kSharedLibrary,  // has no call either; 1 if it was for iconv_open, and 2 for dlsym
    kNoDescriptor,
    kAskedAgain,    // the rest have no call
    kSetback = 24,  // 0 as it ends, for any in its life. As it starts, an UnfinishedStart
    kLastChildFailed,
    kAwaitsPeer,
    kFileReplaced,  // by --file; its number in the bundle
    kNoRoomForZones,
    kTrimmed,  // has a call
    kIncomingDatagram,
    kRequestOverdue,
  };

  Reason reason;
  uint16_t call;
  uint32_t detail;

  bool drops_client() const { return reason >= Reason::kUnreadInput && reason <= Reason::kNoListener; }
  bool is_ending() const { return reason == Reason::kExited || reason == Reason::kKilled; }
  // A save or a load may have needed it.
  bool is_setback() const {
    using enum Reason;
    return reason == kMemory || reason == kFilesFull || reason == kNoRoomForChild ||
           reason == kNoDescriptor || reason == kNewProcess || reason == kSecondChild ||
           reason == kSharedWithChild || reason == kTrimmed || (reason == kSetback && detail != 0) ||
           (reason == kSharedLibrary && detail != 2) ||
           ((reason == kMissingCall || reason == kMissingVariant || reason == kNotInChild) &&
            is_for_a_file());
  }
  bool is_for_a_file() const {  // its call
    constexpr int kCalls[] = {
        SYS_mmap,    SYS_mremap,          SYS_readv,     SYS_preadv,    SYS_preadv2,
        SYS_pwritev, SYS_pwritev2,        SYS_sendfile,  SYS_splice,    SYS_vmsplice,
        SYS_tee,     SYS_copy_file_range, SYS_fallocate, SYS_io_setup,  SYS_io_uring_setup,
        SYS_openat2, SYS_memfd_create,    SYS_mknod,     SYS_mknodat,   SYS_renameat2,
        SYS_symlink, SYS_symlinkat,       SYS_setxattr,  SYS_lsetxattr, SYS_fsetxattr};
    if (call == SYS_mmap && (detail == PROT_EXEC || detail == MAP_HUGETLB)) return false;
    return std::ranges::count(kCalls, call) != 0;
  }
  SaveRecord save_record() const { return static_cast<SaveRecord>(call); }  // of an ending
  bool operator==(const Refusal&) const = default;
};

// Number n is in slot n % kSize.
struct RefusalRing {
  static constexpr uint64_t kSize = 128;

  std::atomic<uint64_t> count;
  std::atomic<Refusal> slots[kSize];
};

std::string describe(const Refusal& refusal);  // any bytes will do

}  // namespace ccr::channel
