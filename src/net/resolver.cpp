#include "net/resolver.h"

#include <netdb.h>

#include <array>
#include <cstring>
#include <map>
#include <mutex>
#include <optional>
#include <vector>

#include "base/thread.h"

namespace ccr::net {
namespace {

Result<SocketAddress> look_up(const Address& address, int flags) {
  const addrinfo hints{.ai_flags = flags | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* answers = nullptr;
  const int error =
      ::getaddrinfo(address.host.c_str(), std::to_string(address.port).c_str(), &hints, &answers);
  if (error != 0) return fail("cannot resolve {}: {}", address.host, ::gai_strerror(error));

  const addrinfo* chosen = answers;
  while (chosen != nullptr && chosen->ai_family != AF_INET) chosen = chosen->ai_next;
  if (chosen == nullptr) chosen = answers;
  SocketAddress result{.size = chosen->ai_addrlen};
  std::memcpy(&result.storage, chosen->ai_addr, result.size);
  ::freeaddrinfo(answers);
  return result;
}

// Runs at most one lookup of each name at a time, each on a thread that nobody waits for.
class Names {
 public:
  void resolve_name(const Address& address, OnResolved done) {
    std::unique_lock lock(mutex_);
    Name& name = names_[address];
    const std::optional<SocketAddress> known = name.last_answer;
    const bool start = !std::exchange(name.in_progress, true);
    if (!known) name.waiting.push_back(std::exchange(done, nullptr));
    lock.unlock();
    if (start) start_lookup(address);
    if (known) done(*known);
  }

 private:
  struct Name {
    std::optional<SocketAddress> last_answer;
    bool in_progress = false;
    std::vector<OnResolved> waiting;
  };

  void start_lookup(const Address& address) {
    const Result<> started = start_detached_thread([this, address] { finish(address, resolve(address)); });
    if (!started) finish(address, fail("cannot resolve {}: {}", address.host, started.error().message));
  }

  void finish(const Address& address, const Result<SocketAddress>& answer) {
    std::unique_lock lock(mutex_);
    Name& name = names_[address];
    if (answer) name.last_answer = *answer;
    name.in_progress = false;
    const std::vector<OnResolved> waiting = std::exchange(name.waiting, {});
    lock.unlock();
    for (const OnResolved& done : waiting) done(answer);
  }

  std::mutex mutex_;
  std::map<Address, Name> names_;
};

}  // namespace

Address SocketAddress::numeric() const {
  std::array<char, NI_MAXHOST> host{};
  std::array<char, NI_MAXSERV> port{};
  ::getnameinfo(get(), size, host.data(), host.size(), port.data(), port.size(),
                NI_NUMERICHOST | NI_NUMERICSERV);
  return {host.data(), static_cast<uint16_t>(std::strtoul(port.data(), nullptr, 10))};
}

Result<SocketAddress> resolve(const Address& address) { return look_up(address, 0); }

void resolve_in_background(const Address& address, OnResolved done) {
  if (const auto numeric = look_up(address, AI_NUMERICHOST)) return done(numeric);
  static auto* const names = new Names;  // never freed, since a lookup may outlast main()
  names->resolve_name(address, std::move(done));
}

}  // namespace ccr::net
