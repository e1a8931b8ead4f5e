// How a Copy books room on its replicas' hosts as a primary, and gives it on its own as a replica.
#include "copy/copy.h"
#include "protocol/streams/checkpoint_size.h"

namespace ccr::copy {
namespace {

constexpr Duration kBookingInterval = 2ms;
constexpr Duration kFullIsNewsAfter = 1min;

}  // namespace

Room Copy::room(const Booking& booking) {
  Room room;
  if (disk_ != nullptr) {
    disk_->store()->book_checkpoint(booking.from, booking.amount);
    room.disk_bytes = services_.disk->room_for_checkpoint();
    checkpoint_memory_ =
        services_.memory.book_output(spec_.id, booking.amount * (MemoryBudget::kOutputCopies / 2));
  } else {
    descriptors_.book(booking.amount);
    room.connections = descriptors_.most();
  }
  if (spec_.has_address()) room.stored_bytes = services_.memory.room_for_output(spec_.id);
  return room;
}

// Returns whether it was one of these two.
bool Copy::on_room_message(protocol::PeerId from, protocol::Lane lane, const protocol::Message& message) {
  if (const std::optional<Room> answer = room_in(message)) {
    bookings_.on_room(from, *answer);
    next_booking_ = {};
    return true;
  }
  const std::optional<Booking> booking = booking_in(message);
  if (booking && node_->replica() != nullptr && booking->term >= node_->record().term)
    peers_.send(from, lane, to_message(room(*booking)));
  return booking.has_value();
}

void Copy::book_room(Time now) {
  protocol::Primary* leading = primary();
  if (leading == nullptr) {
    if (!has_booked_sockets_) return;
    has_booked_sockets_ = leader_->count_sockets().has_value();  // they may await a restart
    return descriptors_.book(leader_->count_sockets().value_or(0));
  }
  if (now < next_booking_ || leading->stopping()) return;
  next_booking_ = now + kBookingInterval;
  const std::optional<uint64_t> sockets = leader_->count_sockets();
  if (sockets) descriptors_.book(*sockets);
  has_booked_sockets_ = true;

  const uint64_t checkpoint_bytes = protocol::checkpoint_size(leading->streams());
  const bool may_rest = node_->rests() && descriptors_.count() < limits_.connections;
  for (const protocol::Follower& follower : leading->replicas().followers()) {
    const protocol::Member& replica = follower.member();
    const bool is_witness = replica.role == protocol::Role::kWitness;
    if (follower.is_broken() || (!is_witness && !spec_.has_address())) continue;
    const Booking needs{leading->term(), is_witness ? checkpoint_bytes : descriptors_.count(),
                        leading->log().last().index};
    if (const std::optional<Booking> booking = bookings_.next_for(replica, needs, may_rest, now))
      peers_.send(replica.id, protocol::Lane::kControl, to_message(*booking));
  }
  bookings_.forget_the_others();

  limits_ = bookings_.limits(protocol::bytes_in_records(leading->streams()));
  leading->set_most_unconfirmed_bytes(limits_.unconfirmed_bytes);
  if (!sockets) return;
  const uint64_t standbys_most = limits_.connections;
  limits_.connections = std::min(standbys_most, descriptors_.most());
  if (*sockets < limits_.connections || now < next_news_of_full_) return;
  next_news_of_full_ = now + kFullIsNewsAfter;
  note(fmt::format("refusing new clients: it has {} connections, and {}", *sockets,
                   limits_.connections == kMostConnections ? "no address takes more"
                   : limits_.connections < standbys_most
                       ? "its host may open too few files for more"
                       : "its standby's host may open too few files for more"));
}

}  // namespace ccr::copy
