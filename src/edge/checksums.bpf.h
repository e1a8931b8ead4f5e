// The filter runs before the kernel has tested a segment's checksum, so it tests those that it believes.
#pragma once

#include "edge/headers.bpf.h"

enum { kChecksumAt = 16, kSumStep = 64 };

static __always_inline __u16 fold(__u64 sum) {
  sum = (sum & 0xffff) + (sum >> 16);
  sum = (sum & 0xffff) + (sum >> 16);
  return sum + (sum >> 16);
}

// The prefix that maps IPv4 into IPv6 adds nothing.
static __always_inline __u16 sum_pseudo_header(const __u32* from, const __u32* to, __u16 tcp_bytes) {
  const __u32 both = bpf_csum_diff(0, 0, (__u32*)to, 16, bpf_csum_diff(0, 0, (__u32*)from, 16, 0));
  return fold((__u64)both + bpf_htons(IPPROTO_TCP) + bpf_htons(tcp_bytes));
}

struct Summing {
  struct __sk_buff* skb;
  __u32 at, end;
  __u64 sum;
};

static long add_step(__u32 step, struct Summing* summing) {
  __u32 words[kSumStep / 4] = {};
  const __u32 at = summing->at + step * kSumStep;
  const __u32 left = summing->end - at;
  const __u64 size = masked((left < kSumStep ? left : kSumStep) - 1, kSumStep - 1) + 1;
  if (bpf_skb_load_bytes(summing->skb, at, words, size) != 0) return 1;
  summing->sum = (__u32)bpf_csum_diff(0, 0, words, sizeof words, summing->sum);
  return 0;
}

// The card or the kernel has tested one that is merged. One that was never on a wire has only the sum of its
// pseudo-header.
CHECKED_ONCE int is_intact(struct __sk_buff* skb, const struct Packet* packet, const struct Tcp* tcp) {
  if (!packet || !tcp || packet->end > skb->len || packet->end < packet->payload_at + kTcpBytes) return 0;
  if (skb->gso_size != 0 || bpf_csum_level(skb, BPF_CSUM_LEVEL_QUERY) >= 0) return 1;
  const __u16 size = packet->end - packet->payload_at;
  struct Summing summing = {skb, packet->payload_at, packet->end,
                            sum_pseudo_header(packet->from, packet->to, size)};
  if (tcp->checksum == summing.sum) return 1;
  bpf_loop((size + kSumStep - 1) / kSumStep, add_step, &summing, 0);
  return fold(summing.sum) == 0xffff;
}
