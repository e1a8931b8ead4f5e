// What tests of links share: a secret on disk, a server that queues its callers, and plain sockets.
#pragma once

#include <fcntl.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "base/hash.h"
#include "net/blocking_link.h"
#include "net/link.h"
#include "net/socket.h"

namespace ccr::net::test {

inline constexpr Duration kPatience = 20s;

inline Bytes random_bytes(size_t size, uint64_t seed) {
  std::mt19937_64 random(seed);
  Bytes bytes(size);
  for (uint8_t& byte : bytes) byte = static_cast<uint8_t>(random());
  return bytes;
}

class SecretFile {
 public:
  explicit SecretFile(uint64_t seed = 1, size_t size = 32) {
    CCR_CHECK(make_private_directory(folder_));
    write("", seed, size);
  }
  ~SecretFile() { std::filesystem::remove_all(folder_); }

  Path path(const std::string& suffix = "") const { return folder_ / ("secret" + suffix); }
  Security load() const { return Security::load(path()).value(); }
  void write(const std::string& suffix, uint64_t seed, size_t size = 32) const {
    const Fd file = open_file(path(suffix), O_WRONLY | O_CREAT | O_TRUNC).value();
    CCR_CHECK(write_at(file.get(), random_bytes(size, seed), 0));
  }

 private:
  Path folder_ = std::filesystem::temp_directory_path() / fmt::format("ccr-test-{:x}", random_id());
};

template <typename Condition>
void run_until(Loop& loop, Condition done) {
  const Time deadline = Clock::now() + kPatience;
  while (!done()) {
    if (Clock::now() > deadline) throw std::runtime_error("what the test waited for did not happen");
    loop.run_once(Clock::now() + 5ms);
  }
}

// Remembers all that a link reports.
struct Recorder {
  std::vector<Bytes> frames;
  std::optional<Closed> closed;
  bool opened = false;

  Link::Handlers handlers() {
    return {.on_frame = [this](ByteView frame) { frames.emplace_back(frame.begin(), frame.end()); },
            .on_closed = [this](const Closed& why) { closed = why; },
            .on_open = [this] { opened = true; }};
  }
};

// A server that passes its callers to a loop.
class Reception {
 public:
  struct Caller {
    nlohmann::json hello;
    Incoming incoming;
  };

  Reception(Loop& loop, const Security& security) : loop_(loop) {
    server_ =
        Server::start({"127.0.0.1", 0}, security, [this](const nlohmann::json& hello, Incoming incoming) {
          loop_.mailbox().post([this, caller = Caller{hello, std::move(incoming)}]() mutable {
            callers_.push_back(std::move(caller));
          });
        }).value();
  }

  const Address& address() const { return server_->address(); }
  bool has_caller() const { return !callers_.empty(); }
  Caller next() {
    run_until(loop_, [&] { return has_caller(); });
    Caller caller = std::move(callers_.front());
    callers_.pop_front();
    return caller;
  }

 private:
  Loop& loop_;
  std::deque<Caller> callers_;
  std::unique_ptr<Server> server_;
};

// A loopback port that refuses connections, and that no other test can draw while this lasts.
class ReservedPort {
 public:
  ReservedPort() {
    const SocketAddress any = resolve({"127.0.0.1", 0}).value();
    const int on = 1;
    CCR_CHECK(::setsockopt(socket_.get(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on) == 0);
    CCR_CHECK(::bind(socket_.get(), any.get(), any.size) == 0);
  }
  Address address() const { return local_address(socket_.get()); }
  void listen_in_silence() const { CCR_CHECK(::listen(socket_.get(), 16) == 0); }

 private:
  Fd socket_{::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)};
};

// A blocking socket whose reads give up after kPatience.
inline Fd connect_plainly(const Address& address) {
  const SocketAddress to = resolve(address).value();
  Fd socket(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const timeval patience{.tv_sec = kPatience / 1s};
  CCR_CHECK(::setsockopt(socket.get(), SOL_SOCKET, SO_RCVTIMEO, &patience, sizeof patience) == 0);
  CCR_CHECK(::connect(socket.get(), to.get(), to.size) == 0);
  return socket;
}

struct Ending {
  Bytes bytes;
  int error = 0;  // 0 for an orderly end
};

inline Ending read_to_end(const Fd& socket) {
  Ending ending;
  Bytes buffer(64 * kKiB);
  while (true) {
    const ssize_t count = ::recv(socket.get(), buffer.data(), buffer.size(), 0);
    if (count < 0) ending.error = errno;
    if (count <= 0) return ending;
    append(ending.bytes, ByteView(buffer).first(count));
  }
}

}  // namespace ccr::net::test
