#include "tests/tcp/world.h"

#include <algorithm>

namespace ccr::protocol::tcp {
namespace {

using State = ModelTcp::State;

constexpr Duration kStep = 1ms;
constexpr Duration kLease = 60ms;
constexpr Duration kNeighbourRefresh = 2s;
constexpr uint16_t kFirstPeerPort = 2000;
const Ip kPeersIp = Ip::parse("10.0.0.1").value();

}  // namespace

uint64_t ModelPeer::expected_echo() const {
  const bool is_short =
      tuple.own_port == kShortPort || tuple.own_port == kSinkPort || tuple.own_port == kResetPort;
  return is_short ? std::min(habits.total, kShortBytes) : habits.total;
}

World::World(uint64_t seed) : random_(seed) { start_primary(); }

void World::note(const Result<>& result) {
  if (verdict_ && !result) verdict_ = fail("at {} ms: {}", (now_ - Time(1h)) / 1ms, result.error().message);
}

void World::start_primary() {
  const uint64_t term = ++term_;
  Primary& primary = primaries_.emplace_back(Primary{.term = term});
  const auto send = [this](const Packet& packet) {
    note(observer_.judge(packet.segment));
    if (records) said.push_back(packet.segment);
    transmit([this, packet] { receive_at_peer(packet); });
  };
  const auto claim = [this, term, &primary] {
    if (now_ >= primary.host->lease()) note(fail("the address was claimed without a lease"));
    transmit([this, term] { neighbour_ = term; });
  };
  primary.host = std::make_unique<ModelHost>(
      checkpoint, ModelKernel::Wire{send, claim, std::bind_front(&World::recall, this, term)}, random_(),
      now_);
  primary.host->service().set_standing_bytes(conditions.standing_bytes);
  if (conditions.gathers) {
    primary.host->service().set_gathering(true);
    primary.gathers_until = now_ + 1s;
  }
  if (term > 1) commits_from_ = std::max(commits_from_, now_ + kLease);
  if (std::exchange(has_gone_back_, false)) return;
  primary.host->listen();
  if (term > 1) transmit([this, term] { neighbour_ = term; });
}

void World::fail_over(Fault fault, Duration notice) {
  if (successor_due_ != Time::max()) return;
  Primary& primary = primaries_.back();
  if (fault == Fault::kKill) primary.host->kernel().close_sockets();
  if (fault == Fault::kFreeze) primary.runs_from = now_ + notice + 1ms * random(1000);
  primary.ends = fault == Fault::kKill || fault == Fault::kPowerCut ? now_ : now_ + notice + 3s;
  primary.keeps_until = fault == Fault::kKill ? now_ + notice + 3s : primary.ends;
  successor_due_ = now_ + notice;
}

void World::recall(uint64_t asker) {
  for (const Primary& keeper : primaries_) {
    if (keeper.term == asker || now_ >= keeper.keeps_until) continue;
    for (const Packet& packet : keeper.host->kernel().give_back(asker)) {
      transmit([this, asker, packet] {
        for (Primary& primary : primaries_) {
          if (primary.term == asker && now_ < primary.ends) primary.host->receive(packet);
        }
      });
    }
  }
}

void World::restore(const TestCheckpoint& backup) {
  CCR_CHECK(unreleased_.empty());
  checkpoint = backup;
  has_gone_back_ = true;
  observer_.go_back_to(backup.table);
}

void World::make_socket(ModelPeer& peer) {
  const uint32_t first = random(2) == 0 ? random_() : -random(5000);
  peer.tcp.emplace(peer.tuple, first, peer.habits.traits,
                   [this](const Packet& packet) { send_to_address(packet); });
}

ModelPeer& World::connect(uint16_t port, const ModelPeer::Habits& habits, uint16_t from_port) {
  const Tuple tuple{kPeersIp,
                    from_port != 0 ? from_port : static_cast<uint16_t>(kFirstPeerPort + peers_.size()), port};
  std::erase_if(peers_, [&](const ModelPeer& peer) { return peer.tuple == tuple; });
  ModelPeer& peer = peers_.emplace_back(ModelPeer{tuple, habits});
  make_socket(peer);
  peer.tcp->connect(now_);
  return peer;
}

ModelPeer& World::await_dial(const ModelPeer::Habits& habits) {
  const auto port = static_cast<uint16_t>(kFirstPeerPort + peers_.size());
  primaries_.back().host->guest().dial(kPeersIp, port);
  return peers_.emplace_back(ModelPeer{{kPeersIp, port}, habits});
}

void World::transmit(std::function<void()> arrive) {
  if (std::cmp_less(random(100), conditions.loss_percent)) return;
  if (std::cmp_less(random(100), conditions.late_percent)) {
    in_flight_.emplace(now_ + 1ms * random(300), arrive);
    if (random(2) == 0) return;
  }
  in_flight_.emplace(now_ + kStep, std::move(arrive));
}

void World::send_from_nowhere(const Segment& segment) {
  send_to_address({segment, Bytes(segment.header.length)});
}

void World::send_to_address(const Packet& packet) {
  if (packet.segment.header.flags == kSyn) observer_.on_syn(packet.segment);
  const bool goes_astray = std::cmp_less(random(100), conditions.astray_percent);
  transmit([this, packet, goes_astray, to = neighbour_] {
    for (Primary& primary : primaries_) {
      if (primary.term != to && !(goes_astray && primary.term < to)) continue;
      now_ < primary.ends ? primary.host->receive(packet) : primary.host->kernel().keep(packet);
    }
  });
}

void World::receive_at_peer(const Packet& packet) {
  const Tuple& tuple = packet.segment.tuple;
  for (ModelPeer& peer : peers_) {
    if (!peer.tcp && packet.segment.header.flags == kSyn && peer.tuple.peer_port == tuple.peer_port) {
      peer.tuple = tuple;
      make_socket(peer);
    }
    if (peer.tuple == tuple) peer.tcp->receive(packet, now_);
  }
}

void World::commit(Primary& primary) {
  if (now_ < commits_from_) return;
  const bool is_heard = primary.term == term_ && primary.ends == Time::max();
  for (Epoch& epoch : primary.epochs) {
    if (epoch.index != 0) continue;
    if (!is_heard || now_ < epoch.arrives) break;
    checkpoint.apply(epoch.entry);
    change_bytes += epoch.entry.changes.bytes.size();
    unreleased_.push_back(epoch.entry);
    epoch.index = ++applied_;
  }
  for (; now_ >= primary.runs_from && !primary.epochs.empty(); primary.epochs.pop_front()) {
    const Epoch& epoch = primary.epochs.front();
    if (epoch.index == 0 || now_ < epoch.is_answered) break;
    for (; applied_ - unreleased_.size() < epoch.index; unreleased_.pop_front())
      observer_.on_released(unreleased_.front());
    primary.host->release_epoch(epoch.closed + kLease);
  }
}

void World::step(Primary& primary) {
  ModelHost& host = *primary.host;
  host.kernel().captures_lost_percent = conditions.loss_percent;
  host.service().set_most_connections(conditions.most_connections);
  host.service().set_standing_bytes(conditions.standing_bytes);
  host.guest().set_asleep(is_asleep_);
  host.kernel().tick();
  commit(primary);
  if (now_ < primary.runs_from) return;
  if (now_ >= primary.gathers_until) {
    primary.gathers_until = Time::max();
    host.service().set_gathering(false);
  }
  host.run();
  if (std::optional<TestEntry> entry = host.close_epoch_if_wanted()) {
    const Duration delay = 1ms * random(conditions.longest_commit / 1ms + 1);
    queue_ends_ = std::max(queue_ends_, now_) + conditions.time_per_byte * std::ssize(entry->output);
    primary.epochs.push_back({std::move(*entry), now_, queue_ends_ + delay / 2, queue_ends_ + delay});
  }
}

void World::step(ModelPeer& peer) {
  if (!peer.tcp) return;
  peer.tcp->tick(now_);
  if (!peer.is_done() && peer.tcp->arrived() == peer.expected_echo()) peer.outstayed += kStep;
  if (now_ >= peer.habits.reads_from && peer.tcp->unread() > 0) {
    for (const uint8_t byte : peer.tcp->read(SIZE_MAX)) {
      if (byte != byte_at(peer.tuple.peer_port, peer.received++))
        return note(fail("byte {} of peer {} is wrong", peer.received - 1, peer.tuple.peer_port));
    }
  }
  if (peer.tcp->state() != State::kEstablished || now_ < peer.next_message) return;
  if (peer.sent < peer.habits.total) {
    Bytes message(std::min<uint64_t>(peer.habits.message, peer.habits.total - peer.sent));
    for (uint8_t& byte : message) byte = byte_at(peer.tuple.peer_port, peer.sent++);
    peer.tcp->write(message, now_);
    peer.next_message = now_ + peer.habits.interval;
  } else if (now_ >= peer.habits.shuts_down_from && !std::exchange(peer.has_shut_down, true)) {
    peer.tcp->shut_down(now_);
  }
}

void World::step() {
  now_ += kStep;
  for (; !in_flight_.empty() && in_flight_.begin()->first <= now_; in_flight_.erase(in_flight_.begin()))
    in_flight_.begin()->second();
  if (now_ >= successor_due_) {
    successor_due_ = Time::max();
    start_primary();
  }
  std::erase_if(primaries_, [this](const Primary& primary) {
    return now_ >= primary.keeps_until && primary.term != term_;
  });
  const bool is_asked = now_ >= next_question_;
  if (is_asked) next_question_ = now_ + kNeighbourRefresh;
  for (Primary& primary : primaries_) {
    if (now_ >= primary.ends) continue;
    if (is_asked) primary.host->ask();
    step(primary);
  }
  for (ModelPeer& peer : peers_) step(peer);
}

bool World::run_until(const std::function<bool()>& condition, Duration patience) {
  for (const Time deadline = now_ + patience; !condition(); step()) {
    if (now_ >= deadline || !verdict_) return false;
  }
  return true;
}

void World::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

Result<> World::judge_end(const ModelPeer& peer) const {
  const uint16_t port = peer.tuple.own_port;
  const uint16_t name = peer.tuple.peer_port;
  if (!peer.is_done())
    return fail("peer {} of port {} hangs, with {} of {} bytes", name, port, peer.received,
                peer.expected_echo());
  if (port == kClosedPort || port == kResetPort) {
    if (peer.tcp->state() == State::kReset && !peer.tcp->has_fin()) return {};
    return fail("peer {} was not reset", name);
  }
  if (peer.received != peer.expected_echo() || !peer.tcp->has_fin())
    return fail("peer {} of port {} has ended with {} of {} bytes", name, port, peer.received,
                peer.expected_echo());
  const bool wrote_too_late =
      port == kShortPort && peer.tcp->state() == State::kReset && peer.outstayed >= 5s;
  if (observer_.consumed(peer.tuple) != peer.habits.total && !wrote_too_late)
    return fail("the guest has consumed {} bytes of peer {}'s {}", observer_.consumed(peer.tuple), name,
                peer.habits.total);
  return {};
}

Result<> World::finish() {
  is_asleep_ = false;
  const auto is_ended = [](const ModelPeer& peer) {
    return peer.tcp ? peer.is_done() && peer.tcp->unread() == 0
                    : true;  // a dial may have died with its epoch
  };
  const auto is_empty = [&] {
    return successor_due_ == Time::max() && checkpoint.table.records().empty() && checkpoint.output.empty() &&
           service().count_records() == 0 && std::ranges::all_of(peers_, is_ended);
  };
  run_for(1s);
  const bool has_emptied = run_until(is_empty, 100s);
  for (const ModelPeer& peer : peers_) {
    if (peer.tcp) note(judge_end(peer));
  }
  for (const auto& [id, record] : checkpoint.table.records()) {
    note(fail("the record of peer {} stays in phase {}", record.handshake.tuple.peer_port,
              static_cast<int>(record.status.phase)));
  }
  if (!has_emptied) note(fail("something is never forgotten"));
  return verdict_;
}

}  // namespace ccr::protocol::tcp
