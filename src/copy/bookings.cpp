#include "copy/bookings.h"

#include <algorithm>

namespace ccr::copy {
namespace {

constexpr uint64_t kStepBytes = 2 * kMiB;  // a witness's least reserve covers the rest
constexpr Duration kChangeInterval = 10ms;
constexpr Duration kRepeatInterval = 250ms;

}  // namespace

protocol::Message to_message(const Booking& booking) {
  return protocol::KeepMirror{.term = booking.term, .serial = booking.amount, .base = booking.from};
}

protocol::Message to_message(const Room& room) {
  return protocol::Mirrored{.serial = room.disk_bytes, .id = room.stored_bytes, .held = room.connections};
}

std::optional<Booking> booking_in(const protocol::Message& message) {
  const auto* carrier = std::get_if<protocol::KeepMirror>(&message);
  if (carrier == nullptr) return std::nullopt;
  return Booking{carrier->term, carrier->serial, carrier->base};
}

std::optional<Room> room_in(const protocol::Message& message) {
  const auto* carrier = std::get_if<protocol::Mirrored>(&message);
  if (carrier == nullptr) return std::nullopt;
  return Room{carrier->serial, carrier->id, carrier->held};
}

// Entries follow at once, so a checkpoint that has grown cannot wait.
std::optional<Booking> Bookings::next_for(const protocol::Member& replica, Booking needs, bool rests,
                                          Time now) {
  Account& account = accounts_[replica.id];
  account.is_current = true;
  const bool is_witness = replica.role == protocol::Role::kWitness;
  if (is_witness) needs.amount -= needs.amount % kStepBytes;
  const Booking& told = account.told;
  const Duration age = now - account.told_at;
  const bool is_due = needs.term != told.term || (is_witness && needs.amount > told.amount) ||
                      (needs.amount != told.amount && age >= kChangeInterval) ||
                      (!rests && age >= kRepeatInterval);
  if (!is_due) return std::nullopt;
  account.told_at = now;
  return account.told = needs;
}

void Bookings::forget_the_others() {
  std::erase_if(accounts_, [](const auto& one) { return !one.second.is_current; });
  for (auto& [id, account] : accounts_) account.is_current = false;
}

void Bookings::on_room(protocol::CopyId replica, const Room& room) {
  if (const auto found = accounts_.find(replica); found != accounts_.end()) found->second.room = room;
}

// Slow readers leave half for others' epochs.
ClientLimits Bookings::limits(uint64_t bytes_in_records) const {
  ClientLimits limits;
  uint64_t disk_bytes = UINT64_MAX;
  for (const auto& [id, account] : accounts_) {
    disk_bytes = std::min(disk_bytes, std::max(account.room.disk_bytes, kLeastDiskBytes));
    limits.stored_bytes = std::min({limits.stored_bytes, account.room.stored_bytes, disk_bytes / 2});
    limits.connections = std::min(limits.connections, account.room.connections);
  }
  limits.epoch_bytes = std::max(disk_bytes - std::min(disk_bytes / 2, bytes_in_records), kLeastDiskBytes);
  limits.unconfirmed_bytes = std::max(disk_bytes / 4, kLeastDiskBytes / 2);
  return limits;
}

}  // namespace ccr::copy
