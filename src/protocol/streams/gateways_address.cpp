// A workload with an address has one stream, which its primary's own thread serves. That is never silent, and
// is retired only when a forced recovery or a new address begins another.
#include "protocol/streams/gateways.h"

namespace ccr::protocol {

void Gateways::add_address(Time now) {
  address_id_ = address_stream_of(context_.record());
  for (auto& [id, gateway] : gateways_) {
    if (id == address_id_ || gateway.closing) continue;
    former_connections_.push_back(streams_.live().at(id).connections);
    retire(id, gateway, "the workload has a new address, or was recovered by force");
  }
  const auto [place, is_new] = gateways_.try_emplace(address_id_);
  Gateway& gateway = place->second;
  if (is_new) gateway.slot = next_slot_++;
  gateway.greeted = gateway.connected = gateway.accepted_term = true;
  gateway.heard = now;
  passed_over_.clear();
}

void Gateways::attach(AddressStream& address) {
  address_ = &address;
  Gateway& gateway = gateways_.at(address_id_);
  gateway.output_sent = address.output_end();
  for (const tcp::Table& former : std::exchange(former_connections_, {})) address.reset_peers_of(former);
  if (after_crash_) address.expect_resent_input();
  if (gateway.is_doubted) address.begin_probing();
  gateway.resent_until = address.resent_until();
}

void Gateways::take_address_input(Time now) {
  Gateway& gateway = gateways_.at(address_id_);
  for (const StreamBuffer& input = address_->unconsumed_input(); gateway.input.end() < input.end();) {
    gateway.input.push(input.piece_at(gateway.input.end()));
    gateway.sent_input = now;
  }
  gateway.resent_until = address_->resent_until();
  gateway.is_doubted &= address_->is_probing();
}

// The changes count what the guest has consumed by the end of this epoch, so they are part of it.
void Gateways::add_connection_changes(Index next, std::vector<StreamUpdate>& updates) {
  if (address_ == nullptr) return;
  Gateway& gateway = gateways_.at(address_id_);
  address_->on_consumed(gateway.consumed);
  tcp::Changes changes = address_->end_epoch(next);
  if (changes.bytes.empty() && !changes.mark) return;
  gateway.output_confirmed = changes.mark.value_or(gateway.output_confirmed);
  auto update = std::ranges::find(updates, address_id_, &StreamUpdate::gateway);
  if (update == updates.end()) update = updates.insert(update, {address_id_, gateway.slot, gateway.consumed});
  update->confirmed = gateway.output_confirmed;
  update->connections = Blob(std::move(changes.bytes));
}

Result<bool> Gateways::tick_address(bool may_release, Time now) {
  Gateway& gateway = gateways_.at(address_id_);
  gateway.heard = now;
  if (!may_release || address_ == nullptr) return false;
  address_->release(released_epoch_, now);
  if (gateway.output_sent >= gateway.being_sent.output) gateway.being_sent = gateway.released;
  while (gateway.output_sent < gateway.released.output) {
    if (address_->is_turn_over()) break;
    const Blob events = CCR_TRY(streams_.live().at(address_id_).output.read_at(gateway.output_sent));
    gateway.output_sent += address_->deliver(events.view());
  }
  if (gateway.output_sent >= gateway.released.output) gateway.being_sent = gateway.released;
  if (gateway.output_sent >= gateway.being_sent.output) {
    address_->end_release(gateway.being_sent.input);
  } else {
    address_->pause_release();
  }
  return gateway.output_sent < gateway.released.output;
}

}  // namespace ccr::protocol
