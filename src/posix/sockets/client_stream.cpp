#include "posix/sockets/client_stream.h"

#include <unordered_map>

#include "posix/base/calls.h"
#include "posix/threads/loose_ends.h"
#include "posix/threads/requests.h"

namespace ccr::posix {
namespace {

// Windows keep any few clients far below this. It takes a crowd, each with its first window unread.
constexpr size_t kShareOfHeap = 4;

using Streams = std::unordered_map<ccr_conn, ClientStream*, std::hash<ccr_conn>, std::equal_to<>,
                                   Allocator<std::pair<const ccr_conn, ClientStream*>>>;
constinit Lazy<Streams> open_streams;
size_t unread_total;

ClientStream* find_stream(ccr_conn connection) {
  const auto found = open_streams->find(connection);
  return found != open_streams->end() ? found->second : nullptr;
}

}  // namespace

constinit List<ClientStream, &ClientStream::link_> ClientStream::with_input_;

ClientStream::ClientStream(const Socket& socket, ccr_conn connection)
    : socket_(socket), connection_(connection) {
  open_streams->emplace(connection, this);
}

ClientStream::~ClientStream() {
  if (scratch().receiver == this) scratch().receiver = nullptr;
  discard(kept_.size());
  note_answered(connection_);
  if (open_streams->erase(connection_) != 0) ccr_close(connection_);
}

void ClientStream::receive(ccr_conn connection, ByteView bytes, void (*run_threads)()) {
  ClientStream* const stream = find_stream(connection);
  if (stream == nullptr) return;
  if (is_outbound(connection)) stream->spoke_last_ = false;
  stream->window_.on_arrived(bytes.size());
  if (stream->kept_.empty()) {
    scratch().receiver = stream;
    scratch().arrived = bytes;
  } else {
    stream->keep(bytes);
  }
  stream->socket_.changed(kReadable);
  run_threads();
  if (ClientStream* const receiver = std::exchange(scratch().receiver, nullptr))
    receiver->keep(scratch().arrived);
  if (const ClientStream* const left = unread_total != 0 ? find_stream(connection) : nullptr;
      left != nullptr && left->unread() >= bytes.size())
    note_unseen_input(connection);
}

void ClientStream::on_connected(ccr_conn connection) {
  ClientStream* const stream = find_stream(connection);
  if (stream == nullptr) return;
  stream->is_connected_ = true;
  stream->socket_.changed();
}

void ClientStream::on_flow_control(const Event& event) {
  ClientStream* const stream = find_stream(event.connection);
  if (stream == nullptr) return;
  if (event.kind == EventKind::kCredit) {
    if (number_in(event.data) == 0) return note_answered(event.connection);  // its input was only a part
    const bool was_writable = stream->is_writable();
    stream->room_ += number_in(event.data);
    if (!was_writable) stream->socket_.changed(kWritable);
  } else {
    (event.kind == EventKind::kShutdown ? stream->has_input_ended_ : stream->has_output_ended_) = true;
    stream->is_peer_gone_ |= event.kind == EventKind::kBroken;
    stream->socket_.changed();
  }
}

void ClientStream::on_closed(ccr_conn connection, uint32_t dial_error) {
  ClientStream* const stream = find_stream(connection);
  if (stream == nullptr) return;
  const int error = stream->is_connected_ ? ECONNRESET : dial_error != 0 ? dial_error : ENETUNREACH;
  stream->end(stream->has_input_ended_ ? 0 : error);
}

// No thread is woken, since its end may be what crashes the program.
void ClientStream::on_aborted(ccr_conn connection) {
  if (ClientStream* const open = find_stream(connection)) open->has_output_ended_ = true;
  for (ClientStream& stream : with_input_) {
    if (stream.connection_ == connection) stream.discard(stream.kept_.size());
  }
}

bool ClientStream::does_any_await_peer() {
  return std::ranges::any_of(
      *open_streams, [](const auto& one) { return one.second->spoke_last_ || !one.second->is_connected_; });
}

size_t ClientStream::count_blocking_dials() {
  return std::ranges::count_if(*open_streams, [](const auto& one) {
    return (one.second->spoke_last_ || !one.second->is_connected_) && one.second->socket_.is_blocking();
  });
}

void ClientStream::close_all() {
  while (!open_streams->empty()) {
    ClientStream& stream = *open_streams->begin()->second;
    if (stream.socket_.awaits_accept || stream.socket_.resets_on_close() || stream.unread() != 0)
      stream.reset();
    stream.end(0);
  }
}

void ClientStream::turn_away(ccr_conn connection) {
  runtime::send_control({EventKind::kBroken, connection});
  ccr_close(connection);
}

void ClientStream::reset() { runtime::send_control({EventKind::kBroken, connection_}); }

long ClientStream::read(Buffer to, Peek peek) {
  const size_t offset = peek.value_or(0);
  if (unread() <= offset) return has_input_ended_ || is_input_shut_ ? -error() : -EAGAIN;
  const size_t count = std::min(to.size(), unread() - offset);
  peek ? note_look(Look::kAtOneFile) : take_request_of(connection_);
  if (kept_.empty()) {
    std::memcpy(to.data(), arrived().data() + offset, count);
    if (!peek) scratch().arrived = arrived().subspan(count);
  } else {
    kept_.copy(to, offset);
    if (!peek) discard(count);
  }
  give_credit();
  return static_cast<long>(count);
}

long ClientStream::write(ByteView bytes) {
  if (has_output_ended_) return is_connected_ || error_ == 0 ? -EPIPE : -error_;
  if (!is_connected_ || room_ == 0) return -EAGAIN;
  const size_t count = std::min<size_t>(bytes.size(), room_);
  room_ -= count;
  if (is_outbound(connection_)) spoke_last_ = true;
  note_reply(connection_);
  ccr_send(connection_, bytes.data(), count);
  return static_cast<long>(count);
}

void ClientStream::shut_output() {
  if (!is_connected_) return end(error_ != 0 ? error_ : ECONNRESET);
  if (!std::exchange(has_output_ended_, true)) runtime::send_control({EventKind::kShutdown, connection_});
}

// The end shows only once all that came before it is read, since programs stop reading at an error or a
// hang-up.
uint32_t ClientStream::events() const {
  const bool has_ended = has_input_ended_ || is_input_shut_;
  const uint32_t ready = (is_writable() ? kWritable : 0) | (has_ended ? kReadable | POLLRDHUP : 0) |
                         (is_peer_gone_ || error_ != 0 ? kEndsAfterInput : 0);
  if (unread() != 0) return ready | kReadable;
  return ready | (has_ended && has_output_ended_ ? POLLHUP : 0) |
         (error() != 0 && !was_error_taken_ ? POLLERR : 0);
}

size_t ClientStream::unread() const { return kept_.size() + arrived().size(); }

ClientStream& ClientStream::furthest_ahead() {
  ClientStream* furthest = with_input_.first();
  for (ClientStream& stream : with_input_) {
    if (stream.kept_.size() > furthest->kept_.size()) furthest = &stream;
  }
  return *furthest;
}

void ClientStream::keep(ByteView bytes) {
  if (bytes.empty()) return;
  const bool was_empty = kept_.empty();
  const size_t count = kept_.push(bytes);
  unread_total += count;
  if (was_empty && count != 0) with_input_.push_back(*this);
  if (count < bytes.size()) drop();
  while (unread_total > runtime::heap_bytes() / kShareOfHeap) furthest_ahead().drop();
  give_credit();
}

void ClientStream::discard(size_t count) {
  if (count == 0) return;
  kept_.pop(count);
  unread_total -= count;
  if (kept_.empty()) with_input_.erase(*this);
}

void ClientStream::give_credit() {
  if (has_input_ended_) return;
  if (const uint32_t credit = window_.take_credit(unread()))
    runtime::send_control({EventKind::kCredit, connection_, data_of(credit)});
}

void ClientStream::drop() {
  report(Reason::kUnreadInput);
  discard(kept_.size());
  reset();
  end(ECONNRESET);
}

void ClientStream::end(int error) {
  error_ = error;
  has_input_ended_ = has_output_ended_ = true;
  open_streams->erase(connection_);
  ccr_close(connection_);
  socket_.changed();
}

}  // namespace ccr::posix
