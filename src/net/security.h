// The cluster's secret, as keys for TLS 1.3 and for datagrams. Copies are cheap, and any thread may use one.
//
// With the secret in file F, a process dials with F, and accepts F, F.next and F.old. The files are read
// at each use, which is how the secret changes with no outage (docs/operating.md).
//
// A file counts only if it belongs to root, to this process's user, or to F's owner at the start.
//
// F.read-only is a lesser secret, which only a Server's on_reader hears of. Its labels begin with
// "ccr read-only", and it signs nothing.
//
// For datagrams they are read every 250 ms at most, or before one is refused.
//
// A link's pre-shared key is HMAC-SHA256(secret, "ccr link key"), and its identity, which is sent in the
// clear, HMAC-SHA256(secret, "ccr link identity"). A recorded handshake lets guesses be tested offline, so a
// password will not do. The cipher is TLS_AES_128_GCM_SHA256. Certificates, session tickets, early data and
// older versions of TLS are refused.
#pragma once

#include <openssl/types.h>

#include <array>
#include <functional>
#include <memory>
#include <stop_token>

#include "base/error.h"
#include "base/file.h"
#include "base/time.h"
#include "net/records.h"

namespace ccr::net {

struct FreeTls {
  void operator()(SSL* tls) const;
};
using Tls = std::unique_ptr<SSL, FreeTls>;

// The ends agree on records by ALPN. That is part of the handshake, so nobody between them can change it.
void offer_records(SSL* dialer);
bool has_agreed_on_records(const SSL* tls);  // these two, once the handshake is done
RecordSecret record_secret(SSL* tls, bool of_dialer);

enum class Access : uint8_t { kFull, kReadOnly };
bool has_read_only_dialer(const SSL* tls);

using Signature = std::array<uint8_t, 16>;

class Security {
 public:
  // Refuses a file of less than 16 bytes.
  static Result<Security> load(const Path& secret_file, Access access = Access::kFull);

  // Keeps reading F, and logs its changes. Otherwise a process that opens no link would miss a new secret,
  // and go on with the retired one if F went bad.
  void follow_file(const std::stop_token& stop) const;
  std::function<void()> file_follower() const;  // the same, for one thread at a time to call in each interval
  static constexpr Duration kFollowInterval = 250ms;

  // For a handshake that is done. It stops once the follower finds that no file has that secret any more.
  std::stop_token retirement_of(const SSL* tls) const;

  Tls new_tls() const;  // for either end; keep a copy of this Security until its handshake is done
  // They may go by an earlier reading of F, up to `max_age` old. Only a new reading refuses a signature.
  Signature sign(ByteView message, Duration max_age = {}) const;
  bool accepts(ByteView message, ByteView signature, Duration max_age = {}) const;

 private:
  class Context;
  explicit Security(std::shared_ptr<Context> context) : context_(std::move(context)) {}

  std::shared_ptr<Context> context_;
};

}  // namespace ccr::net
