#include "tests/tcp/stand_in.h"

#include <algorithm>

namespace ccr::protocol::tcp {
namespace {

constexpr uint64_t kGuestHasClosed = 1;  // an input note
constexpr uint64_t kMostUnsent = kMiB;

void read_all(Connection& connection, Bytes& input) {
  for (ByteView more; !(more = connection.read(kMaxEventData)).empty();) append(input, more);
}

}  // namespace

Bytes TestEntry::encode() const {
  Bytes bytes;
  Writer writer(bytes);
  writer.sized(changes.bytes);
  writer.varint(changes.mark ? *changes.mark + 1 : 0);
  writer.raw(output);
  return bytes;
}

TestEntry TestEntry::decode(ByteView bytes) {
  Reader reader(bytes);
  TestEntry entry;
  append(entry.changes.bytes, reader.sized());
  if (const uint64_t mark = reader.varint(); mark != 0) entry.changes.mark = mark - 1;
  append(entry.output, reader.rest());
  return entry;
}

void TestCheckpoint::apply(const TestEntry& entry) {
  CCR_CHECK(table.apply(entry.changes.bytes).has_value());
  output.push(entry.output);
  output.drop_before(entry.changes.mark.value_or(0));
}

void StandIn::inherit(Service& service, const TestCheckpoint& checkpoint) {
  service_ = &service;
  service.set_unconfirmed_bytes(checkpoint.output.size());
  service.set_ports({kEchoPort, kShortPort, kResetPort, kSinkPort, kSleepyPort});
  for (Connection* connection : service.inherited()) {
    CCR_CHECK(connection->phase() != Phase::kResolving);
    ready_[connection->id()];
  }
  position_ = checkpoint.output.begin();
  deliver(checkpoint.output.view());
}

// Its id is unique among all primaries' dials, since each has a port of its own.
void StandIn::dial(const Ip& ip, uint16_t port) {
  append_event(output_, {EventKind::kConnect, kOutboundBit | port, ip.wire()});
}

void StandIn::on_ready(Connection& connection) {
  Bytes& input = ready_[connection.id()];
  if (connection.id() % 2 == 0) read_all(connection, input);  // the others wait in their sockets
}

bool StandIn::may_consume(const Connection& connection) const {
  return connection.unsent() < kMostUnsent && !(is_asleep_ && connection.tuple().own_port == kSleepyPort);
}

bool StandIn::has_work() const {
  return !output_.empty() || std::ranges::any_of(ready_, [this](const auto& ready) {
    const Connection* connection = service_->find(ready.first);
    return connection != nullptr && may_consume(*connection);
  });
}

void StandIn::run_guest(Connection& connection, Bytes& input) {
  read_all(connection, input);
  const uint64_t before = connection.consumed();
  connection.consume(input.size());
  if (connection.input_note() == kGuestHasClosed) return;
  const uint16_t port = connection.tuple().own_port;
  const bool is_short = port == kShortPort || port == kResetPort || port == kSinkPort;
  const uint64_t left = is_short ? kShortBytes - std::min(before, kShortBytes) : UINT64_MAX;
  for (ByteView echo = ByteView(input).first(std::min<uint64_t>(left, input.size())); !echo.empty();) {
    const size_t size = std::min(echo.size(), kMaxEventData);
    append_event(output_, {EventKind::kData, connection.id(), echo.first(size)});
    echo = echo.subspan(size);
  }
  const bool is_done = left > 0 && left <= input.size();
  if (is_done && port == kSinkPort) append_event(output_, {EventKind::kShutdown, connection.id(), {}});
  if (!connection.is_at_end() && (!is_done || port == kSinkPort)) return;
  append_event(output_, {port == kResetPort ? EventKind::kBroken : EventKind::kClose, connection.id(), {}});
  connection.set_input_note(kGuestHasClosed);
}

TestEntry StandIn::close_epoch(Time now) {
  for (auto ready = ready_.begin(); ready != ready_.end();) {
    Connection* connection = service_->find(ready->first);
    if (connection != nullptr && !may_consume(*connection)) {
      ++ready;
      continue;
    }
    if (connection != nullptr) run_guest(*connection, ready->second);
    ready = ready_.erase(ready);
  }
  in_flight_.push_back(output_);
  return {service_->take_changes(released_ + in_flight_.size(), now), std::exchange(output_, {})};
}

void StandIn::release_epoch(Time now) {
  service_->release(++released_, now);
  deliver(in_flight_.front());
  in_flight_.pop_front();
}

void StandIn::deliver(ByteView events) {
  position_ += events.size();
  while (const std::optional<Event> event = take_event(events)) {
    if (event->kind == EventKind::kConnect) {
      service_->resolve(service_->dial(event->connection, "a peer"), Ip::from_wire(event->data),
                        static_cast<uint16_t>(event->connection));
      continue;
    }
    Connection* connection = service_->find(event->connection);
    CCR_CHECK(connection != nullptr);
    if (event->kind == EventKind::kData) connection->write(event->data);
    if (event->kind == EventKind::kShutdown) connection->shut_down();
    if (event->kind == EventKind::kBroken) connection->abort(ECONNRESET);
    if (event->kind == EventKind::kBroken || event->kind == EventKind::kClose) connection->close();
  }
  service_->mark_output(position_);
}

}  // namespace ccr::protocol::tcp
