// The data of the events that carry more than a client's bytes. Guests use this too, so nothing allocates.
#pragma once

#include <algorithm>
#include <utility>

#include "base/event.h"
#include "base/wire.h"

namespace ccr {

// On a paced connection each side may send this much before its first kCredit.
inline constexpr uint32_t kFirstInputWindow = 16 * kKiB;
inline constexpr uint32_t kOutputWindowOfClient = 256 * kKiB;
inline constexpr uint32_t kLeastOutputCredit = kOutputWindowOfClient / 4;  // that a gateway reports

// Of kCredit, kSignal, and the kClose of a dial that failed, whose number is an errno value.
inline ByteView data_of(const uint32_t& number) {
  return {reinterpret_cast<const uint8_t*>(&number), sizeof number};
}
inline uint32_t number_in(ByteView data) { return Reader(data).fixed<uint32_t>(); }  // or 0

struct PortMapping {
  uint16_t port = 0;   // at the gateways
  uint16_t inner = 0;  // where a program with a `main` listens for those clients

  bool operator==(const PortMapping&) const = default;
};

// Of kOpen: ADDRESS:PORT, a zero, and a PortMapping, whose `inner` is 0 for a lone --port. For such a one,
// 0.6.0 sent only the first.
struct Arrival {
  static Arrival read(ByteView data) {
    Reader reader(data);
    const std::string_view peer = as_text(reader.raw(std::min(as_text(data).find('\0'), data.size())));
    reader.raw(1);
    return {peer, reader.fixed<PortMapping>()};
  }
  void write(Bytes& to) const {
    Writer writer(to);
    writer.raw(as_bytes(peer));
    if (mapping.port == 0) return;
    writer.fixed(uint8_t{0});
    writer.fixed(mapping);
  }

  std::string_view peer;
  PortMapping mapping;  // or zeros
};

// Of kMulticast: the payload's size in 4 bytes, the payload, and each connection without its slot.
class MulticastWriter {
 public:
  static constexpr size_t kIdSize = kSlotShift / 8;
  static constexpr size_t kMaxPayload = 48 * kKiB;

  // `buffer` has kMaxEventData bytes.
  MulticastWriter(uint8_t* buffer, ByteView payload)
      : buffer_(buffer), head_size_(sizeof(uint32_t) + payload.size()), size_(head_size_) {
    const auto payload_size = static_cast<uint32_t>(payload.size());
    std::memcpy(buffer, &payload_size, sizeof payload_size);
    std::memcpy(buffer + sizeof payload_size, payload.data(), payload.size());
  }

  bool empty() const { return size_ == head_size_; }
  bool is_full() const { return size_ + kIdSize > kMaxEventData; }
  void add(ConnectionId connection) {
    std::memcpy(buffer_ + size_, &connection, kIdSize);
    size_ += kIdSize;
  }
  ByteView take() { return {buffer_, std::exchange(size_, head_size_)}; }  // it lasts until the next add()

 private:
  uint8_t* buffer_;
  size_t head_size_;
  size_t size_;
};

// `visit` gets the kData events that it stands for, without their slot.
template <typename Visit>
void expand_multicast(ByteView data, Visit visit) {
  Reader reader(data);
  const ByteView payload = reader.raw(reader.fixed<uint32_t>());
  while (reader.remaining() >= MulticastWriter::kIdSize) {
    ConnectionId connection = 0;
    std::memcpy(&connection, reader.raw(MulticastWriter::kIdSize).data(), MulticastWriter::kIdSize);
    visit(Event{EventKind::kData, connection, payload});
  }
}

}  // namespace ccr
