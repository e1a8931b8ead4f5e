#include "net/connection.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <algorithm>

#include "base/wire.h"
#include "net/socket.h"

namespace ccr::net {
namespace {

using Cause = Closed::Cause;

constexpr size_t kRecordSize = SSL3_RT_MAX_PLAIN_LENGTH;
constexpr size_t kFirstReadSize = 16 * kKiB;
constexpr size_t kMaxReadSize = 256 * kKiB;
constexpr size_t kLargeRecord = 64 * kKiB;
constexpr size_t kMaxAnnouncedReadSize = kMiB;  // all the room that a header alone can make us take
constexpr size_t kLargeQueue = 64 * kKiB;
constexpr size_t kKeptSendBuffer = 16 * kMiB;
constexpr const char* kRetired = "the secret that opened this link was removed";

Cause cause_of(int error_code) {
  if (error_code == ECONNREFUSED) return Cause::kRefused;
  if (error_code == ECONNRESET || error_code == EPIPE) return Cause::kPeerClosed;
  return error_code == ETIMEDOUT ? Cause::kTimeout : Cause::kError;
}

Closed socket_failure(int error_code) {
  return {cause_of(error_code), std::generic_category().message(error_code)};
}

Closed tls_failure() {
  const unsigned long error = ERR_peek_error();
  ERR_clear_error();
  // An acceptor that does not know the offered key looks for a certificate, and has none.
  const int reason = ERR_GET_REASON(error);
  if (reason == SSL_R_NO_SUITABLE_SIGNATURE_ALGORITHM || reason == SSL_R_SSLV3_ALERT_HANDSHAKE_FAILURE) {
    return {Cause::kWrongSecret, "wrong secret: the two ends do not have the same secret file"};
  }
  const char* text = ERR_reason_error_string(error);
  return {Cause::kError, fmt::format("not a valid ccr link (TLS: {})", text != nullptr ? text : "closed")};
}

}  // namespace

const BIO_METHOD* Connection::queue_method() {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* made = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "ccr queues");
    CCR_CHECK(made != nullptr);
    BIO_meth_set_read_ex(made, [](BIO* bio, char* to, size_t room, size_t* count) {
      ByteQueue& queue = static_cast<Connection*>(BIO_get_data(bio))->from_socket_;
      *count = std::min(room, queue.size());
      std::copy_n(queue.view().data(), *count, reinterpret_cast<uint8_t*>(to));
      queue.pop(*count);
      BIO_clear_retry_flags(bio);
      if (*count == 0) BIO_set_retry_read(bio);
      return *count == 0 ? 0 : 1;
    });
    BIO_meth_set_write_ex(made, [](BIO* bio, const char* from, size_t size, size_t* count) {
      static_cast<Connection*>(BIO_get_data(bio))->to_socket_.push(as_bytes({from, size}));
      *count = size;
      return 1;
    });
    BIO_meth_set_ctrl(made,
                      [](BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
    return made;
  }();
  return method;
}

Connection::Connection(Security security, bool dialer)
    : security_(std::move(security)), dialer_(dialer), tls_(security_.new_tls()), read_size_(kFirstReadSize) {
  BIO* bio = BIO_new(queue_method());
  CCR_CHECK(bio != nullptr);
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(tls_.get(), bio, bio);
}

Connection::Connection(const Security& security, const nlohmann::json& hello) : Connection(security, true) {
  SSL_set_connect_state(tls_.get());
  offer_records(tls_.get());
  SSL_set_verify(tls_.get(), SSL_VERIFY_PEER, nullptr);  // nothing is trusted, so any certificate fails
  queue({encode_hello({kSpokenVersions, hello.is_null() ? nlohmann::json::object() : hello})});
}

Connection::Connection(const Security& security, Fd accepted) : Connection(security, false) {
  SSL_set_accept_state(tls_.get());
  socket_ = std::move(accepted);
}

Outcome<> Connection::connect(const Result<SocketAddress>& address) {
  Result<Fd> socket = address.and_then(start_connecting);
  if (!socket) return closed_by(cause_of(socket.error().code), socket.error().message);
  socket_ = std::move(*socket);
  tune_for_peers(socket_.get());
  is_connecting_ = true;
  return {};
}

// The greeting is most of what a dial costs, and after a host's death hundreds of dials are refused.
bool Connection::greet_if_connected() {
  sockaddr peer{};
  socklen_t size = sizeof peer;
  if (::getpeername(socket_.get(), &peer, &size) != 0) return false;
  is_connecting_ = false;
  if (const Outcome<> begun = shake_hands(); !begun) fail_sending(begun.error());
  return true;
}

void Connection::close() {
  socket_ = {};
  to_encrypt_ = {};
  to_socket_ = {};
}

Outcome<bool> Connection::read() {
  if (retirement_.stop_requested()) return closed_by(Cause::kError, kRetired);
  const size_t size = next_read_size();
  const ssize_t count = ::recv(socket_.get(), from_socket_.prepare(size), size, 0);
  if (count > 0) {
    from_socket_.commit(count);
    if (static_cast<size_t>(count) == read_size_) read_size_ = std::min(2 * read_size_, kMaxReadSize);
    return true;
  }
  if (send_failure_) return tl::unexpected(*send_failure_);
  if (count == 0) return closed_by(Cause::kPeerClosed, "the peer closed the connection");
  if (errno == EAGAIN) return false;
  return tl::unexpected(socket_failure(errno));
}

// A read that ends with a large record and the next one's header leaves nothing much to move in the queue.
size_t Connection::next_read_size() const {
  const size_t missing = opener_ ? RecordOpener::missing_bytes(from_socket_.view()) : 0;
  if (missing == 0 || from_socket_.size() + missing < kLargeRecord) return read_size_;
  return std::min(missing + kRecordHeaderSize, kMaxAnnouncedReadSize);
}

Outcome<std::optional<ByteView>> Connection::next_frame() {
  const std::optional<Blob> frame = CCR_TRY(next(false));
  return frame ? std::optional(frame->view()) : std::nullopt;
}

Outcome<std::optional<Blob>> Connection::next_owned_frame() { return next(true); }

Outcome<std::optional<Blob>> Connection::next(bool owned) {
  if (!secured_ && !is_connecting_) CCR_TRY(shake_hands());
  while (secured_) {
    std::optional<Blob> frame = CCR_TRY(opener_ ? open_record(owned) : take_tls_frame(owned));
    if (!frame || !dialer_ || version_ != 0) return frame;
    CCR_TRY(check_answer(frame->view()));
  }
  return std::nullopt;
}

Outcome<std::optional<Blob>> Connection::open_record(bool owned) {
  const auto whole = RecordOpener::whole_frame_size(from_socket_.view(), frame_limit());
  if (!whole) return closed_by(Cause::kError, whole.error().message);
  const std::optional<size_t> size = *whole;
  if (!size) return std::nullopt;
  std::shared_ptr<uint8_t[]> owner = owned ? std::make_shared_for_overwrite<uint8_t[]>(*size) : nullptr;
  const std::span frame(owned ? owner.get() : from_socket_.data() + kRecordHeaderSize, *size);
  if (const Result<> opened = opener_->open(from_socket_.view(), frame); !opened)
    return closed_by(Cause::kError, opened.error().message);
  from_socket_.pop(*size + kRecordOverhead);
  return Blob(std::move(owner), frame);
}

Outcome<> Connection::shake_hands() {
  ERR_clear_error();
  if (const int result = SSL_do_handshake(tls_.get()); result != 1) return check_tls(result);
  if (SSL_session_reused(tls_.get()) != 1) return closed_by(Cause::kError, "the peer did not use the secret");
  secured_ = true;
  is_read_only_ = has_read_only_dialer(tls_.get());
  retirement_ = security_.retirement_of(tls_.get());
  if (has_agreed_on_records(tls_.get())) begin_records();
  return {};
}

// OpenSSL does not read ahead, and no ticket follows the handshake. So the queues hold only records from
// here.
void Connection::begin_records() {
  std::array secrets = {record_secret(tls_.get(), dialer_), record_secret(tls_.get(), !dialer_)};
  sealer_.emplace(secrets[0]);
  opener_.emplace(secrets[1]);
  OPENSSL_cleanse(secrets.data(), sizeof secrets);
  tls_.reset();
  const ByteQueue early = std::exchange(to_encrypt_, {});
  for (Reader frames(early.view()); frames.remaining() > 0;) queue({frames.raw(frames.fixed<uint32_t>())});
}

Outcome<std::optional<Blob>> Connection::take_tls_frame(bool owned) {
  while (true) {
    ByteView rest = decrypted_.view();
    const auto taken = take_frame(rest, frame_limit());
    if (!taken) return closed_by(Cause::kError, taken.error().message);
    if (const std::optional<ByteView> frame = *taken) {
      decrypted_.pop(decrypted_.size() - rest.size());
      return owned ? Blob::copy_of(*frame) : Blob(nullptr, *frame);
    }
    if (!CCR_TRY(decrypt_record())) return std::nullopt;
  }
}

// With room for a whole record and no read-ahead, OpenSSL holds back nothing that it could decrypt.
Outcome<bool> Connection::decrypt_record() {
  if (from_socket_.empty()) return false;
  if (ERR_peek_error() != 0) ERR_clear_error();  // looking is far cheaper
  const int count = SSL_read(tls_.get(), decrypted_.prepare(kRecordSize), kRecordSize);
  if (count <= 0) return check_tls(count).map([] { return false; });
  decrypted_.commit(count);
  return true;
}

Outcome<> Connection::check_tls(int result) {
  if (SSL_get_error(tls_.get(), result) == SSL_ERROR_WANT_READ) return {};
  Closed why = tls_failure();
  to_encrypt_.pop(to_encrypt_.size());
  flush();  // the alert
  return tl::unexpected(std::move(why));
}

Outcome<> Connection::check_answer(ByteView frame) {
  const Result<Answer> answer = decode_answer(frame);
  if (!answer) return closed_by(Cause::kError, answer.error().message);
  if (answer->version == 0) return closed_by(Cause::kRejected, answer->reason);
  const Result<Version> version = choose_version(kSpokenVersions, {answer->version, answer->version});
  if (!version) return closed_by(Cause::kError, version.error().message);
  version_ = *version;
  return {};
}

void Connection::answer(const Answer& answer) {
  version_ = answer.version;
  queue({encode_answer(answer)});
}

void Connection::queue(std::initializer_list<ByteView> parts) {
  if (send_failure_) return;
  if (sealer_) return sealer_->seal(parts, to_socket_);
  const uint32_t header = frame_size(parts);
  queue_bytes({reinterpret_cast<const uint8_t*>(&header), kFrameHeaderSize});
  for (const ByteView part : parts) queue_bytes(part);
}

// Small parts gather into one record. Whole records are encrypted from where they lie.
void Connection::queue_bytes(ByteView bytes) {
  if (secured_ && to_encrypt_.size() + bytes.size() >= kRecordSize) {
    const ByteView filler = bytes.first(kRecordSize - std::min(to_encrypt_.size(), kRecordSize));
    to_encrypt_.push(filler);
    encrypt_queued();
    bytes = bytes.subspan(filler.size());
    const size_t whole_records = bytes.size() - bytes.size() % kRecordSize;
    encrypt(bytes.first(whole_records));
    bytes = bytes.subspan(whole_records);
  }
  to_encrypt_.push(bytes);
}

void Connection::encrypt_queued() {
  encrypt(to_encrypt_.view());
  to_encrypt_.pop(to_encrypt_.size());
}

void Connection::encrypt(ByteView bytes) {
  if (bytes.empty() || send_failure_) return;
  // OpenSSL does not count records. This fails while an earlier update is under way, and is then tried again
  // with the next record.
  if (records_under_key_ >= kRecordsPerKey && SSL_key_update(tls_.get(), SSL_KEY_UPDATE_NOT_REQUESTED) == 1) {
    records_under_key_ = 0;
  }
  records_under_key_ += (bytes.size() + kRecordSize - 1) / kRecordSize;
  size_t written = 0;
  if (SSL_write_ex(tls_.get(), bytes.data(), bytes.size(), &written) != 1) fail_sending(tls_failure());
}

size_t Connection::flush(size_t most_bytes) {
  if (is_connecting_ && !greet_if_connected()) return 0;
  if (retirement_.stop_requested()) fail_sending({Cause::kError, kRetired});
  if (secured_) encrypt_queued();
  const size_t size = std::min(to_socket_.size(), most_bytes);
  if (size == 0) return 0;
  const Result<size_t> count = send_in_pieces(socket_.get(), to_socket_.view().first(size));
  if (!count) {
    fail_sending(socket_failure(count.error().code));
    return 0;
  }
  to_socket_.pop(*count);
  to_socket_.release_if_empty(kKeptSendBuffer);
  sent_bytes_ += *count;
  return *count;
}

bool Connection::has_large_queues() const {
  return std::max({from_socket_.capacity(), decrypted_.capacity(), to_socket_.capacity()}) > kLargeQueue;
}

void Connection::free_large_queues() {
  for (ByteQueue* queue : {&from_socket_, &decrypted_, &to_socket_}) queue->release_if_empty(kLargeQueue);
}

void Connection::fail_sending(Closed why) {
  if (!send_failure_) send_failure_ = std::move(why);
  to_socket_ = {};
  ::shutdown(socket_.get(), SHUT_RDWR);  // wakes whoever waits to read
}

}  // namespace ccr::net
