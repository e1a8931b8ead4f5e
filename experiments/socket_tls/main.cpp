// Compares net::Link with the usual way to use OpenSSL, which is to hand it the socket. Two threads on
// loopback, each with a Loop. See journal/transport.md.
//
//     experiment-socket-tls SECRET_FILE
#include <openssl/ssl.h>
#include <poll.h>

#include <future>
#include <thread>

#include "net/byte_queue.h"
#include "net/link.h"
#include "net/socket.h"

namespace ccr::net {
namespace {

using OnFrame = std::function<void(ByteView)>;

// One SSL_write for each flush, and SSL_read until it wants more.
class SocketTls {
 public:
  SocketTls(Loop& loop, Fd socket, Tls tls, OnFrame on_frame)
      : socket_(std::move(socket)), tls_(std::move(tls)), on_frame_(std::move(on_frame)) {
    SSL_set_fd(tls_.get(), socket_.get());
    SSL_set_mode(tls_.get(), SSL_MODE_ENABLE_PARTIAL_WRITE | SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER);
    while (SSL_do_handshake(tls_.get()) != 1) std::this_thread::yield();
    watch_ = loop.watch(socket_.get(), EPOLLIN, [this](uint32_t) { read(); });
    read();  // read-ahead may have taken a frame along with the handshake
  }

  void send(std::initializer_list<ByteView> parts) {
    const auto size = static_cast<uint32_t>(parts.begin()->size());
    output_.push({reinterpret_cast<const uint8_t*>(&size), sizeof size});
    output_.push(*parts.begin());
  }

  void flush() {
    size_t count = 0;
    while (!output_.empty() && SSL_write_ex(tls_.get(), output_.view().data(), output_.size(), &count) == 1) {
      output_.pop(count);
    }
    watch_.set_events(output_.empty() ? EPOLLIN : EPOLLIN | EPOLLOUT);
  }

 private:
  void read() {
    size_t count = 0;
    while (SSL_read_ex(tls_.get(), input_.prepare(16 * kKiB), 16 * kKiB, &count) == 1) {
      input_.commit(count);
      ByteView rest = input_.view();
      while (const auto frame = take_frame(rest, kMaxFrameSize).value()) on_frame_(*frame);
      input_.pop(input_.size() - rest.size());
    }
  }

  Fd socket_;
  Tls tls_;
  OnFrame on_frame_;
  ByteQueue input_;
  ByteQueue output_;
  Watch watch_;
};

struct Load {
  size_t frame_size;
  size_t in_flight;
  size_t frames;
};

// Each frame is answered by an empty one. `open` makes this thread's end.
template <typename Open>
void drive(const Load& load, bool sender, Open open) {
  Loop loop;
  const Bytes payload(sender ? load.frame_size : 0);
  size_t received = 0;
  size_t sent = 0;
  auto end = open(loop, [&](ByteView) { ++received; });
  while (true) {
    for (; sent < std::min(load.frames, received + (sender ? load.in_flight : 0)); ++sent)
      end->send({payload});
    end->flush();
    if (received == load.frames) return;
    loop.run_once(Time::max());
  }
}

void run_links(const Security& security, const Load& load) {
  std::promise<Incoming> caller;
  const auto server =
      Server::start({"127.0.0.1", 0}, security, [&](const nlohmann::json&, Incoming incoming) {
        caller.set_value(std::move(incoming));
      }).value();
  const auto handlers = [](OnFrame on_frame) {
    return Link::Handlers{std::move(on_frame), [](const Closed&) {}};
  };
  const std::jthread receiver([&] {
    drive(load, false, [&](Loop& loop, OnFrame on_frame) {
      return std::make_unique<Link>(
          Link::accept(loop, caller.get_future().get(), handlers(std::move(on_frame))));
    });
  });
  drive(load, true, [&](Loop& loop, OnFrame on_frame) {
    return std::make_unique<Link>(
        Link::dial(loop, security, server->address(), {}, handlers(std::move(on_frame))));
  });
}

void run_sockets(const Security& security, const Load& load, bool read_ahead) {
  const Fd listener = resolve({"127.0.0.1", 0}).and_then(listen_on).value();
  Fd dialed = resolve(local_address(listener.get())).and_then(start_connecting).value();
  pollfd waiting{.fd = listener.get(), .events = POLLIN};
  CCR_CHECK(::poll(&waiting, 1, -1) == 1);
  Fd accepted(::accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK));
  const auto run_end = [&](Fd& socket, bool sender) {
    Tls tls = security.new_tls();
    (sender ? SSL_set_connect_state : SSL_set_accept_state)(tls.get());
    SSL_set_read_ahead(tls.get(), read_ahead ? 1 : 0);
    drive(load, sender, [&](Loop& loop, OnFrame on_frame) {
      return std::make_unique<SocketTls>(loop, std::move(socket), std::move(tls), std::move(on_frame));
    });
  };
  const std::jthread receiver([&] { run_end(accepted, false); });
  run_end(dialed, true);
}

void report(std::string_view name, const Load& load, const std::function<void()>& run) {
  const Time start = Clock::now();
  const std::clock_t cpu_start = std::clock();
  run();
  const double seconds = to_seconds(Clock::now() - start);
  const auto cpu_microseconds = static_cast<double>(std::clock() - cpu_start);
  const auto frames = static_cast<double>(load.frames);
  fmt::print("{:<20} {:>7} bytes: {:7.1f} us a frame, {:7.1f} us of CPU, {:5.2f} GB/s\n", name,
             load.frame_size, seconds * 1e6 / frames, cpu_microseconds / frames,
             frames * static_cast<double>(load.frame_size) / seconds / 1e9);
}

}  // namespace
}  // namespace ccr::net

int main(int argc, char** argv) {
  using namespace ccr;
  using namespace ccr::net;
  const Result<Security> security =
      argc == 2 ? Security::load(argv[1]) : fail("usage: experiment-socket-tls SECRET_FILE");
  if (!security) {
    fmt::print(stderr, "{}\n", security.error().message);
    return 1;
  }
  for (const Load& load :
       {Load{2 * kKiB, 1, 20'000}, Load{128 * kKiB, 1, 4'000}, Load{256 * kKiB, 8, 8'000}}) {
    report("link", load, [&] { run_links(*security, load); });
    report("socket", load, [&] { run_sockets(*security, load, false); });
    report("socket, read-ahead", load, [&] { run_sockets(*security, load, true); });
  }
}
