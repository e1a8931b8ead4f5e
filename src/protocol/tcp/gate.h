// What may pass between one connection's kernel socket and the wire. This is C, because the packet filter
// compiles it too.
//
// A gate lies in memory that the filter and the connection's owner share, and they run at the same time.
// The socket is only ever established, or has the peer's FIN: SYNs, our FIN and resets are the owner's.
#pragma once

#include <linux/types.h>

#ifdef __cplusplus
namespace ccr::protocol::tcp {
#endif

enum { kFin = 0x01, kSyn = 0x02, kRst = 0x04, kAck = 0x10, kUrg = 0x20 };
enum { kMaxSackWords = 9, kUrgentSlots = 16, kStallNs = 1000000000 };
enum { kWindowBytes = 256 * 1024, kLongestKeptNs = 2000000000, kOldestAck = 1 << 22 };
enum Excess { kNoExcess, kExcessSeen, kExcessProbed };  // an ACK of more than the checkpoint has produced
enum Verdict { kPass, kPassWithoutSack, kPassAndTell, kSwallow, kSwallowAndTell };

struct Header {
  __u32 seq, ack, length;  // of the data
  __u16 window;
  __u8 flags;
  __u8 is_late_copy;  // it was recalled (T7). That takes a reserved bit, which no TCP sets
  __u32 urgent;       // its pointer
};

struct Gate {
  // The owner writes these.
  __u32 ack_limit;      // the end of the input whose commit is released
  __u32 edge_limit;     // of the window
  __u32 first_unacked;  // when the socket was made
  __u32 inherited_end;  // of the output that an earlier owner may have sent
  __u32 finish_at;      // our FIN's number
  __u8 is_open, is_finishing, is_inherited, own_scale, peer_scale;

  // The filter writes these, and the owner when it sends a segment itself.
  __u8 is_heard, is_catching_up, is_finish_acked, peer_is_ahead, excess, has_had_urgent;
  __u32 kernel_ack, kernel_edge;  // what the socket last wanted to say
  __u32 kernel_unacked;           // its oldest unacknowledged number then
  __u32 sent_ack, sent_edge, sent_end;
  __u32 peer_seq;  // the end of the peer's first segment
  __u32 peer_ack;  // its highest, while the socket catches up
  __u32 held_ack;
  __u32 excess_ack;  // once the peer is heard: the number of its last segment beyond a hole
  __u64 held_since_ns;
  __u32 sack_words, sack[kMaxSackWords];  // the options that were taken from a segment, as on the wire
  __u32 is_muted;                         // the owner's: the socket takes input, and nothing leaves
  __u32 own_first;  // the owner's: our SYN's number, which tells this connection from others of its ports
  __u32 urgent_marks[kUrgentSlots];  // the filter fills those that are 0, and the owner empties them
};

#define CCR_GATE_FUNCTION static inline __attribute__((always_inline, unused))
#define CCR_SHARED(field) (*(volatile __typeof__(field)*)&(field))

CCR_GATE_FUNCTION int is_after(__u32 a, __u32 b) { return (__s32)(a - b) > 0; }
CCR_GATE_FUNCTION __u32 earlier(__u32 a, __u32 b) { return is_after(a, b) ? b : a; }
CCR_GATE_FUNCTION __u32 later(__u32 a, __u32 b) { return is_after(a, b) ? a : b; }

CCR_GATE_FUNCTION __u32 end_of(const struct Header* header) {
  return header->seq + header->length + (header->flags & kFin);
}

CCR_GATE_FUNCTION __u16 window_field(__u32 ack, __u32 edge, __u8 scale) {
  const __u32 window = is_after(edge, ack) ? (edge - ack) >> (scale & 15) : 0;
  return window > 0xffff ? 0xffff : window;
}

// The number for a segment without data. The peer ignores one that lies behind what it has.
CCR_GATE_FUNCTION __u32 next_seq(const struct Gate* gate) {
  if (gate->is_finish_acked) return gate->finish_at + 1;
  return gate->is_catching_up && is_after(gate->peer_ack, gate->sent_end) ? gate->peer_ack : gate->sent_end;
}

// Whether the same acknowledgement has been held back for so long that the peer might give up.
CCR_GATE_FUNCTION int is_stalled(struct Gate* gate, __u32 ack, __u64 now_ns) {
  if (gate->held_ack != ack || gate->held_since_ns == 0) {
    gate->held_ack = ack;
    gate->held_since_ns = now_ns;
  }
  return now_ns - gate->held_since_ns > kStallNs;
}

// For a segment of the socket's. It changes the header to what may be said. `socket_next` is its SND.NXT,
// which has not passed a segment that the device's queue dropped behind the filter.
CCR_GATE_FUNCTION enum Verdict pass_leaving(struct Gate* gate, struct Header* header, __u32 socket_next,
                                            __u64 now_ns) {
  if (!CCR_SHARED(gate->is_open) || (header->flags & (kSyn | kFin | kRst)) != 0) return kSwallow;
  if (!CCR_SHARED(gate->is_heard) && header->length != 0) return kSwallow;  // the owner does the probing
  const __u32 end = header->seq + header->length;
  const __u32 wanted = header->ack;
  if (gate->is_catching_up && gate->is_heard) {
    gate->sent_end = later(end, socket_next);
  } else if (is_after(end, gate->sent_end)) {
    gate->sent_end = end;
  }
  if (!is_after(gate->inherited_end, socket_next)) gate->is_catching_up = 0;
  gate->kernel_edge = wanted + ((__u32)header->window << (gate->own_scale & 15));
  // A full fence: either this sees the owner's new limits, or the owner sees what the socket wanted.
  __sync_lock_test_and_set(&gate->kernel_ack, wanted);
  if (CCR_SHARED(gate->is_muted)) return kSwallow;

  const __u32 ack = earlier(wanted, CCR_SHARED(gate->ack_limit));
  __u32 edge = earlier(gate->kernel_edge, CCR_SHARED(gate->edge_limit));
  const int is_bare = header->length == 0 && header->seq == gate->sent_end;  // and so no probe
  if (ack != wanted && is_stalled(gate, ack, now_ns)) edge = ack;
  header->ack = ack;
  header->window = window_field(ack, edge, gate->own_scale);
  // The peer would take a repeated number for a sign of loss.
  if (ack != wanted && is_bare && !is_after(ack, gate->sent_ack) && header->window != 0) return kSwallow;

  if (is_bare) header->seq = next_seq(gate);
  if (CCR_SHARED(gate->is_finishing) && header->seq + header->length == gate->finish_at)
    header->flags |= kFin;
  // The peer learns nothing from a segment that it already has, or from a probe.
  if (is_bare || is_after(end, gate->is_catching_up ? gate->peer_ack : gate->kernel_unacked)) {
    gate->sent_ack = ack;
    gate->sent_edge = edge;
  }
  return ack == wanted ? kPass : kPassWithoutSack;  // its blocks would report the held bytes as lost
}

// Whether this connection's peer can have said that number lately. If not, it is a blind guess, or belongs to
// an earlier connection of these ports.
CCR_GATE_FUNCTION int fits_output(const struct Gate* gate, __u32 ack) {
  const __u32 unacked = CCR_SHARED(gate->kernel_unacked);
  const __u32 oldest = unacked - gate->own_first < kOldestAck ? gate->own_first : unacked - kOldestAck;
  const __u32 own = CCR_SHARED(gate->sent_end) + 1;  // with a FIN
  __u32 newest = gate->inherited_end;
  if (gate->is_heard) newest = gate->is_catching_up ? later(own, newest) : own;
  return ack - oldest <= newest - oldest;
}

// For a segment that is no answer to this owner. The socket gets its data, and learns nothing of the peer.
CCR_GATE_FUNCTION enum Verdict pass_only_data(const struct Gate* gate, struct Header* header) {
  if (!fits_output(gate, header->ack)) return kSwallow;
  header->ack = gate->first_unacked - 1;
  header->window = 1;
  return kPass;
}

CCR_GATE_FUNCTION __u32 urgent_mark_of(__u32 seq) { return seq << 1 | 1; }

// The pointer leads just past that byte (RFC 6093), which is often in a later segment.
CCR_GATE_FUNCTION int has_urgent_byte(const struct Header* header) {
  return (header->flags & kUrg) != 0 && header->urgent - 1 < header->length;
}

// The owner learns of it before the socket has it. Returns whether the segment may pass.
CCR_GATE_FUNCTION int mark_urgent_byte(struct Gate* gate, const struct Header* header) {
  const __u32 seq = header->seq + header->urgent - 1;
  const __u32 ack_limit = CCR_SHARED(gate->ack_limit);
  if (is_after(ack_limit, seq)) return 1;
  if (seq - ack_limit > kWindowBytes || !fits_output(gate, header->ack)) return 0;
  CCR_SHARED(gate->has_had_urgent) = 1;
  const __u32 mark = urgent_mark_of(seq);
  for (int i = 0; i < kUrgentSlots; ++i) {  // NOLINT(modernize-loop-convert): this is C
    const __u32 former = __sync_val_compare_and_swap(&gate->urgent_marks[i], 0, mark);
    if (former == 0 || former == mark) return 1;
  }
  return 0;
}

// T5. A peer is ahead only if it says the same again in answer to a probe, which the owner sends at this
// word.
CCR_GATE_FUNCTION enum Verdict note_excess(struct Gate* gate, const struct Header* header) {
  if (!gate->is_inherited) return kSwallowAndTell;
  if (gate->excess == kNoExcess || gate->excess_ack != header->ack) {
    gate->excess_ack = header->ack;
    CCR_SHARED(gate->excess) = kExcessSeen;
  } else if (CCR_SHARED(gate->excess) == kExcessProbed && header->length == 0) {
    gate->peer_is_ahead = 1;
  }
  return kSwallowAndTell;
}

// T5. A peer resends its oldest byte first. So if it repeats a later one, it takes the hole for acknowledged.
CCR_GATE_FUNCTION int repeats_beyond_hole(struct Gate* gate, const struct Header* header) {
  const __u32 received = CCR_SHARED(gate->kernel_ack);
  if (!gate->is_inherited || header->length == 0 || !is_after(header->seq, received)) return 0;
  const int is_repeated = gate->excess_ack == header->seq;
  gate->excess_ack = header->seq;
  return is_repeated && is_after(gate->peer_seq, received);
}

// Whether pass_arriving may conclude something from it, so that its checksum must be tested first.
CCR_GATE_FUNCTION int is_evidence(const struct Gate* gate, const struct Header* header) {
  return !CCR_SHARED(gate->is_heard) || gate->is_catching_up || CCR_SHARED(gate->is_finishing) ||
         has_urgent_byte(header);
}

// For a segment of the peer's. The socket drops one that acknowledges what it has not sent itself, which
// is an earlier owner's output or our FIN. So that number is lowered.
CCR_GATE_FUNCTION enum Verdict pass_arriving(struct Gate* gate, struct Header* header) {
  if (!CCR_SHARED(gate->is_open) || (header->flags & kSyn) != 0) return kSwallowAndTell;
  const int is_ack = (header->flags & (kAck | kRst)) == kAck;
  if (is_ack && has_urgent_byte(header) && !mark_urgent_byte(gate, header)) return kSwallowAndTell;
  const int is_late_copy = header->is_late_copy;
  header->is_late_copy = 0;
  header->flags &= ~kUrg;                                     // every number must be a byte that is read
  if (!is_ack) return gate->is_heard ? kPass : kPassAndTell;  // a reset may answer an ACK that was held
  if (CCR_SHARED(gate->is_muted)) return pass_only_data(gate, header);
  if (is_late_copy && !fits_output(gate, header->ack)) return kSwallow;
  const __u32 ack = header->ack;
  const __u32 sent = CCR_SHARED(gate->sent_end);
  const int acks_finish = CCR_SHARED(gate->is_finishing) && ack == gate->finish_at + 1;
  enum Verdict verdict = kPass;
  if (!gate->is_heard) {
    if (gate->peer_is_ahead) return kSwallow;
    if (is_after(ack, gate->inherited_end)) return note_excess(gate, header);
    if (is_late_copy) return pass_only_data(gate, header);
    if (is_after(gate->first_unacked, ack)) return kSwallow;
    gate->peer_seq = end_of(header);
    CCR_SHARED(gate->is_heard) = 1;
    verdict = kPassAndTell;
  }
  if (!is_late_copy && repeats_beyond_hole(gate, header)) verdict = kPassAndTell;
  if (!is_after(ack, sent)) return verdict;
  const int is_inherited = gate->is_catching_up && !is_after(ack, gate->inherited_end);
  if (!is_inherited && !acks_finish) return verdict;
  if (is_inherited && is_after(ack, gate->peer_ack)) gate->peer_ack = ack;
  if (acks_finish && !gate->is_finish_acked) {
    gate->is_finish_acked = 1;
    verdict = kPassAndTell;
  }
  header->ack = sent;
  header->window =
      window_field(sent, ack + ((__u32)header->window << (gate->peer_scale & 15)), gate->peer_scale);
  return verdict;
}

// T7. Of a segment of the peer's: whether a successor might lack it.
CCR_GATE_FUNCTION int is_worth_keeping(const struct Gate* gate, const struct Header* header) {
  return (header->flags & (kSyn | kAck | kRst)) == kAck && !header->is_late_copy &&
         end_of(header) != header->seq && end_of(header) - CCR_SHARED(gate->ack_limit) - 1 <= kWindowBytes;
}

// Likewise for one that has no gate. Data counts only while sockets are yet to be made.
CCR_GATE_FUNCTION int is_stray_worth_keeping(const struct Header* header, int keeps_data) {
  if (header->is_late_copy) return 0;
  const __u8 flags = header->flags & (kSyn | kAck | kRst);
  if (flags == kSyn) return header->length == 0;
  return keeps_data && flags == kAck && end_of(header) != header->seq;
}

#ifdef __cplusplus
}  // namespace ccr::protocol::tcp
#endif
