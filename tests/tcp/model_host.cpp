#include "tests/tcp/model_host.h"

#include <algorithm>

namespace ccr::protocol::tcp {
namespace {

constexpr size_t kSendBuffer = 100'000;
constexpr size_t kEpochsInFlight = 12;

}  // namespace

class ModelHost::ModelSocket final : public Socket {
 public:
  ModelSocket(ModelHost& host, ConnectionId connection, const Handshake& handshake, const Gate& gate)
      : id(connection),
        tcp(handshake.tuple, gate.first_unacked - 2,
            {.mss = handshake.mss, .delays_acks = host.random_() % 2 == 0},
            std::bind_front(&ModelSocket::leave, this)),
        host_(host),
        tuple_(handshake.tuple),
        gate_(gate) {
    CCR_CHECK(host_.sockets_.emplace(tuple_, this).second);
    tcp.repair(gate, host_.now_);
  }
  ~ModelSocket() override { host_.sockets_.erase(tuple_); }

  Gate& gate() override { return gate_; }
  uint64_t count_unacknowledged() override { return tcp.unacknowledged(); }

  Transfer read(std::span<uint8_t> into) override {
    const Bytes bytes = tcp.read(into.size());
    std::ranges::copy(bytes, into.begin());
    if (!bytes.empty() || tcp.has_fin()) return {bytes.size()};
    if (!has_failed()) return {.error = EAGAIN};
    return {.error = std::exchange(has_told_error_, true) ? 0 : ECONNRESET};  // as Linux does
  }

  Transfer write(ByteView bytes) override {
    if (has_failed()) return {.error = std::exchange(has_told_error_, true) ? EPIPE : ECONNRESET};
    const size_t count = std::min(bytes.size(), kSendBuffer - tcp.unacknowledged());
    tcp.write(bytes.first(count), host_.now_);
    is_full = count < bytes.size();
    return {count, count == 0 ? EAGAIN : 0};
  }

  bool has_failed() const { return tcp.state() == ModelTcp::State::kReset; }
  bool has_room() const { return tcp.unacknowledged() < kSendBuffer / 2; }

  const ConnectionId id;
  ModelTcp tcp;
  bool has_event = false;
  bool is_full = false;

 private:
  void leave(Packet packet) {
    gate_.kernel_unacked = tcp.first_unacked();
    if (pass_leaving(&gate_, &packet.segment.header, host_.now_.time_since_epoch() / 1ns) != kSwallow)
      host_.wire_.send(std::move(packet));
  }

  ModelHost& host_;
  const Tuple tuple_;
  Gate gate_;
  bool has_told_error_ = false;
};

ModelHost::ModelHost(const TestCheckpoint& checkpoint, Wire wire, uint64_t seed, const Time& now)
    : wire_(std::move(wire)), random_(seed), now_(now) {
  service_.emplace(static_cast<Kernel&>(*this), guest_, checkpoint.table, 1460, now);
  guest_.inherit(*service_, checkpoint);
}

// Half of the sequence numbers soon wrap.
uint64_t ModelHost::random() { return random_() % 2 == 0 ? random_() : -(random_() % 5000); }

Result<std::unique_ptr<Socket>> ModelHost::open_socket(ConnectionId id, const Handshake& handshake,
                                                       const Gate& gate) {
  return std::make_unique<ModelSocket>(*this, id, handshake, gate);
}

void ModelHost::send(const Segment& segment, Recipient /*recipient*/) {
  wire_.send({segment, Bytes(segment.header.length)});
}

void ModelHost::receive(Packet packet) {
  if (!is_started_) return;
  const Segment original = packet.segment;
  const auto found = sockets_.find(original.tuple);
  const Verdict verdict = found == sockets_.end()
                              ? kSwallowAndTell
                              : pass_arriving(&found->second->gate(), &packet.segment.header);
  const bool is_told = verdict == kPassAndTell || verdict == kSwallowAndTell;
  if (is_told && std::cmp_greater_equal(random_() % 100, captures_lost_percent))
    captures_.push_back(original);
  if (verdict == kSwallow || verdict == kSwallowAndTell) return;
  ModelSocket& socket = *found->second;
  const auto look = [&] {
    return std::tuple(socket.tcp.arrived(), socket.tcp.has_fin(), socket.has_failed());
  };
  const auto before = look();
  socket.tcp.receive(packet, now_);
  socket.has_event |= look() != before || (socket.has_room() && std::exchange(socket.is_full, false));
}

void ModelHost::tick_kernel() {
  for (const auto& [tuple, socket] : sockets_) socket->tcp.tick(now_);
}

void ModelHost::close_sockets() {
  for (const auto& [tuple, socket] : sockets_) socket->tcp.send_reset();
}

void ModelHost::ask() {
  if (!is_started_) return;
  service_->on_asked({});
  due_ = now_;
}

void ModelHost::run() {
  for (const Segment& segment : std::exchange(captures_, {})) {
    service_->on_segment(segment, due_ = now_);
  }
  for (auto next = sockets_.begin(); next != sockets_.end();) {
    ModelSocket& socket = *next++->second;
    if (!std::exchange(socket.has_event, false)) continue;
    service_->on_socket_ready(socket.id, socket.tcp.unread() > 0, socket.has_room(), socket.tcp.has_fin(),
                              socket.has_failed(), due_ = now_);
  }
  if (now_ >= due_) due_ = service_->tick(now_);
}

std::optional<TestEntry> ModelHost::close_epoch_if_wanted() {
  const bool is_wanted = !has_closed_epoch_ || guest_.has_work() || service_->wants_commit(now_);
  if (!is_wanted || guest_.epochs_in_flight() == kEpochsInFlight) return std::nullopt;
  has_closed_epoch_ = true;
  due_ = now_;
  return guest_.close_epoch(now_);
}

void ModelHost::release_epoch(Time lease) {
  guest_.release_epoch(now_);
  service_->set_lease(lease_ = lease);
  if (!std::exchange(is_started_, true)) service_->start(now_);
  due_ = now_;
}

}  // namespace ccr::protocol::tcp
