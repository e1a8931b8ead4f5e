#include "net/socket.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>

#include "tests/net/support.h"

namespace ccr::net::test {
namespace {

bool await(const Fd& socket, short events) {
  pollfd wanted{socket.get(), events, 0};
  return ::poll(&wanted, 1, kPatience / 1ms) == 1;
}

// Ten segments of this size are a small window, and the socket takes only a part of the bytes at a time.
TEST(SocketTest, BytesThatGoInPiecesArriveWholeAndInOrder) {
  const Fd listener = listen_on(resolve({"127.0.0.1", 0}).value()).value();
  const int segment_bytes = 1000;
  ASSERT_EQ(::setsockopt(listener.get(), IPPROTO_TCP, TCP_MAXSEG, &segment_bytes, sizeof segment_bytes), 0);
  const Fd sender = start_connecting(resolve(local_address(listener.get())).value()).value();
  ASSERT_TRUE(await(listener, POLLIN) && await(sender, POLLOUT));
  const Fd receiver(::accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC));

  const Bytes bytes = random_bytes(8 * kMiB + 1, 1);
  Bytes received(bytes.size());
  for (size_t sent = 0, arrived = 0; arrived < bytes.size();) {
    sent += send_in_pieces(sender.get(), ByteView(bytes).subspan(sent)).value();
    ASSERT_TRUE(await(receiver, POLLIN));
    const ssize_t count = ::recv(receiver.get(), received.data() + arrived, received.size() - arrived, 0);
    ASSERT_GT(count, 0);
    arrived += count;
  }
  EXPECT_TRUE(received == bytes);
}

}  // namespace
}  // namespace ccr::net::test
