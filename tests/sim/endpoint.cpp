#include "tests/sim/endpoint.h"

namespace ccr::sim {
namespace {

constexpr Duration kDialTimeout = 500ms;
constexpr size_t kRecordBytes = 26;  // that TLS and the frame add

std::string describe(Message message) {
  static constexpr std::array kNames{
      "Heartbeat",   "Open",     "Append",  "Opened",     "Ack",      "Refusal",  "Ask",
      "Answer",      "Hello",    "Welcome", "Roster",     "Input",    "Output",   "Cadence",
      "Unreachable", "PoorPath", "Waits",   "KeepMirror", "Mirrored", "Draining", "Rest"};
  static_assert(kNames.size() == std::variant_size_v<Message>);
  std::string text = kNames.at(message.index());
  const auto add = Overloaded{
      [&](const std::integral auto& number) { text += fmt::format(" {}", number); },
      [&](const Entry& entry) { text += fmt::format(" entry {}", entry.position.index); },
      [&](const Blob& events) { text += fmt::format(" {} bytes", events.size()); },
      [](const auto&) {},
  };
  std::visit([&](auto& body) { std::apply([&](auto&... field) { (add(field), ...); }, body.fields()); },
             message);
  return text;
}

}  // namespace

size_t frame_bytes(const Message& message) {
  Bytes head;
  const ByteView body = encode_head(message, head);
  return head.size() + body.size();
}

const Tcp* Endpoint::inbound(PeerId peer, Lane lane) const {
  const auto line = lines_.find({peer, lane});
  return line == lines_.end() || line->second.socket == nullptr ? nullptr
                                                                : line->second.socket->other->tcp.get();
}

uint64_t Endpoint::arrived_packets(PeerId peer) const {
  uint64_t total = 0;
  for (const Lane lane : {Lane::kData, Lane::kControl}) {
    if (const Tcp* tcp = inbound(peer, lane)) total += tcp->arrived_packets();
  }
  return total;
}

uint64_t Endpoint::arrived_bytes(PeerId peer, Lane lane) const {
  const Tcp* tcp = inbound(peer, lane);
  return tcp == nullptr ? 0 : tcp->arrived_bytes();
}

uint64_t Endpoint::early_packets(PeerId peer) const {
  const Tcp* tcp = inbound(peer, Lane::kData);
  return tcp == nullptr ? 0 : tcp->early_packets();
}

bool Endpoint::vouches_for(PeerId peer) {
  const auto host = addresses_.find(peer);
  if (host == addresses_.end()) return false;
  if (host->second == &machine()) return true;
  const auto is_stuck = [this, peer] {
    const auto copy = switchboard_.listeners.find(peer);
    return copy != switchboard_.listeners.end() && copy->second->is_overdue(kOverdueAfter);
  };
  return beats_.try_emplace(*host, world_, *this, *host->second, is_stuck).first->second.vouch();
}

void Endpoint::connect(const Member& member) {
  addresses_[member.id] = switchboard_.machines.at(member.host);
}

void Endpoint::disconnect(PeerId peer) {
  addresses_.erase(peer);
  for (auto line = lines_.lower_bound({peer, Lane::kData});
       line != lines_.end() && line->first.first == peer;) {
    close(line->second);
    line = lines_.erase(line);
  }
}

void Endpoint::close(Line& line) {
  Socket* socket = std::exchange(line.socket, nullptr);
  if (socket == nullptr) return;
  socket->owner = nullptr;
  if (machine().powered) {
    transmit(*socket, Loss::kClosed);
  } else {
    if (socket->tcp) socket->tcp->stop();
    for (auto& [time, packet] : socket->sent) packet = Loss::kUnknown;
  }
}

void Endpoint::close_links() {
  for (auto& [key, line] : lines_) close(line);
  lines_.clear();
  addresses_.clear();
}

void Endpoint::change_id(PeerId id) {
  close_links();
  id_ = id;
}

void Endpoint::reset_links() {
  for (auto& [key, line] : lines_) {
    if (line.socket == nullptr || world_.random.one_in(2)) continue;
    for (Socket* socket : {line.socket, line.socket->other}) {
      const Loss loss = world_.random.one_in(2) ? Loss::kClosed : Loss::kUnknown;
      for (auto& [time, packet] : socket->sent) packet = loss;
      transmit(*socket, loss);
    }
  }
}

void Endpoint::send(PeerId to, Lane lane, const Message& message) {
  Line& line = lines_[{to, lane}];
  if (line.socket == nullptr && addresses_.contains(to) && line.redial.is_due(now()))
    line.socket = dial(to, lane);
  if (line.socket != nullptr) transmit(*line.socket, message);
}

Endpoint::Socket* Endpoint::dial(PeerId to, Lane lane) {
  Socket& near = sockets_.emplace_back(Socket{&machine(), this, nullptr, to, lane});
  near.other = &sockets_.emplace_back(Socket{addresses_.at(to), nullptr, &near, id_, lane});
  transmit(near, Dial{});
  return &near;
}

void Endpoint::transmit(Socket& from, Packet packet) {
  Machine& target = *from.other->machine;
  if (!from.tcp && has_wires_between(*from.machine, target))
    from.tcp = std::make_unique<Tcp>(world_, *from.machine, target, [&from] { lose(from, Loss::kUnknown); });
  if (!from.tcp) return propagate(from, std::move(packet));
  const Message* message = std::get_if<Message>(&packet);
  const size_t bytes = kRecordBytes + (message == nullptr ? 0 : frame_bytes(*message));
  from.tcp->send(bytes, [this, &from, packet = std::move(packet)] { propagate(from, packet); });
}

void Endpoint::propagate(Socket& from, Packet packet) {
  const Duration lag = from.other->machine == from.machine ? 0ns : from.machine->lag;
  const Duration delay = world_.random.between(20us, switchboard_.latency + lag) +
                         from.machine->distance_to(*from.other->machine);
  from.sent.emplace_back(world_.now() + delay, std::move(packet));
  if (from.sent.size() == 1) world_.after(delay, [this, &from] { carry(from); });
}

// Delivers the oldest packet, or tries again later.
void Endpoint::carry(Socket& from) {
  Socket& to = *from.other;
  const bool dials = std::holds_alternative<Dial>(from.sent.front().second);
  if (from.machine->refused.contains(to.machine)) {
    from.sent.clear();
    return lose(from, dials ? Loss::kGone : Loss::kClosed);
  }
  const bool reaches = dials ? from.machine->talks_to(*to.machine) : from.machine->reaches(*to.machine);
  const Message* message = std::get_if<Message>(&from.sent.front().second);
  const size_t largest = from.machine == to.machine ? SIZE_MAX : from.machine->largest_message;
  const bool is_too_large = largest != SIZE_MAX && message != nullptr && frame_bytes(*message) > largest;
  if (!reaches || is_too_large ||
      (from.machine != to.machine && (from.machine->queue || to.machine->queue))) {
    if (world_.now() - from.sent.front().first < (dials ? kDialTimeout : kLinkTimeout)) {
      return world_.after(world_.random.between(10ms, 200ms), [this, &from] { carry(from); });
    }
    from.sent.clear();
    return lose(from, Loss::kUnknown);
  }
  const Packet packet = std::move(from.sent.front().second);
  from.sent.pop_front();
  if (!from.sent.empty()) {
    const auto& [arrival, next] = from.sent.front();
    const Duration least =
        std::get_if<Append>(std::get_if<Message>(&next)) != nullptr ? to.machine->entry_time : 0ns;
    world_.after(std::max(arrival - world_.now(), least), [this, &from] { carry(from); });
  }
  arrive(to, packet);
}

void Endpoint::arrive(Socket& at, const Packet& packet) {
  if (at.machine->paused()) return at.machine->on_resume([this, &at, packet] { arrive(at, packet); });
  if (std::holds_alternative<Dial>(packet)) return answer_dial(at);
  if (const Loss* loss = std::get_if<Loss>(&packet)) return lose(at, *loss);
  if (at.owner == nullptr) return at.sent.empty() ? transmit(at, Loss::kClosed) : void();

  const auto& message = std::get<Message>(packet);
  if (world_.traces(Trace::kMessages)) {
    world_.trace("    {} > {} {}", at.other->machine->name(), at.machine->name(), describe(message));
  }
  at.owner->lines_[{at.peer, at.lane}].redial.on_open();
  at.owner->handle([&at, owner = at.owner, message] { owner->on_message(at.peer, at.lane, message); });
}

Endpoint* Endpoint::find_addressee(const Socket& at) const {
  const auto named = switchboard_.listeners.find(at.other->peer);
  if (named != switchboard_.listeners.end()) return named->second;
  if (!takes_any_copy(at.lane)) return nullptr;
  for (const auto& [id, copy] : switchboard_.listeners) {
    if (&copy->machine() == at.machine) return copy;
  }
  return nullptr;
}

void Endpoint::answer_dial(Socket& at) {
  at.owner = find_addressee(at);
  if (at.owner == nullptr) return transmit(at, Loss::kGone);
  Line& line = at.owner->lines_[{at.peer, at.lane}];
  at.owner->close(line);
  line.socket = &at;
}

void Endpoint::lose(Socket& socket, Loss loss) {
  if (socket.owner == nullptr) return;
  socket.owner->handle([&socket, loss] {
    Endpoint* owner = std::exchange(socket.owner, nullptr);
    if (owner == nullptr) return;
    Line& line = owner->lines_[{socket.peer, socket.lane}];
    line.socket = nullptr;
    line.redial.on_lost(loss == Loss::kGone, owner->now());
    owner->on_link_lost(socket.peer, socket.lane, loss);
  });
}

}  // namespace ccr::sim
