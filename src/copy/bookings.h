// Books a primary's checkpoint and connections on its replicas' hosts, and turns their answers into what its
// clients may take. See journal/room-for-the-checkpoint.md. No I/O; it belongs to the copy's thread.
#pragma once

#include <map>

#include "protocol/messages.h"

namespace ccr::copy {

// A takeover makes each socket again, and must end within a second.
inline constexpr uint64_t kMostConnections = 8192;

// Primary to replica: keep room for this.
struct Booking {
  protocol::Term term = 0;
  uint64_t amount = 0;  // for a witness the checkpoint's bytes, and for a standby an address's connections
  protocol::Index from = 0;
};

// The answer: the most that its host could keep for this copy, with what is booked.
struct Room {
  uint64_t disk_bytes = UINT64_MAX;    // of a checkpoint
  uint64_t stored_bytes = UINT64_MAX;  // of slow peers' output, in memory
  uint64_t connections = UINT64_MAX;
};

// A kind of message that 0.6.0 does not know would close its link, so these reuse two that it ignores.
protocol::Message to_message(const Booking& booking);
protocol::Message to_message(const Room& room);
std::optional<Booking> booking_in(const protocol::Message& message);
std::optional<Room> room_in(const protocol::Message& message);

struct ClientLimits {
  uint64_t epoch_bytes = UINT64_MAX;        // of output. A callback that sends more is undone
  uint64_t unconfirmed_bytes = UINT64_MAX;  // the guest waits while its streams have more
  uint64_t stored_bytes = kGiB;             // as in tcp::Service, like the next
  uint64_t connections = kMostConnections;
};

class Bookings {
 public:
  // A disk with less has other trouble than slow clients, and gets another witness.
  static constexpr uint64_t kLeastDiskBytes = 16 * kMiB;

  // For each replica, every few milliseconds: what to send it, if anything. Then call `forget_the_others`.
  std::optional<Booking> next_for(const protocol::Member& replica, Booking needs, bool rests, Time now);
  void forget_the_others();
  void on_room(protocol::CopyId replica, const Room& room);

  ClientLimits limits(uint64_t bytes_in_records) const;  // a replica that has never answered sets none

 private:
  struct Account {
    Booking told;
    Time told_at{};
    Room room;
    bool is_current = false;
  };
  std::map<protocol::CopyId, Account> accounts_;
};

}  // namespace ccr::copy
