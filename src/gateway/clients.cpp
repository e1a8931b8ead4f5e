#include "gateway/clients.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace ccr::gateway {
namespace {

// A client whose backlog is over the workload's limit stays while it reads, up to this many times the limit.
constexpr uint64_t kClientOverdraft = 8;
constexpr Duration kStalledAfter = 250ms;
// All backlogs together stay within this many times the limit, or kMinTotalBacklog if that is more.
constexpr uint64_t kTotalOverdraft = 16;
constexpr uint64_t kMinTotalBacklog = kGiB;

constexpr Duration kLinger = 5s;
constexpr std::chrono::seconds kIdleBeforeProbe = 30s;

bool all_acknowledged(const Fd& socket) { return net::delivery_of(socket.get()).outstanding_bytes == 0; }

Fd probing(Fd listener) {
  net::probe_when_idle(listener.get(), kIdleBeforeProbe);
  return listener;
}

ConnectionId take_front(std::deque<ConnectionId>& line) {
  const ConnectionId id = line.front();
  line.pop_front();
  return id;
}

}  // namespace

Clients::Clients(net::Loop& loop, Intake& intake, Fd listener, int descriptor_limit,
                 protocol::GatewayStream& stream, WorkloadCounters& counters)
    : loop_(loop),
      intake_(intake),
      descriptor_limit_(descriptor_limit),
      stream_(stream),
      counters_(counters),
      acceptor_(loop, probing(std::move(listener)),
                [this](Fd socket, const net::SocketAddress&) { admit(std::move(socket)); }) {}

void Clients::admit(Fd socket) {
  if (socket.get() >= descriptor_limit_) {
    counters_.refused.add();
    return net::reset_on_close(socket.get());
  }
  counters_.accepted.add();
  const ConnectionId id = stream_.open();
  Client& client = clients_[id];
  client.id = id;
  client.socket = std::move(socket);
  client.watch = intake_.watch(client.socket.get(), EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET,
                               [this, &client](uint32_t events) { on_ready(client, events); });
}

void Clients::on_ready(Client& client, uint32_t events) {
  const bool failed = (events & (EPOLLERR | EPOLLHUP)) != 0;
  client.hung_up |= failed || (events & EPOLLRDHUP) != 0;
  if (client.hung_up || (events & EPOLLIN) != 0) line_up_to_read(client);
  if (client.socket_full && (failed || (events & EPOLLOUT) != 0)) {
    client.socket_full = false;
    line_up_to_write(client);
  }
}

void Clients::deliver(const Event& event) {
  Client* client = find(event.connection);
  if (client == nullptr || client->guest_closed) return;
  if (event.kind == EventKind::kClose) {
    client->guest_closed = true;
  } else if (event.kind == EventKind::kData && !client->output_ended) {
    if (client->backlog.empty()) client->progressed = loop_.woke_at();
    client->backlog.push(event.data);
    total_backlog_ += event.data.size();
  }
  line_up_to_write(*client);
}

void Clients::reset_all() {
  for (const auto& [id, client] : clients_) net::reset_on_close(client.socket.get());
  clients_.clear();
  line_to_read_.clear();
  line_to_write_.clear();
  total_backlog_ = 0;
}

void Clients::line_up_to_read(Client& client) {
  if (!client.input_ended && !std::exchange(client.in_line_to_read, true)) line_to_read_.push_back(client.id);
}

void Clients::line_up_to_write(Client& client) {
  if (!std::exchange(client.in_line_to_write, true)) line_to_write_.push_back(client.id);
}

Clients::Client* Clients::find(ConnectionId id) {
  const auto found = clients_.find(id);
  return found == clients_.end() ? nullptr : &found->second;
}

void Clients::serve(Time now) {
  for (size_t turns = line_to_write_.size(); turns > 0; --turns) {
    if (Client* client = find(take_front(line_to_write_))) write_to(*client, now);
  }
  police_total();
  for (size_t turns = line_to_read_.size(); turns > 0 && stream_.has_room(); --turns) {
    if (Client* client = find(take_front(line_to_read_))) read_from(*client);
  }
  acceptor_.set_paused(!stream_.has_room());
  counters_.connections.set(clients_.size());
  counters_.unsent_bytes.set(total_backlog_);
}

bool Clients::has_work() const {
  return !line_to_write_.empty() || (!line_to_read_.empty() && stream_.has_room());
}

// After the guest's close, input is read and thrown away: closing a socket with unread input would reset
// it, and lose the replies still on their way.
void Clients::read_from(Client& client) {
  client.in_line_to_read = false;
  const ssize_t count = ::recv(client.socket.get(), read_buffer_.data(), read_buffer_.size(), 0);
  if (count < 0 && errno == EAGAIN) return;
  if (count <= 0) {
    if (count < 0) end_output(client);
    end_input(client);
    return remove_if_ended(client);
  }
  const ByteView data = ByteView(read_buffer_).first(count);
  if (!client.guest_closed) stream_.push({EventKind::kData, client.id, data});
  counters_.input_bytes.add(data.size());
  // A short read emptied the socket, so the next byte brings a new event.
  if (data.size() == read_buffer_.size() || client.hung_up) line_up_to_read(client);
}

void Clients::write_to(Client& client, Time now) {
  client.in_line_to_write = false;
  if (!client.backlog.empty() && !client.socket_full) send_backlog(client, now);
  if (!client.backlog.empty()) return police_backlog(client, now);
  if (client.guest_closed) {
    end_output(client);
    linger(client, now);
  }
  remove_if_ended(client);
}

void Clients::send_backlog(Client& client, Time now) {
  const Result<Backlog::Sent> sent = client.backlog.send_to(client.socket.get());
  if (!sent) return end_output(client);  // what it sent before it left is still read
  if (sent->bytes > 0) client.progressed = now;
  client.socket_full = sent->socket_full;
  total_backlog_ -= sent->bytes;
  counters_.output_bytes.add(sent->bytes);
  if (!client.socket_full && !client.backlog.empty()) line_up_to_write(client);
}

void Clients::police_backlog(Client& client, Time now) {
  const uint64_t limit = stream_.record().spec.client_buffer_bytes;
  if (client.backlog.size() <= limit) return;
  // The kernel announces room only once a third of its buffer is free, so look before judging.
  if (now - client.progressed >= kStalledAfter) send_backlog(client, now);
  if (client.backlog.size() <= limit) return line_up_to_write(client);
  const bool stalled = now - client.progressed >= kStalledAfter;
  if (stalled || client.backlog.size() / kClientOverdraft > limit) return evict(client);
  client.timer = loop_.at(client.progressed + kStalledAfter, [this, &client] { line_up_to_write(client); });
}

void Clients::police_total() {
  const uint64_t limit =
      std::max(stream_.record().spec.client_buffer_bytes, kMinTotalBacklog / kTotalOverdraft);
  while (total_backlog_ / kTotalOverdraft > limit) {
    evict(std::ranges::max_element(clients_, {}, [](const auto& entry) {
            return entry.second.backlog.size();
          })->second);
  }
}

// Waits for the client to close its side too, but not for long once its machine has all the output.
void Clients::linger(Client& client, Time now) {
  client.timer = loop_.at(now + kLinger, [this, &client] {
    client.input_ended |= all_acknowledged(client.socket);
    line_up_to_write(client);
  });
}

void Clients::end_input(Client& client) {
  if (std::exchange(client.input_ended, true) || client.guest_closed) return;
  stream_.push({EventKind::kClose, client.id, {}});
}

void Clients::end_output(Client& client) {
  if (std::exchange(client.output_ended, true)) return;
  total_backlog_ -= std::exchange(client.backlog, {}).size();
  ::shutdown(client.socket.get(), SHUT_WR);
}

void Clients::remove_if_ended(const Client& client) {
  if (client.input_ended && client.output_ended) clients_.erase(ConnectionId{client.id});
}

// A reset, so that the client cannot take what it got for all that there was.
void Clients::evict(Client& client) {
  spdlog::warn("{}: disconnected a client that left {} bytes unread", counters_.workload,
               client.backlog.size());
  counters_.slow_disconnects.add();
  net::reset_on_close(client.socket.get());
  total_backlog_ -= client.backlog.size();
  end_input(client);
  clients_.erase(ConnectionId{client.id});
}

}  // namespace ccr::gateway
