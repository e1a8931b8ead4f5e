#include "tests/tcp/model_kernel.h"

#include <algorithm>

namespace ccr::protocol::tcp {
namespace {

constexpr size_t kSendBuffer = 100'000;

}  // namespace

class ModelKernel::ModelSocket final : public Socket {
 public:
  ModelSocket(ModelKernel& kernel, ConnectionId connection, const Handshake& handshake, const Gate& gate)
      : id(connection),
        tcp(handshake.tuple, gate.first_unacked - 2,
            {.mss = handshake.mss, .delays_acks = kernel.random_() % 2 == 0},
            std::bind_front(&ModelSocket::leave, this)),
        kernel_(kernel),
        tuple_(handshake.tuple),
        gate_(gate) {
    CCR_CHECK(kernel_.sockets_.emplace(tuple_, this).second);
    tcp.repair(gate);
  }
  ~ModelSocket() override { kernel_.sockets_.erase(tuple_); }

  Gate& gate() override { return gate_; }
  int begin() override {
    if (has_failed()) return ECONNRESET;
    tcp.write(Bytes(1), kernel_.now_);
    return 0;
  }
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
    tcp.write(bytes.first(count), kernel_.now_);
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
    if (pass_leaving(&gate_, &packet.segment.header, tcp.next_new(), kernel_.now_.time_since_epoch() / 1ns) !=
        kSwallow)
      kernel_.wire_.send(std::move(packet));
  }

  ModelKernel& kernel_;
  const Tuple tuple_;
  Gate gate_;
  bool has_told_error_ = false;
};

// Half of the sequence numbers soon wrap.
uint64_t ModelKernel::random() { return random_() % 2 == 0 ? random_() : -(random_() % 5000); }

Result<std::unique_ptr<Socket>> ModelKernel::open_socket(ConnectionId id, const Handshake& handshake,
                                                         const Gate& gate) {
  return std::make_unique<ModelSocket>(*this, id, handshake, gate);
}

void ModelKernel::send(const Segment& segment, Recipient /*recipient*/) {
  wire_.send({segment, Bytes(segment.header.length)});
}

void ModelKernel::keep(const Packet& packet) {
  for (; !kept_.empty() && now_ - kept_.front().arrived > Duration(kLongestKeptNs); kept_.pop_front())
    given_ -= given_ > 0;
  const Header& header = packet.segment.header;
  const auto found = sockets_.find(packet.segment.tuple);
  if (found != sockets_.end() ? is_worth_keeping(&found->second->gate(), &header)
                              : is_stray_worth_keeping(&header, 0))
    kept_.push_back({now_, packet, found != sockets_.end() ? found->second->gate().own_first : 0});
}

std::vector<Packet> ModelKernel::give_back(uint64_t asker) {
  if (std::exchange(asker_, asker) != asker) given_ = 0;
  std::vector<Packet> packets;
  for (; given_ < kept_.size(); ++given_) {
    auto [arrived, packet, own_first] = kept_[given_];
    Header& header = packet.segment.header;
    const auto found = sockets_.find(packet.segment.tuple);
    const bool is_wanted = found != sockets_.end() ? found->second->gate().own_first == own_first &&
                                                         is_worth_keeping(&found->second->gate(), &header)
                                                   : (header.flags & kSyn) != 0;
    header.is_late_copy = 1;
    if (is_wanted && now_ - arrived <= Duration(kLongestKeptNs)) packets.push_back(std::move(packet));
  }
  return packets;
}

void ModelKernel::receive(Packet packet) {
  keep(packet);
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

void ModelKernel::tick() {
  for (const auto& [tuple, socket] : sockets_) socket->tcp.tick(now_);
}

void ModelKernel::close_sockets() {
  for (const auto& [tuple, socket] : sockets_) socket->tcp.send_reset();
}

Time ModelKernel::due() const {
  Time due = Time::max();
  for (const auto& [tuple, socket] : sockets_) due = std::min(due, socket->tcp.due());
  return due;
}

bool ModelKernel::tell(Service& service) {
  bool has_news = !captures_.empty();
  for (const Segment& segment : std::exchange(captures_, {})) service.on_segment(segment, now_);
  for (auto next = sockets_.begin(); next != sockets_.end();) {
    ModelSocket& socket = *next++->second;
    if (!std::exchange(socket.has_event, false)) continue;
    service.on_socket_ready(socket.id, socket.tcp.unread() > 0, socket.has_room(), socket.tcp.has_fin(),
                            socket.has_failed(), now_);
    has_news = true;
  }
  return has_news;
}

}  // namespace ccr::protocol::tcp
