#pragma once

#include <openssl/ssl.h>

#include <cstring>

#include "base/wire.h"
#include "tests/net/support.h"

namespace ccr::net::test {

// Knows the secret, and then says what it likes.
class RawPeer {
 public:
  RawPeer(const Security& security, const Address& address)
      : socket_(connect_plainly(address)), tls_(security.new_tls()) {
    SSL_set_fd(tls_.get(), socket_.get());
    CCR_CHECK(SSL_connect(tls_.get()) == 1);
  }
  void send_frame(size_t claimed_size, ByteView payload) {
    Bytes bytes;
    Writer(bytes).fixed(static_cast<uint32_t>(claimed_size));
    append(bytes, payload);
    CCR_CHECK(SSL_write(tls_.get(), bytes.data(), static_cast<int>(bytes.size())) > 0);
  }
  Bytes read_frame() {
    Bytes header = read(kFrameHeaderSize);
    uint32_t size = 0;
    std::memcpy(&size, header.data(), sizeof size);
    return read(size);
  }
  Answer say_hello(ByteView hello) {
    send_frame(hello.size(), hello);
    return decode_answer(read_frame()).value();
  }
  SSL* tls() const { return tls_.get(); }

 private:
  Bytes read(size_t size) {
    Bytes bytes(size);
    for (size_t have = 0; have < size;) {
      const int count = SSL_read(tls_.get(), bytes.data() + have, static_cast<int>(size - have));
      if (count <= 0) throw std::runtime_error("the link ended");
      have += count;
    }
    return bytes;
  }

  Fd socket_;
  Tls tls_;
};

}  // namespace ccr::net::test
