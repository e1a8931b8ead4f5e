// The filter keeps each connection's last segment, and gives it to a successor that asks (T7). The filter
// outlives its process, so this works unless the whole machine has died.
//
// To TCP that is a copy which the network has delayed. It keeps its checksum, so the successor's socket tests
// it like any other. Only one that the kernel has merged, or that was never on a wire, gets a new one.
#pragma once

#include "edge/filter_layout.h"
#include "edge/headers.bpf.h"

enum { kChecksumAt = 16, kSumStep = 256, kSummedBytes = 6 * kSumStep };

static __always_inline int try_lock(struct LastSegment* last) {
  return __sync_lock_test_and_set(&last->is_locked, 1) == 0;
}

static __always_inline void unlock(struct LastSegment* last) {
  __sync_lock_test_and_set(&last->is_locked, 0);
}

// Of merged segments, it keeps the headers and the last one's data.
static __always_inline void keep(struct __sk_buff* skb, const struct Packet* packet,
                                 const struct Header* header, struct LastSegment* last) {
  const __u32 merged = skb->gso_size;
  __u64 head = packet->end - header->length - ETH_HLEN;
  __u64 data = merged != 0 && header->length != 0 ? (header->length - 1) % merged + 1 : header->length;
  asm volatile("" : "+r"(head), "+r"(data));  // so that the verifier sees the bounds
  if (head == 0 || head > kMostKeptHeaders || data > kMostKeptData || !try_lock(last)) return;
  const int failed = bpf_skb_load_bytes(skb, ETH_HLEN, last->bytes, head) != 0 ||
                     (data > 0 && bpf_skb_load_bytes(skb, packet->end - data, last->bytes + head, data) != 0);
  last->size = failed ? 0 : head + data;
  last->tcp_at = packet->payload_at;
  last->seq = header->seq + header->length - data;
  last->end = end_of(header);
  last->is_merged = merged != 0;
  last->arrived_ns = bpf_ktime_get_coarse_ns();
  unlock(last);
}

static __always_inline __u16 fold(__u64 sum) {
  sum = (sum & 0xffff) + (sum >> 16);
  sum = (sum & 0xffff) + (sum >> 16);
  return sum + (sum >> 16);
}

// The prefix that maps IPv4 into IPv6 adds nothing.
static __always_inline __u16 sum_pseudo_header(struct Recall* recall, __u32 tcp_bytes) {
  const __u32 own = bpf_csum_diff(0, 0, recall->address, sizeof recall->address, 0);
  const __u32 both = bpf_csum_diff(0, 0, recall->connection.peer, sizeof recall->connection.peer, own);
  return fold((__u64)both + bpf_htons(IPPROTO_TCP) + bpf_htons(tcp_bytes));
}

// The frame has `last`, and zeros behind it. Returns whether it failed.
static __always_inline int make_whole(struct __sk_buff* skb, const struct LastSegment* last, int is_v4,
                                      __u16 pseudo_sum) {
  const __u32 size_at = ETH_HLEN + (is_v4 ? 2 : 4);
  const __u16 size = bpf_htons(is_v4 ? last->size : last->size - 40);
  const __u32 seq = bpf_htonl(last->seq);
  __u16 old_size = 0;
  int failed = bpf_skb_load_bytes(skb, size_at, &old_size, 2) != 0 ||
               bpf_skb_store_bytes(skb, size_at, &size, 2, 0) != 0 ||
               (is_v4 && bpf_l3_csum_replace(skb, ETH_HLEN + 10, old_size, size, 2) != 0) ||
               bpf_skb_store_bytes(skb, last->tcp_at + 4, &seq, 4, 0) != 0 ||
               bpf_skb_store_bytes(skb, last->tcp_at + kChecksumAt, &pseudo_sum, 2, 0) != 0;
  __u32 words[kSumStep / 4] = {};
  __u32 sum = 0;
#pragma unroll
  for (__u32 at = 0; at < kSummedBytes; at += kSumStep) {
    if (failed || bpf_skb_load_bytes(skb, last->tcp_at + at, words, sizeof words) != 0) return 1;
    sum = bpf_csum_diff(0, 0, words, sizeof words, sum);
  }
  const __u16 checksum = ~fold(sum);
  return bpf_skb_store_bytes(skb, last->tcp_at + kChecksumAt, &checksum, 2, 0) != 0;
}

static __always_inline int write_kept(struct __sk_buff* skb, struct Recall* recall,
                                      const struct LastSegment* last) {
  const int is_v4 = last->bytes[0] >> 4 == 4;
  const __u16 type = is_v4 ? bpf_htons(ETH_P_IP) : bpf_htons(ETH_P_IPV6);
  __u64 size = last->size;
  __u16 checksum = 0;
  asm volatile("" : "+r"(size));
  if (size == 0 || size > sizeof last->bytes || bpf_skb_change_tail(skb, ETH_HLEN, 0) != 0 ||
      bpf_skb_change_tail(skb, last->tcp_at + kSummedBytes, 0) != 0 ||
      bpf_skb_store_bytes(skb, 2 * ETH_ALEN, &type, 2, 0) != 0 ||
      bpf_skb_store_bytes(skb, ETH_HLEN, last->bytes, size, 0) != 0 ||
      bpf_skb_load_bytes(skb, last->tcp_at + kChecksumAt, &checksum, 2) != 0)
    return 0;
  const __u16 pseudo_sum = sum_pseudo_header(recall, ETH_HLEN + size - last->tcp_at);
  if ((last->is_merged || checksum == pseudo_sum) && make_whole(skb, last, is_v4, pseudo_sum)) return 0;
  return bpf_skb_change_tail(skb, ETH_HLEN + size, 0) == 0;
}

// Returns whether the frame now carries that segment.
static __always_inline int give_back(struct __sk_buff* skb, struct Recall* recall, struct LastSegment* last) {
  if (!try_lock(last)) return 0;
  const int is_given =
      may_give_back(last->end, bpf_ktime_get_coarse_ns() - last->arrived_ns, bpf_ntohl(recall->expected)) &&
      write_kept(skb, recall, last);
  unlock(last);
  return is_given;
}
