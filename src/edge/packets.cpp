#include "edge/packets.h"

#include <arpa/inet.h>
#include <net/ethernet.h>

#include <algorithm>

#include "edge/filter_layout.h"

namespace ccr::edge {
namespace {

using tcp::Ip;

constexpr size_t kTcpBytes = 20;
constexpr size_t kIpV4Bytes = 20;
constexpr uint8_t kLateCopyBit = 0x08;  // beside the size of a TCP header
constexpr uint8_t kHops = 64;
constexpr uint8_t kDiscoveryHops = 255;  // which proves that no router has passed it on
constexpr std::array<uint8_t, 6> kArpOfIpV4 = {0, 1, 8, 0, 6, 4};
constexpr Ip kAllNodes = {{0xff, 2, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1}};

enum ArpOperation : uint16_t { kRequest = 1, kReply = 2 };
enum TcpOption : uint8_t { kEnd = 0, kNoOperation = 1, kMss = 2, kScale = 3, kSackPermitted = 4 };
enum IcmpType : uint8_t { kPong = 0, kPing = 8, kPingV6 = 128, kPongV6, kSolicitation = 135, kAdvertisement };
constexpr std::array<uint8_t, 8> kHostUnreachable = {3, 1};
constexpr std::array<uint8_t, 8> kNoRouteV6 = {1, 0};
enum AdvertisementFlags : uint8_t { kOverrides = 0x20, kSolicited = 0x40 };
constexpr uint8_t kTargetsMacOption = 2;

uint8_t icmp_of(const Ip& ip) { return ip.is_v4() ? uint8_t{IPPROTO_ICMP} : uint8_t{IPPROTO_ICMPV6}; }

uint16_t read16(Reader& reader) { return ntohs(reader.fixed<uint16_t>()); }
uint32_t read32(Reader& reader) { return ntohl(reader.fixed<uint32_t>()); }
Ip read_ip(Reader& reader, size_t size) {
  const ByteView bytes = reader.raw(size);
  return reader.ok() ? Ip::from_wire(bytes) : Ip();
}

// RFC 1071, before the complement.
uint16_t sum_of(ByteView bytes, uint32_t sum = 0) {
  for (size_t i = 0; i < bytes.size(); ++i) sum += bytes[i] << (i % 2 == 0 ? 8 : 0);
  while (sum > 0xffff) sum = (sum & 0xffff) + (sum >> 16);
  return sum;
}

struct Datagram {
  uint16_t pseudo_sum() const {
    return protocol == IPPROTO_ICMP ? 0 : sum_of(from.wire(), sum_of(to.wire(), protocol + size));
  }
  bool is_whole() const { return payload.size() == size; }
  // Between two namespaces of one machine, a checksum may be left as the card would have got it.
  bool has_valid_checksum(size_t at) const {
    return sum_of(payload, pseudo_sum()) == 0xffff || (payload[at] << 8 | payload[at + 1]) == pseudo_sum();
  }

  Ip from;
  Ip to;
  uint8_t protocol = 0;
  uint8_t hops = kHops;
  size_t size = 0;     // of the whole payload
  ByteView payload{};  // its start
};

std::optional<Datagram> read_datagram(Reader& reader, bool is_v4) {
  Datagram datagram;
  const ByteView all = Reader(reader).rest();
  const auto first = reader.fixed<uint8_t>();
  if (is_v4) {
    const size_t header_bytes = (first & 15) * 4;
    reader.raw(1);
    const size_t total = read16(reader);
    const bool is_fragment = (read32(reader) & 0x3fff) != 0;
    datagram.hops = reader.fixed<uint8_t>();
    datagram.protocol = reader.fixed<uint8_t>();
    reader.raw(2);
    if (first >> 4 != 4 || header_bytes < kIpV4Bytes || header_bytes > std::min(total, all.size()) ||
        is_fragment || sum_of(all.first(header_bytes)) != 0xffff)
      return std::nullopt;
    datagram.from = read_ip(reader, 4);
    datagram.to = read_ip(reader, 4);
    reader.raw(header_bytes - kIpV4Bytes);
    datagram.size = total - header_bytes;
  } else {
    reader.raw(3);
    datagram.size = read16(reader);
    datagram.protocol = reader.fixed<uint8_t>();
    datagram.hops = reader.fixed<uint8_t>();
    datagram.from = read_ip(reader, 16);
    datagram.to = read_ip(reader, 16);
    if (first >> 4 != 6 || datagram.from.is_v4() || datagram.to.is_v4()) return std::nullopt;
  }
  datagram.payload = reader.raw(std::min(datagram.size, reader.remaining()));
  return reader.ok() ? std::optional(datagram) : std::nullopt;
}

void read_options(Reader reader, tcp::Segment& segment) {
  for (uint8_t kind = 0; (kind = reader.fixed<uint8_t>()) != kEnd;) {
    if (kind == kNoOperation) continue;
    Reader value(reader.raw(size_t{reader.fixed<uint8_t>()} - 2));
    if (!reader.ok()) return;
    if (kind == kMss && value.remaining() == 2) segment.mss = read16(value);
    if (kind == kScale && value.remaining() == 1) segment.scale = value.fixed<uint8_t>();
    if (kind == kSackPermitted && value.remaining() == 0) segment.permits_sack = true;
  }
}

Packet parse_tcp(const Datagram& datagram) {
  Reader reader(datagram.payload);
  tcp::Segment segment{.tuple = {datagram.from, read16(reader), read16(reader)}};
  segment.header.seq = read32(reader);
  segment.header.ack = read32(reader);
  const auto size_and_bits = reader.fixed<uint8_t>();
  const size_t header_bytes = (size_and_bits >> 4) * 4;
  segment.header.is_late_copy = (size_and_bits & kLateCopyBit) != 0;
  segment.header.flags = reader.fixed<uint8_t>();
  segment.header.window = read16(reader);
  reader.raw(4);
  const ByteView options = reader.raw(header_bytes - kTcpBytes);
  if (!reader.ok() || !datagram.from.is_unicast() || segment.tuple.peer_port == 0 ||
      (datagram.is_whole() && !datagram.has_valid_checksum(16)))
    return {};
  segment.header.length = datagram.size - header_bytes;
  if ((segment.header.flags & tcp::kSyn) != 0) read_options(Reader(options), segment);
  return segment;
}

Packet parse_icmp(const Datagram& datagram, const Mac& sender) {
  if (!datagram.is_whole() || datagram.size < 8 || !datagram.has_valid_checksum(2)) return {};
  const bool is_v4 = datagram.from.is_v4();
  const uint8_t type = datagram.payload[0];
  if (type == (is_v4 ? kPing : kPingV6) && datagram.from.is_unicast())
    return Ping{datagram.from, datagram.payload.subspan(4)};
  Reader reader(datagram.payload.subspan(8));
  const Ip target = read_ip(reader, 16);
  if (is_v4 || !reader.ok() || datagram.hops != kDiscoveryHops || target.is_v4()) return {};
  if (type == kSolicitation) return Question{{sender, datagram.from}, target};
  return type == kAdvertisement ? Packet(Claim{{sender, target}}) : Packet();
}

Packet parse_arp(Reader& reader) {
  const bool is_of_ip = reader.fixed<std::array<uint8_t, 6>>() == kArpOfIpV4;
  const uint16_t operation = read16(reader);
  const tcp::Neighbour sender{reader.fixed<Mac>(), read_ip(reader, 4)};
  reader.raw(sizeof(Mac));
  const Ip target = read_ip(reader, 4);
  if (!reader.ok() || !is_of_ip || (operation != kRequest && operation != kReply)) return {};
  return operation == kReply || sender.ip == target ? Packet(Claim{sender})
                                                    : Packet(Question{sender, target});
}

void put16(Bytes& bytes, size_t at, uint16_t value) {
  bytes[at] = value >> 8;
  bytes[at + 1] = value;
}

// `write_payload` appends it, with a zero checksum at `checksum_at`.
template <typename WritePayload>
void write_datagram(Bytes& to, Datagram datagram, size_t checksum_at, WritePayload write_payload) {
  const bool is_v4 = datagram.from.is_v4();
  const size_t begin = to.size();
  Writer writer(to);
  if (is_v4) {
    writer.fixed(std::array<uint8_t, 12>{0x45, 0, 0, 0, 0, 0, 0x40, 0, datagram.hops, datagram.protocol});
  } else {
    writer.fixed(std::array<uint8_t, 8>{0x60, 0, 0, 0, 0, 0, datagram.protocol, datagram.hops});
  }
  writer.raw(datagram.from.wire());
  writer.raw(datagram.to.wire());
  const size_t payload_at = to.size();
  write_payload(writer);
  datagram.size = to.size() - payload_at;
  put16(to, payload_at + checksum_at, ~sum_of(ByteView(to).subspan(payload_at), datagram.pseudo_sum()));
  if (!is_v4) return put16(to, begin + 4, datagram.size);
  put16(to, begin + 2, to.size() - begin);
  put16(to, begin + 10, ~sum_of(ByteView(to).subspan(begin, kIpV4Bytes)));
}

Mac mac_of_group(const Ip& group) {
  return {0x33, 0x33, group.bytes[12], group.bytes[13], group.bytes[14], group.bytes[15]};
}

Bytes ethernet_header(const Mac& to, const Mac& from, uint16_t type) {
  Bytes frame;
  Writer writer(frame);
  writer.fixed(to);
  writer.fixed(from);
  writer.fixed(htons(type));
  return frame;
}

Bytes arp_frame(ArpOperation operation, const tcp::Neighbour& sender, const tcp::Neighbour& target) {
  Bytes frame = ethernet_header(operation == kReply ? target.mac : kBroadcast, sender.mac, ETHERTYPE_ARP);
  Writer writer(frame);
  writer.fixed(kArpOfIpV4);
  writer.fixed(htons(operation));
  for (const tcp::Neighbour* side : {&sender, &target}) {
    writer.fixed(side->mac);
    writer.raw(side->ip.wire());
  }
  return frame;
}

Bytes discovery_frame(IcmpType type, uint8_t flags, const tcp::Neighbour& from, const tcp::Neighbour& to,
                      const Ip& target) {
  Bytes frame = ethernet_header(to.mac, from.mac, ETHERTYPE_IPV6);
  write_datagram(frame, {from.ip, to.ip, IPPROTO_ICMPV6, kDiscoveryHops}, 2, [&](Writer& writer) {
    writer.fixed(std::array<uint8_t, 8>{type, 0, 0, 0, flags});
    writer.raw(target.wire());
    if (type != kAdvertisement) return;
    writer.fixed(std::array<uint8_t, 2>{kTargetsMacOption, 1});
    writer.fixed(from.mac);
  });
  return frame;
}

void write_recall(Bytes& to, const Ip& address, Recall recall) {
  recall.magic = kRecallMagic;
  std::memcpy(recall.address, address.bytes.data(), sizeof recall.address);
  Writer(to).fixed(recall);
}

}  // namespace

Packet parse_frame(ByteView frame) {
  Reader reader(frame);
  reader.raw(sizeof(Mac));
  const auto sender = reader.fixed<Mac>();
  const uint16_t type = read16(reader);
  if (type == ETHERTYPE_ARP) return parse_arp(reader);
  if (type == kRecallType) {
    const auto recall = reader.fixed<Recall>();
    if (recall.kind == kReceipt) return Receipt{recall.proof, recall.challenge};
    return recall.kind == kChallenge ? Keeper{sender, recall.asker, recall.challenge} : Packet();
  }
  if (type != ETHERTYPE_IP && type != ETHERTYPE_IPV6) return {};
  const std::optional<Datagram> datagram = read_datagram(reader, type == ETHERTYPE_IP);
  if (!datagram) return {};
  if (datagram->protocol == IPPROTO_TCP) return parse_tcp(*datagram);
  const bool is_icmp = datagram->protocol == icmp_of(datagram->from);
  return is_icmp ? parse_icmp(*datagram, sender) : Packet();
}

void write_segment(Bytes& to, const Ip& own, const tcp::Segment& segment) {
  const size_t option_words =
      segment.mss.has_value() + segment.scale.has_value() + segment.permits_sack + segment.sack_words;
  write_datagram(to, {own, segment.tuple.peer, IPPROTO_TCP}, 16, [&](Writer& writer) {
    writer.fixed(htons(segment.tuple.own_port));
    writer.fixed(htons(segment.tuple.peer_port));
    writer.fixed(htonl(segment.header.seq));
    writer.fixed(htonl(segment.header.ack));
    writer.fixed<uint8_t>((kTcpBytes / 4 + option_words) << 4);
    writer.fixed(segment.header.flags);
    writer.fixed(htons(segment.header.window));
    writer.fixed(uint32_t{0});
    if (segment.mss) writer.fixed(htonl(kMss << 24 | 4 << 16 | *segment.mss));
    if (segment.scale) writer.fixed(std::array<uint8_t, 4>{kNoOperation, kScale, 3, *segment.scale});
    if (segment.permits_sack)
      writer.fixed(std::array<uint8_t, 4>{kNoOperation, kNoOperation, kSackPermitted, 2});
    for (size_t i = 0; i < segment.sack_words; ++i) writer.fixed(segment.sack[i]);
    to.resize(to.size() + segment.header.length);
  });
}

// It quotes the headers of a segment from the peer.
void write_unreachable(Bytes& to, const Ip& own, const tcp::Tuple& tuple, uint32_t peers_seq) {
  Bytes quoted;
  write_segment(quoted, tuple.peer,
                {{own, tuple.own_port, tuple.peer_port}, {.seq = peers_seq, .flags = tcp::kAck}});
  write_datagram(to, {own, tuple.peer, icmp_of(own)}, 2, [&](Writer& writer) {
    writer.fixed(own.is_v4() ? kHostUnreachable : kNoRouteV6);
    writer.raw(quoted);
  });
}

void write_pong(Bytes& to, const Ip& own, const Ping& ping) {
  write_datagram(to, {own, ping.from, icmp_of(own)}, 2, [&](Writer& writer) {
    writer.fixed(std::array<uint8_t, 4>{own.is_v4() ? kPong : kPongV6});
    writer.raw(ping.body);
  });
}

// RFC 5227, 2.3, and RFC 4861, 7.2.6.
Bytes announcement_frame(const tcp::Neighbour& own) {
  if (own.ip.is_v4()) return arp_frame(kRequest, own, {.ip = own.ip});
  return discovery_frame(kAdvertisement, kOverrides, own, {mac_of_group(kAllNodes), kAllNodes}, own.ip);
}

Bytes answer_frame(const tcp::Neighbour& own, const tcp::Neighbour& asker) {
  if (own.ip.is_v4()) return arp_frame(kReply, own, asker);
  if (asker.ip == Ip()) return announcement_frame(own);  // RFC 4861, 7.2.4
  return discovery_frame(kAdvertisement, kSolicited | kOverrides, own, asker, own.ip);
}

// RFC 5227, 2.1.1, and RFC 4862, 5.4.2.
Bytes probe_frame(const Mac& own, const Ip& target) {
  if (target.is_v4())
    return arp_frame(kRequest, {own, Ip::from_wire(std::array<uint8_t, 4>{})}, {.ip = target});
  const Ip group = solicited_group(target);
  return discovery_frame(kSolicitation, 0, {.mac = own}, {mac_of_group(group), group}, target);
}

Bytes proof_frame(const tcp::Neighbour& host) {
  Bytes frame = ethernet_header(host.mac, host.mac, host.ip.is_v4() ? ETHERTYPE_IP : ETHERTYPE_IPV6);
  write_segment(frame, host.ip, {{host.ip}, {.flags = tcp::kRst}});
  return frame;
}

Bytes who_keeps_frame(const tcp::Neighbour& own, const Mac& to, uint32_t asker) {
  Bytes frame = ethernet_header(to, own.mac, kRecallType);
  write_recall(frame, own.ip, {.kind = kWhoKeeps, .asker = asker});
  return frame;
}

Bytes recall_frame(const tcp::Neighbour& own, const Keeper& keeper, const tcp::CookieKey& key) {
  Bytes frame = ethernet_header(keeper.mac, own.mac, kRecallType);
  const uint64_t proof = tcp::recall_proof(&key, frame.data(), keeper.asker, keeper.challenge);
  write_recall(frame, own.ip,
               {.kind = kGiveBack, .asker = keeper.asker, .challenge = keeper.challenge, .proof = proof});
  return frame;
}

Bytes dismissal_frame(const tcp::Neighbour& own, uint64_t order, uint32_t tag) {
  Bytes frame = ethernet_header(kBroadcast, own.mac, kRecallType);
  write_recall(frame, own.ip, {.kind = kDismiss, .challenge = tag, .proof = order});
  return frame;
}

Ip solicited_group(const Ip& ip) {
  return {{0xff, 2, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 0xff, ip.bytes[13], ip.bytes[14], ip.bytes[15]}};
}

}  // namespace ccr::edge
