// Reads and writes the few packets that an address's owner handles itself. Pure functions.
#pragma once

#include <variant>

#include "protocol/tcp/kernel.h"

namespace ccr::edge {

namespace tcp = protocol::tcp;
using Mac = std::array<uint8_t, 6>;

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
};
using Packet = std::variant<std::monostate, tcp::Segment, Question, Claim, Ping, Keeper>;

// Takes the start of an Ethernet frame from anybody. What is malformed, or of no use, is the monostate.
Packet parse_frame(ByteView frame);

// These two append an IP packet.
void write_segment(Bytes& to, const tcp::Ip& own, const tcp::Segment& segment);
void write_pong(Bytes& to, const tcp::Ip& own, const Ping& ping);

// Ethernet frames, of ARP or of neighbour discovery.
Bytes announcement_frame(const tcp::Neighbour& own);
Bytes answer_frame(const tcp::Neighbour& own, const tcp::Neighbour& asker);
Bytes probe_frame(const Mac& own, const tcp::Ip& target);

// Ethernet frames, for earlier owners' filters (T7).
Bytes who_keeps_frame(const tcp::Neighbour& own);
Bytes recall_frame(const tcp::Neighbour& own, const Mac& keeper, const tcp::Tuple& tuple, uint32_t expected);

tcp::Ip solicited_group(const tcp::Ip& ip);  // to which questions about an IPv6 address go

}  // namespace ccr::edge
