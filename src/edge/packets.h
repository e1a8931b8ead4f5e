// Reads and writes the few packets that an address's owner handles itself. Pure functions.
#pragma once

#include <variant>

#include "protocol/tcp/cookie.h"
#include "protocol/tcp/kernel.h"

namespace ccr::edge {

namespace tcp = protocol::tcp;
using Mac = std::array<uint8_t, 6>;
inline constexpr Mac kBroadcast = {0xff, 0xff, 0xff, 0xff, 0xff, 0xff};

struct Question {  // who has `target`? A probe's sender has no address yet, and gives zeros
  tcp::Neighbour asker;
  tcp::Ip target;
};
struct Claim {
  tcp::Neighbour holder;
};
struct Ping {
  tcp::Ip from;
  ByteView body;  // after the checksum
};
struct Keeper {  // an earlier owner's machine, whose filter may have segments to give back
  Mac mac;
  uint32_t asker = 0;
  uint32_t challenge = 0;
};
struct Receipt {  // of a filter that says that it is dismissed
  uint64_t word = 0;
  uint32_t tag = 0;  // the order's
};
using Packet = std::variant<std::monostate, tcp::Segment, Question, Claim, Ping, Keeper, Receipt>;

// Takes the start of an Ethernet frame from anybody. What is malformed, or of no use, is the monostate.
Packet parse_frame(ByteView frame);

// These three append an IP packet.
void write_segment(Bytes& to, const tcp::Ip& own, const tcp::Segment& segment);
void write_unreachable(Bytes& to, const tcp::Ip& own, const tcp::Tuple& tuple, uint32_t peers_seq);
void write_pong(Bytes& to, const tcp::Ip& own, const Ping& ping);

// Ethernet frames, of ARP or of neighbour discovery.
Bytes announcement_frame(const tcp::Neighbour& own);
Bytes answer_frame(const tcp::Neighbour& own, const tcp::Neighbour& asker);
Bytes probe_frame(const Mac& own, const tcp::Ip& target);

Bytes proof_frame(const tcp::Neighbour& host);  // from that machine to itself. It is TCP, and means nothing

// T7. The first is for an earlier owner's filter, or for all. The second answers one's challenge.
Bytes who_keeps_frame(const tcp::Neighbour& own, const Mac& to, uint32_t asker);
Bytes recall_frame(const tcp::Neighbour& own, const Keeper& keeper, const tcp::CookieKey& key);
Bytes dismissal_frame(const tcp::Neighbour& own, uint64_t order, uint32_t tag);  // R6. It is for all

tcp::Ip solicited_group(const tcp::Ip& ip);  // to which questions about an IPv6 address go

}  // namespace ccr::edge
