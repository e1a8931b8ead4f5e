#include "peers/peers.h"

#include <spdlog/spdlog.h>

#include "peers/prober.h"
#include "peers/refusals.h"
#include "protocol/streams/gateway_stream.h"

namespace ccr::peers {
namespace {

using protocol::Loss;

// The protocol's own windows keep queues far below this. It only stops a peer that never reads.
constexpr size_t kMaxQueuedBytes = 32 * kMiB;
constexpr Duration kWarningInterval = 10s;

Loss loss_of(const net::Closed& closed) {
  switch (closed.cause) {
    case net::Closed::Cause::kRefused:
    case net::Closed::Cause::kRejected:
      return Loss::kGone;
    case net::Closed::Cause::kPeerClosed:
      return Loss::kClosed;
    default:
      return Loss::kUnknown;
  }
}

}  // namespace

nlohmann::json Greeting::to_json() const {
  nlohmann::json hello{{"purpose", kPurpose}, {"from", from}, {"to", to}, {"lane", lane}};
  if (workload) hello["workload"] = *workload;
  return hello;
}

Greeting Greeting::from_json(const nlohmann::json& hello) {
  Greeting greeting{hello.at("from"), hello.at("to"), hello.at("lane")};
  if (hello.contains("workload")) greeting.workload = hello.at("workload").get<protocol::WorkloadId>();
  return greeting;
}

Peers::Peers(net::Loop& loop, const net::Security& security, PeerId self, Handlers handlers, Prober* prober,
             std::optional<protocol::WorkloadId> workload)
    : loop_(loop),
      security_(security),
      self_(self),
      handlers_(std::move(handlers)),
      prober_(prober),
      workload_(workload) {}

void Peers::join(LocalNetwork& network, const std::string& own_address) {
  const Result<net::Address> address = net::Address::parse(own_address);
  if (!address) return;
  local_network_ = &network;
  own_address_ = *address;
  listener_ =
      network.listen(self_, [this, mailbox = loop_.mailbox()](PeerId from, Lane lane, LocalLink link) {
        mailbox.post([this, from, lane, link = std::move(link)]() mutable {
          use_local_link(from, lane, std::move(link));
        });
      });
}

void Peers::accept(const Greeting& greeting, net::Incoming incoming) {
  Line& line = peers_[greeting.from].lines[greeting.lane];
  line.local = {};
  line.was_accepted = true;
  line.link = net::Link::accept(loop_, std::move(incoming), handlers_for(greeting.from, greeting.lane));
}

void Peers::use_local_link(PeerId peer, Lane lane, LocalLink link) {
  Line& line = peers_[peer].lines[lane];
  line.link = {};
  line.local = std::move(link);
  line.redial.on_open();
  line.local.start(loop_, {[this, peer, lane](const protocol::Message& message) {
                             handlers_.on_message(peer, lane, message, 0);
                           },
                           [this, peer, lane] { lose(peer, lane, Loss::kClosed); }});
}

// Only its host can say that a copy is gone, so one that does not listen here is dialed as any other is.
void Peers::dial(PeerId to, Lane lane, const net::Address& address, Line& line) {
  if (address == own_address_ && to != self_) {
    if (LocalLink link = local_network_->dial(self_, to, lane))
      return use_local_link(to, lane, std::move(link));
  }
  const Greeting greeting{self_, to, lane, lane == protocol::kInquiryLane ? workload_ : std::nullopt};
  line.was_accepted = false;
  line.link = net::Link::dial(loop_, security_, address, greeting.to_json(), handlers_for(to, lane));
}

void Peers::change_id(PeerId self) {
  self_ = self;
  peers_.clear();
}

uint64_t Peers::sent_bytes(PeerId peer) const {
  const auto found = peers_.find(peer);
  if (found == peers_.end()) return 0;
  uint64_t total = found->second.earlier_sent_bytes;
  for (const auto& [lane, line] : found->second.lines) total += line.link.sent_bytes();
  return total;
}

uint64_t Peers::arrived_packets(PeerId peer) const {
  const auto found = peers_.find(peer);
  if (found == peers_.end()) return 0;
  uint64_t total = 0;
  for (const auto& [lane, line] : found->second.lines) {
    if (lane != Lane::kProbe) total += line.link.arrived_packets() + line.local.arrived_messages();
  }
  return total;
}

uint64_t Peers::arrived_bytes(PeerId peer, Lane lane) const {
  const auto found = peers_.find(peer);
  if (found == peers_.end() || !found->second.lines.contains(lane)) return 0;
  return found->second.lines.at(lane).link.arrived_bytes();
}

uint64_t Peers::early_packets(PeerId peer) const {
  const auto found = peers_.find(peer);
  if (found == peers_.end() || !found->second.lines.contains(Lane::kData)) return 0;
  return found->second.lines.at(Lane::kData).link.early_packets();
}

protocol::PathState Peers::path_to(PeerId peer) {
  const auto found = peers_.find(peer);
  if (prober_ == nullptr || found == peers_.end() || !found->second.address ||
      found->second.address == own_address_)
    return protocol::PathState::kClear;
  return prober_->path_to(*found->second.address);
}

bool Peers::vouches_for(PeerId peer) {
  const auto found = peers_.find(peer);
  if (beats_ == nullptr || found == peers_.end() || !found->second.address) return false;
  if (found->second.address == own_address_) return true;
  if (!sleeper_) sleeper_ = std::make_shared<Beats::Sleeper>(self_, loop_.mailbox(), own_address_);
  const auto data = found->second.lines.find(Lane::kData);
  const bool peer_dials = data != found->second.lines.end() && data->second.was_accepted;
  return beats_->vouch_for(*found->second.address, peer, peer_dials, sleeper_);
}

void Peers::connect(const protocol::Member& member) {
  const Result<net::Address> address = net::Address::parse(member.address);
  if (!address) return;
  Peer& peer = peers_[member.id];
  if (peer.address && peer.address != *address) peer = {};  // a copy of its folder may answer at the old one
  peer.address = *address;
}

void Peers::disconnect(PeerId peer) { peers_.erase(peer); }

void Peers::send(PeerId to, Lane lane, const protocol::Message& message) {
  const auto peer = peers_.find(to);
  if (peer == peers_.end()) return;
  Line& line = peer->second.lines[lane];
  if (!line.link && !line.local) {
    if (!peer->second.address || !line.redial.is_due(Clock::now())) return;
    if (line.was_refused && !Refusals::of_this_process().take_turn(*peer->second.address, Clock::now()))
      return;
    dial(to, lane, *peer->second.address, line);
  }
  if (line.local) {
    if (line.local.queued_bytes() <= kMaxQueuedBytes) line.local.send(message);
    return;
  }
  if (line.link.queued_bytes() > kMaxQueuedBytes) return;
  scratch_.clear();
  const ByteView body = protocol::encode_head(message, scratch_);
  line.link.send({scratch_, body});
}

net::Link::Handlers Peers::handlers_for(PeerId peer, Lane lane) {
  return {
      .on_closed =
          [this, peer, lane](const net::Closed& closed) {
            log_end(peer, closed);
            note_dial(peer, lane, closed.cause == net::Closed::Cause::kRefused);
            lose(peer, lane, loss_of(closed));
          },
      .on_open =
          [this, peer, lane] {
            peers_[peer].lines[lane].redial.on_open();
            note_dial(peer, lane, false);
          },
      .on_owned_frame =
          [this, peer, lane](const Blob& frame) {
            const Result<protocol::Message> message = protocol::decode_shared(frame);
            if (message) return handlers_.on_message(peer, lane, *message, frame.size());
            spdlog::warn("dropped the link to {:016x}: {}", peer, message.error().message);
            lose(peer, lane, Loss::kUnknown);
          },
  };
}

void Peers::note_dial(PeerId peer, Lane lane, bool was_refused) {
  Peer& known = peers_[peer];
  const bool had_been = std::exchange(known.lines[lane].was_refused, was_refused);
  if (!known.address) return;
  if (was_refused) Refusals::of_this_process().add(*known.address, Clock::now());
  if (had_been && !was_refused) Refusals::of_this_process().forget(*known.address);
}

// Peers die and links time out, and the protocol reports what follows. Other errors need an operator.
void Peers::log_end(PeerId peer, const net::Closed& closed) {
  const Time now = Clock::now();
  using enum net::Closed::Cause;
  const bool warns = (closed.cause == kError || closed.cause == kWrongSecret) && now >= next_warning_;
  if (warns) next_warning_ = now + kWarningInterval;
  spdlog::log(warns ? spdlog::level::warn : spdlog::level::debug, "the link to {:016x} ended: {}", peer,
              closed.message);
}

void Peers::lose(PeerId peer, Lane lane, Loss loss) {
  Peer& known = peers_[peer];
  Line& line = known.lines[lane];
  known.earlier_sent_bytes += line.link.sent_bytes();
  line.link = {};
  line.local = {};
  line.redial.on_lost(loss == Loss::kGone, Clock::now());
  if (!known.address) {
    known.lines.erase(lane);
    if (known.lines.empty()) peers_.erase(peer);
  }
  handlers_.on_lost(peer, lane, loss);
}

}  // namespace ccr::peers
