// What the packet filter and its process share, besides the gates. This is C.
#pragma once

#include <linux/types.h>

#ifdef __cplusplus
namespace ccr::edge {
#endif

// Packets' marks.
enum {
  kDeliverMark = 0xcc70000,  // arriving for an address. The routing rule knows this one
  kSocketMark,               // from a connection's socket, and not yet passed by its gate
  kOwnMark,                  // written by the address's owner, or passed
  kClaimMark,                // likewise, and valid only within the lease
  kLocalMark,                // from another program of this machine
};

enum { kGates = 65536, kRingBytes = 1 << 20, kCapturedBytes = 152, kResetSlots = 4096 };

struct Settings {
  __u32 address[4];                // IPv4 is mapped into IPv6
  __u64 lease_until_ns;            // CLOCK_MONOTONIC
  __u32 last_resets[kResetSlots];  // the filter's own: hashes of strangers that may have answered a challenge
};

struct GateKey {  // in the wire's byte order
  __u32 peer[4];
  __u16 peer_port, own_port;
};

// The kernel would reach a peer on its own machine by the loopback device, past the filter. So such a socket
// takes its own address for the peer's, and the filter translates. It then has an entry under either address.
struct GateEntry {
  __u32 number;
  __u32 is_local;
  __u32 other_peer[4];  // if it is local
};

struct Capture {  // the start of a frame that the owner must see
  __u64 size;
  __u8 bytes[kCapturedBytes];
};

#ifdef __cplusplus
}  // namespace ccr::edge
#endif
