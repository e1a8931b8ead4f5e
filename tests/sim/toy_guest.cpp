#include "tests/sim/toy_guest.h"

namespace ccr::sim {
namespace {

using Words = std::array<uint64_t, sizeof(Image) / sizeof(uint64_t)>;

}  // namespace

uint64_t Image::sum() const {
  uint64_t total = step + dials;
  for (const Connection& connection : connections) total += connection.id + connection.requests;
  return total;
}

// Pairs of a word's number, from 1, and its change. Zeros are ballast.
void Image::apply(ByteView pages) {
  auto words = std::bit_cast<Words>(*this);
  Reader reader(pages);
  while (const uint64_t number = reader.varint()) words.at(number - 1) ^= reader.varint();
  *this = std::bit_cast<Image>(words);
}

bool ToyGuest::push(const Event& event) {
  if (inbox_.size() >= ring_events_) return false;
  inbox_.push_back({event.kind, event.connection, Bytes(event.data.begin(), event.data.end())});
  return true;
}

std::vector<ConnectionId> ToyGuest::open_connections() const {
  std::vector<ConnectionId> open;
  for (const Image::Connection& connection : image_.connections) {
    if (connection.id != 0) open.push_back(connection.id);
  }
  return open;
}

std::optional<ToyGuest::Chunk> ToyGuest::run(uint64_t most_events) {
  if (chunks_.empty() && has_work()) run_epoch(most_events);
  if (chunks_.empty()) return std::nullopt;
  Chunk chunk = std::move(chunks_.front());
  chunks_.pop_front();
  return chunk;
}

void ToyGuest::run_epoch(uint64_t most_events) {
  const Image before = image_;
  const uint64_t consumed_before = consumed_;
  if (std::exchange(timer_due_, false)) on_timer();
  for (uint64_t left = std::min(most_events, 1 + random_.below(16)); left > 0 && !inbox_.empty() && !crash_;
       --left) {
    handle(inbox_.front());
    inbox_.pop_front();
    ++consumed_;
  }
  image_.seal = image_.sum();
  if (!crash_) cut_into_chunks(before, consumed_before);
}

Image::Connection* ToyGuest::find(ConnectionId id) {
  const auto found = std::ranges::find(image_.connections, id, &Image::Connection::id);
  return found == image_.connections.end() ? nullptr : &*found;
}

void ToyGuest::on_timer() {
  if (doomed_) crash_ = {"bad luck", true};
  image_.step = observer_.add_step(image_.step);
  const ConnectionId id = image_.connections[random_.below(4)].id;
  if (id != 0) append_event(output_, {EventKind::kData, id, bytes_of(Reply{0, image_.step})});
  keep_dialled();
}

void ToyGuest::keep_dialled() {
  if (route_ == 0 || std::ranges::any_of(image_.connections, is_outbound, &Image::Connection::id)) return;
  const ConnectionId id = route_ | kOutboundBit | ++image_.dials;
  require(find(0) != nullptr, "R7: the guest is never told that connections have closed");
  *find(0) = {id, 0};
  append_event(output_, {EventKind::kConnect, id, bytes_of(Reply{0, image_.step})});
}

void ToyGuest::close(ConnectionId id) {
  if (Image::Connection* connection = find(id)) *connection = {};
  append_event(output_, {EventKind::kClose, id, {}});
  keep_dialled();
}

void ToyGuest::handle(const Queued& event) {
  if (!takes_bytes_) return handle(event, Reader(event.data).fixed<Request>());
  if (event.kind != EventKind::kData) return handle(event, {});
  for (const uint8_t byte : event.data) {
    if (!crash_) handle(event, {byte % kByteNumbers, static_cast<Request::Effect>(byte / kByteNumbers)});
  }
}

void ToyGuest::handle(const Queued& event, const Request& request) {
  if (event.kind == EventKind::kRoute) return void(route_ = event.connection);
  if (event.kind == EventKind::kOpen && is_outbound(event.connection)) return;
  Image::Connection* connection = find(event.connection);
  if (connection == nullptr && (event.kind == EventKind::kData || event.kind == EventKind::kClose)) return;
  if (doomed_ || request.effect != Request::Effect::kNone) {
    hangs_ = request.effect == Request::Effect::kHang;
    crash_ = {doomed_ ? "bad luck" : "bad input", false, event.kind, event.connection};
    return;
  }
  image_.step = observer_.add_step(image_.step);
  if (event.kind == EventKind::kOpen) {
    require(connection == nullptr, "R7: a connection was opened twice");
    require(find(0) != nullptr, "R7: the guest is never told that connections have closed");
    *find(0) = {event.connection, 0};
  } else if (event.kind == EventKind::kData) {
    ++connection->requests;
    require(request.number == connection->requests % (takes_bytes_ ? kByteNumbers : UINT64_MAX),
            "R7: the guest got request {} in place of {}", request.number, connection->requests);
    append_event(output_,
                 {EventKind::kData, event.connection, bytes_of(Reply{connection->requests, image_.step})});
  } else if (event.kind == EventKind::kSignal) {
    append_event(output_, {EventKind::kData, kNoConnection, bytes_of(Reply{0, image_.step})});
  } else if (event.kind == EventKind::kCloseSlot) {
    require(route_ >> kSlotShift != event.connection >> kSlotShift,
            "R7: the guest dials through a retired gateway");
    for (const Image::Connection& one : image_.connections) {
      if (one.id >> kSlotShift == event.connection >> kSlotShift) close(one.id);
    }
  } else {
    close(event.connection);
  }
}

void ToyGuest::cut_into_chunks(const Image& before, uint64_t consumed_before) {
  chunks_.resize(random_.one_in(4) ? 2 + random_.below(3) : 1);
  const auto old_words = std::bit_cast<Words>(before);
  const auto new_words = std::bit_cast<Words>(image_);
  for (size_t word = 0; word < new_words.size(); ++word) {
    if (old_words[word] == new_words[word]) continue;
    Writer writer(random_.pick(chunks_).pages);
    writer.varint(word + 1);
    writer.varint(old_words[word] ^ new_words[word]);
  }
  const size_t with_output = random_.below(chunks_.size());
  chunks_[with_output].output = std::exchange(output_, {});
  for (size_t place = 0; place < chunks_.size(); ++place) {
    chunks_[place].events_consumed = place < with_output ? consumed_before : consumed_;
    chunks_[place].pages.resize(chunks_[place].pages.size() + ballast_ +
                                (consumed_ - consumed_before) * event_bytes_ / chunks_.size());
  }
  chunks_.back().ends_epoch = true;
}

}  // namespace ccr::sim
