// The cluster's secret, as keys for TLS 1.3 and for datagrams. Copies are cheap, and any thread may use one.
//
// With the secret in file F, a process dials with F, and accepts F, F.next and F.old. The files are read
// at each use, which is how the secret changes with no outage (docs/formats/links.md).
#pragma once

#include <openssl/types.h>

#include <array>
#include <memory>

#include "base/error.h"
#include "base/file.h"

namespace ccr::net {

struct FreeTls {
  void operator()(SSL* tls) const;
};
using Tls = std::unique_ptr<SSL, FreeTls>;

using Signature = std::array<uint8_t, 16>;

class Security {
 public:
  static Result<Security> load(const Path& secret_file);  // refuses a file of less than 16 bytes

  Tls new_tls() const;  // for either end; keep a copy of this Security until its handshake is done
  Signature sign(ByteView message) const;
  bool accepts(ByteView message, ByteView signature) const;

 private:
  class Context;
  explicit Security(std::shared_ptr<Context> context) : context_(std::move(context)) {}

  std::shared_ptr<Context> context_;
};

}  // namespace ccr::net
