// Encrypted frames over a non-blocking socket: what Server, Link and BlockingLink share. They do the
// waiting; no call here blocks. One thread at a time uses a connection.
//
// After a TLS handshake, each frame is one of net/records.h. Only with a peer of 0.4.0 do frames go on inside
// TLS. Either way the cipher reads and writes two queues, so that one recv() and one send() serve any number
// of records.
#pragma once

#include <openssl/bio.h>

#include <initializer_list>
#include <optional>

#include "base/fd.h"
#include "base/time.h"
#include "net/byte_queue.h"
#include "net/closed.h"
#include "net/frame.h"
#include "net/resolver.h"
#include "net/security.h"

namespace ccr::net {

template <typename T = void>
using Outcome = tl::expected<T, Closed>;

inline tl::unexpected<Closed> closed_by(Closed::Cause cause, std::string message) {
  return tl::unexpected(Closed{cause, std::move(message)});
}

class Connection {
 public:
  Connection(const Security& security, const nlohmann::json& hello);  // a dialer: call connect()
  Connection(const Security& security, Fd accepted);
  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;

  Outcome<> connect(const Result<SocketAddress>& address);
  void close();  // frees the socket and the output; only the counters are of use afterwards

  // Reads the socket once. False if it had nothing. Take all frames before reading again.
  Outcome<bool> read();
  // Goes on with the handshake, or takes a frame, which lasts until the next call. A dialer's connection
  // checks the answer to its hello and keeps it to itself. Either may leave output to flush.
  Outcome<std::optional<ByteView>> next_frame();
  Outcome<std::optional<Blob>> next_owned_frame();  // the same, opened into memory of its own
  void answer(const Answer& answer);                // the acceptor's reply to the first frame

  void queue(std::initializer_list<ByteView> parts);  // one frame
  // Sends what the socket takes. After a failure it discards all output, and read() reports that failure
  // once the peer's last words have been read.
  size_t flush(size_t most_bytes = SIZE_MAX);

  // What a burst has made large. Freeing those that are empty ends the last frame.
  bool has_large_queues() const;
  void free_large_queues();

  int socket() const { return socket_.get(); }
  bool secured() const { return secured_; }
  bool is_read_only() const { return is_read_only_; }  // its dialer has only that secret
  Version version() const { return version_; }         // 0 until the hello is accepted
  bool wants_to_send() const { return is_connecting_ || !to_socket_.empty(); }
  const std::optional<Closed>& send_failure() const { return send_failure_; }
  size_t queued_bytes() const { return to_encrypt_.size() + to_socket_.size(); }
  uint64_t sent_bytes() const { return sent_bytes_; }

 private:
  Connection(Security security, bool dialer);
  static const BIO_METHOD* queue_method();

  bool greet_if_connected();
  Outcome<> shake_hands();
  Outcome<> check_tls(int result);
  void begin_records();
  size_t next_read_size() const;
  Outcome<std::optional<Blob>> next(bool owned);
  Outcome<std::optional<Blob>> open_record(bool owned);
  size_t frame_limit() const { return version_ == 0 ? kMaxHelloSize : kMaxFrameSize; }
  Outcome<> check_answer(ByteView frame);
  void fail_sending(Closed why);

  // Frames inside TLS
  Outcome<std::optional<Blob>> take_tls_frame(bool owned);
  Outcome<bool> decrypt_record();
  void queue_bytes(ByteView bytes);
  void encrypt_queued();
  void encrypt(ByteView bytes);

  const Security security_;
  const bool dialer_;
  Fd socket_;
  Tls tls_;  // until the next two take over
  std::optional<RecordSealer> sealer_;
  std::optional<RecordOpener> opener_;
  bool is_connecting_ = false;
  bool secured_ = false;
  bool is_read_only_ = false;
  std::stop_token retirement_;  // of the secret that opened it
  Version version_ = 0;

  ByteQueue from_socket_;
  ByteQueue decrypted_;
  size_t read_size_;

  ByteQueue to_encrypt_;  // also all that is queued before the handshake is done
  ByteQueue to_socket_;
  size_t records_under_key_ = 0;
  uint64_t sent_bytes_ = 0;
  std::optional<Closed> send_failure_;
};

}  // namespace ccr::net
