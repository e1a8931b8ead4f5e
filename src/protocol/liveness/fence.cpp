#include "protocol/liveness/fence.h"

#include "protocol/timing.h"

namespace ccr::protocol {

Tenure tenure_of(const Record& record) { return {generation_of(record), record.term, record.primary.id}; }

// A disk may have gone back to before some gateway came. And the clients of an address take no term.
Fence::Fence(const Context& context, const Streams& inherited, Time lease_end, bool is_from_disk,
             const Tenure& predecessor)
    : lease_end_(lease_end), knows_gateways_(!is_from_disk && !context.record().spec.has_address()) {
  if (context.record().spec.has_address()) {
    const Tenure own = tenure_of(context.record());
    const bool is_next = predecessor.generation == own.generation && predecessor.term + 1 == own.term;
    if (is_next && predecessor.primary != 0 && !is_from_disk) to_dismiss_ = predecessor;
    return;
  }
  for (const auto& [gateway, stream] : inherited.live()) {
    if (gateway == orphan_of(stream.slot) || gateway == kOutageMark) continue;
    unfenced_.insert(gateway);
    context.network.send(gateway, Lane::kGateway, Roster{context.record()});  // over its link to the standby
  }
}

void Fence::on_message(PeerId from, const Message& message, Time now) {
  if (std::holds_alternative<Input>(message)) unfenced_.erase(from);
  if (const auto* ack = std::get_if<Ack>(&message); ack != nullptr && ack->outwait_ns != 0) {
    const Duration left(std::min<uint64_t>(ack->outwait_ns, kLeaseOutwait.count()));
    lease_end_ = std::max(lease_end_, now + left);
  }
}

}  // namespace ccr::protocol
