// The challenge that a SYN gets in a flood (T2). This is C, because the packet filter sends it too, and a
// filter can call no library.
#pragma once

#include "protocol/tcp/gate.h"

#ifdef __cplusplus
namespace ccr::protocol::tcp {
#endif

struct CookieKey {
  __u64 words[2];
};

CCR_GATE_FUNCTION __u64 rotated(__u64 word, int bits) { return word << bits | word >> (64 - bits); }

CCR_GATE_FUNCTION void sip_rounds(__u64* v, int count) {
  for (int i = 0; i < count; ++i) {
    v[0] += v[1], v[2] += v[3];
    v[1] = rotated(v[1], 13) ^ v[0], v[3] = rotated(v[3], 16) ^ v[2];
    v[0] = rotated(v[0], 32) + v[3], v[2] += v[1];
    v[1] = rotated(v[1], 17) ^ v[2], v[3] = rotated(v[3], 21) ^ v[0];
    v[2] = rotated(v[2], 32);
  }
}

CCR_GATE_FUNCTION void sip_absorb(__u64* v, __u64 block) {
  v[3] ^= block;
  sip_rounds(v, 2);
  v[0] ^= block;
}

// SipHash-2-4 of 20 bytes.
CCR_GATE_FUNCTION __u64 sip_hash(const struct CookieKey* key, const __u32* four_words, __u32 fifth) {
  __u64 v[4] = {key->words[0] ^ 0x736f6d6570736575, key->words[1] ^ 0x646f72616e646f6d,
                key->words[0] ^ 0x6c7967656e657261, key->words[1] ^ 0x7465646279746573};
  sip_absorb(v, (__u64)four_words[1] << 32 | four_words[0]);
  sip_absorb(v, (__u64)four_words[3] << 32 | four_words[2]);
  sip_absorb(v, (__u64)20 << 56 | fifth);
  v[2] ^= 0xff;
  sip_rounds(v, 4);
  return v[0] ^ v[1] ^ v[2] ^ v[3];
}

// A sender learns its own cookies, which must not tell it another's. The ports are plain numbers.
CCR_GATE_FUNCTION __u32 cookie_of(const struct CookieKey* key, const __u32* peer, __u16 peer_port,
                                  __u16 own_port) {
  return sip_hash(key, peer, (__u32)peer_port << 16 | own_port) >> 33;
}

// That the asker has the cluster's secret, and so may recall the clients' input (T7). `macs` are the frame's
// first twelve bytes. A keeper takes each of its challenges once.
CCR_GATE_FUNCTION __u64 recall_proof(const struct CookieKey* key, const __u8* macs, __u32 asker,
                                     __u32 challenge) {
  __u32 words[4] = {0, 0, 0, asker};
  __builtin_memcpy(words, macs, 12);
  return sip_hash(key, words, challenge);
}

// Its number lies behind the SYN's, so it acknowledges nothing even if that is a late copy.
CCR_GATE_FUNCTION struct Header challenge_of(__u32 cookie, __u32 syn_seq) {
  const __u32 number = is_after(cookie, syn_seq) ? cookie | 1U << 31 : cookie;
  const struct Header header = {number, number, 0, 0, kAck, 0, 0};
  return header;
}

CCR_GATE_FUNCTION int answers_challenge(__u32 cookie, __u32 reset_seq) {
  return reset_seq << 1 == cookie << 1;
}

#ifdef __cplusplus
}  // namespace ccr::protocol::tcp
#endif
