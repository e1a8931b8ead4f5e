#include "tests/sim/subnet.h"

#include "tests/sim/cluster.h"

namespace ccr::sim {
namespace {

using State = tcp::ModelTcp::State;

constexpr size_t kClients = 3;
constexpr size_t kNarrowBuffer = 4 * sizeof(Reply);
constexpr Duration kAskInterval = 2s;
constexpr uint16_t kFirstListener = 40000;

tcp::Ip clients_ip() { return tcp::Ip::parse("10.0.0.1").value(); }

}  // namespace

AddressStream::Peer Subnet::peer_of(ConnectionId dial) {
  return {clients_ip(), static_cast<uint16_t>(kFirstListener + (dial & ~kOutboundBit))};
}

Subnet::Subnet(Cluster& cluster) : cluster_(cluster), world_(cluster.world) {
  keep_trading();
  keep_asking();
}

// ---- The wire.

bool Subnet::join(Address& owner) {
  const auto is_beside = [&](const Address* other) { return &other->machine() == &owner.machine(); };
  if (std::ranges::any_of(owners_, is_beside)) return false;
  owners_.push_back(&owner);
  filters_[owner.machine().name()] = {&owner.machine(), owner.filter()};
  return true;
}

void Subnet::transmit(const Action& arrive) {
  Random& random = world_.random;
  if (random.below(100) < cluster_.shape.client_loss_percent) return;
  if (random.below(100) < cluster_.shape.client_loss_percent) {
    world_.after(random.between(0ms, 300ms), arrive);
    if (random.one_in(2)) return;
  }
  world_.after(50us, arrive);
}

void Subnet::claim(const Machine& machine) {
  transmit([this, &machine] { neighbour_ = &machine; });
}

// A paused or killed host's kernel answers too.
void Subnet::dismiss(const Tenure& predecessor, Address& successor) {
  if (loses_dismissals) return;
  transmit([this, predecessor, &successor] {
    for (const auto& [name, attached] : filters_) {
      const auto& [machine, filter] = attached;
      filter->is_dismissed |= machine->powered && filter->dismissible_as == predecessor;
      if (machine->powered && filter->is_dismissed)
        transmit([&successor, dismissed = *filter->dismissible_as] { successor.on_receipt(dismissed); });
    }
  });
}

void Subnet::keep_asking() {
  world_.after(kAskInterval, [this] {
    for (Address* owner : std::vector(owners_)) owner->ask();
    keep_asking();
  });
}

void Subnet::send_to_address(const tcp::Packet& packet) {
  if (packet.segment.header.flags == tcp::kSyn) wire_.on_syn(packet.segment);
  transmit([this, packet, to = neighbour_] {
    const auto owner = std::ranges::find(owners_, to, [](const Address* one) { return &one->machine(); });
    if (owner != owners_.end()) (*owner)->receive(packet);
  });
}

void Subnet::send_to_client(const tcp::Packet& packet, uint64_t generation) {
  const tcp::Header& header = packet.segment.header;
  if (world_.traces(Trace::kMessages))
    world_.trace("    to client {}: flags {:#x}, seq {}, ack {}, length {}", packet.segment.tuple.peer_port,
                 header.flags, header.seq, header.ack, header.length);
  if ((header.flags & tcp::kSyn) != 0) greeted_.emplace(packet.segment.tuple, generation);
  require(header.length == 0 || greeted_.contains({packet.segment.tuple, generation}),
          "a connection has outlived a forced recovery");
  const Result<> verdict = cluster_.observer.forced() ? Result<>() : wire_.judge(packet.segment);
  require(verdict.has_value(), "T1: {}", verdict ? "" : verdict.error().message);
  transmit([this, packet] { receive(packet); });
}

void Subnet::on_entry(const Position& position, const Streams& streams) {
  const auto found = streams.live().find(address_stream_of(Record()));
  if (position.ends_epoch != 0 && found != streams.live().end())
    unreleased_.try_emplace({position.index, position.checksum}, found->second);
}

void Subnet::on_release(const Position& position) {
  const auto found = unreleased_.find({position.index, position.checksum});
  if (found == unreleased_.end() || cluster_.observer.forced()) return;
  const Stream& stream = found->second;
  require(stream.output.begin() <= output_released_, "T4: output was dropped before its release");
  wire_.on_released(stream.connections, {});
  while (output_released_ < stream.output.end()) {
    const Blob events = stream.output.piece_at(output_released_);
    wire_.on_released({}, events.view());
    output_released_ += events.size();
  }
  unreleased_.erase(unreleased_.begin(), std::next(found));
}

// ---- The clients.

Subnet::Client& Subnet::add(const tcp::Tuple& tuple) {
  Random& random = world_.random;
  Client& client = clients_.emplace_back(tuple);
  const bool is_lossy = cluster_.shape.client_loss_percent > 0;  // no TCP repeats a reset unasked
  tcp::ModelTcp::Traits traits{.delays_acks = random.one_in(2), .keeps_alive = is_lossy};
  if (is_lossy && random.one_in(3)) {  // its output moves into its record
    traits.scale.reset();
    traits.receive_buffer = kNarrowBuffer;
    client.reads_from = world_.now() + random.between(0s, 5s);
  }
  client.tcp.emplace(tuple, random.one_in(2) ? random.next() : -random.below(50), traits,
                     std::bind_front(&Subnet::send_to_address, this));
  return client;
}

void Subnet::keep_trading() {
  world_.after(world_.random.between(100us, cluster_.shape.request_gap), [this] {
    if (cluster_.trading) send_request();
    keep_trading();
  });
}

void Subnet::send_request(Request::Effect effect) {
  Random& random = world_.random;
  if (clients_.size() < kClients) add({clients_ip(), ++last_port_, kPort}).tcp->connect(world_.now());
  const auto client = std::next(clients_.begin(), random.below(clients_.size()));
  if (client->tcp->state() == State::kEstablished && !client->is_closing) {
    client->tcp->write(std::array{byte_of({++client->sent, effect})}, world_.now());
    client->waiting_since.push_back(world_.now());
    client->is_poisoned |= effect != Request::Effect::kNone;
    client->is_closing = random.one_in(40);
    if (client->is_closing) client->tcp->shut_down(world_.now());
    if (random.one_in(100)) {
      client->tcp->send_reset();
      clients_.erase(client);
    }
  }
  tend();
}

bool Subnet::all_answered() const {
  return std::ranges::all_of(clients_, [](const Client& one) {
    return one.answered == one.sent && !one.is_closing && one.tcp->state() != State::kSynSent;
  });
}

void Subnet::receive(const tcp::Packet& packet) {
  const tcp::Tuple& tuple = packet.segment.tuple;
  auto client = std::ranges::find(clients_, tuple, &Client::tuple);
  if (client == clients_.end() && packet.segment.header.flags == tcp::kSyn) {
    const auto [first, is_new] = dialled_from_.try_emplace(tuple.peer_port, tuple.own_port);
    require(first->second == tuple.own_port || cluster_.observer.forced(),
            "R7: a connection was dialled twice");
    if (is_new && !world_.random.one_in(8)) {
      add(tuple);
      --client;
    }
  }
  if (client == clients_.end()) return refuse(packet.segment);
  client->tcp->receive(packet, world_.now());
  tend();
}

void Subnet::refuse(const tcp::Segment& segment) {
  const tcp::Header& header = segment.header;
  if ((header.flags & tcp::kRst) != 0) return;
  const tcp::Header of_syn{.ack = header.seq + 1, .flags = tcp::kRst | tcp::kAck};
  const tcp::Header of_other{.seq = header.ack, .flags = tcp::kRst};
  send_to_address({{segment.tuple, (header.flags & tcp::kAck) != 0 ? of_other : of_syn}, {}});
}

void Subnet::read(Client& client) {
  while (client.tcp->unread() >= sizeof(Reply)) {
    const auto reply = Reader(client.tcp->read(sizeof(Reply))).fixed<Reply>();
    cluster_.observer.check_reply(reply.step);
    require(cluster_.observer.follows(reply.step, std::exchange(client.last_step, reply.step)),
            "a connection has joined two histories");
    if (reply.number == 0) continue;
    require(reply.number == client.answered + 1, "R7: a client got reply {} in place of {}", reply.number,
            client.answered + 1);
    ++client.answered;
    cluster_.longest_wait = std::max(cluster_.longest_wait, world_.now() - client.waiting_since.front());
    client.waiting_since.pop_front();
    cluster_.last_reply = world_.now();
  }
}

void Subnet::check_end(const Client& client) {
  world_.trace("client {} has ended", client.tuple.peer_port);
  if (client.tcp->has_fin() && !cluster_.observer.forced()) {
    require(client.is_closing && client.answered == client.sent,
            "T3: client {} got an end before its replies", client.tuple.peer_port);
  } else if (!client.is_poisoned && cluster_.bad_luck == 0 && !cluster_.observer.forced()) {
    throw Violation(fmt::format("T3: the innocent client {} was reset", client.tuple.peer_port));
  }
}

void Subnet::tend() {
  const Time now = world_.now();
  Time due = Time::max();
  std::erase_if(clients_, [&](Client& client) {
    if (now >= client.tcp->due()) client.tcp->tick(now);
    const bool has_ended = client.tcp->has_fin() || client.tcp->state() == State::kReset;
    if (now >= client.reads_from || has_ended) read(client);
    if (has_ended) check_end(client);
    due = std::min({due, client.tcp->due(), client.reads_from > now ? client.reads_from : due});
    return has_ended;
  });
  if (due >= alarm_) return;
  world_.after((alarm_ = due) - now, [this, due] {
    if (due != alarm_) return;
    alarm_ = Time::max();
    tend();
  });
}

}  // namespace ccr::sim
