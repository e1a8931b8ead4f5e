#include "net/resolver.h"

#include <netdb.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <map>
#include <mutex>
#include <optional>
#include <vector>

#include "base/thread.h"
#include "base/time.h"

namespace ccr::net {
namespace {

constexpr Duration kRefreshInterval = 2s;

using Answers = std::vector<SocketAddress>;  // not empty; it begins with one of IPv4, if there is any

Result<Answers> look_up_all(const Address& address, int flags) {
  const addrinfo hints{.ai_flags = flags | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* answers = nullptr;
  const int error =
      ::getaddrinfo(address.host.c_str(), std::to_string(address.port).c_str(), &hints, &answers);
  if (error != 0) return fail("cannot resolve {}: {}", address.host, ::gai_strerror(error));

  Answers all;
  for (const addrinfo* one = answers; one != nullptr; one = one->ai_next) {
    all.push_back({.size = one->ai_addrlen});
    std::memcpy(&all.back().storage, one->ai_addr, one->ai_addrlen);
  }
  ::freeaddrinfo(answers);
  const auto first_ipv4 =
      std::ranges::find_if(all, [](const SocketAddress& one) { return one.storage.ss_family == AF_INET; });
  if (first_ipv4 != all.end()) std::rotate(all.begin(), first_ipv4, first_ipv4 + 1);
  return all;
}

Result<SocketAddress> first_of(const Result<Answers>& answers) {
  return answers.map([](const Answers& all) { return all.front(); });
}

Result<SocketAddress> look_up(const Address& address, int flags) {
  return first_of(look_up_all(address, flags));
}

// Runs at most one lookup of each name at a time, each on a thread that nobody waits for.
class Names {
 public:
  void resolve(const Address& address, bool takes_last_answer, OnResolved done) {
    if (const auto numeric = look_up(address, AI_NUMERICHOST)) return done(numeric);
    std::unique_lock lock(mutex_);
    Name& name = names_[address];
    const std::optional<SocketAddress> known = !takes_last_answer || name.last_answers.empty()
                                                   ? std::nullopt
                                                   : std::optional(name.last_answers.front());
    const bool start = !std::exchange(name.in_progress, true);
    if (!known) name.waiting.push_back(std::exchange(done, nullptr));
    lock.unlock();
    if (start) start_lookup(address);
    if (known) done(*known);
  }

  Answers recall(const Address& address) {
    std::unique_lock lock(mutex_);
    Name& name = names_[address];
    Answers known = name.last_answers;
    const bool start = Clock::now() >= name.next_refresh && !std::exchange(name.in_progress, true);
    lock.unlock();
    if (start) start_lookup(address);
    return known;
  }

 private:
  struct Name {
    Answers last_answers;
    Time next_refresh{};
    bool in_progress = false;
    std::vector<OnResolved> waiting;
  };

  void start_lookup(const Address& address) {
    const Result<> started =
        start_detached_thread([this, address] { finish(address, look_up_all(address, 0)); });
    if (!started) finish(address, fail("cannot resolve {}: {}", address.host, started.error().message));
  }

  void finish(const Address& address, const Result<Answers>& answer) {
    std::unique_lock lock(mutex_);
    Name& name = names_[address];
    if (answer) name.last_answers = *answer;
    name.next_refresh = Clock::now() + kRefreshInterval;
    name.in_progress = false;
    const std::vector<OnResolved> waiting = std::exchange(name.waiting, {});
    lock.unlock();
    for (const OnResolved& done : waiting) done(first_of(answer));
  }

  std::mutex mutex_;
  std::map<Address, Name> names_;
};

Names& names() {
  static auto* const names = new Names;  // never freed, since a lookup may outlast main()
  return *names;
}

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
  names().resolve(address, true, std::move(done));
}

void resolve_afresh(const Address& address, OnResolved done) {
  names().resolve(address, false, std::move(done));
}

std::vector<std::string> last_answers(const Address& address) {
  std::vector<std::string> hosts;
  if (look_up(address, AI_NUMERICHOST)) return hosts;
  for (const SocketAddress& answer : names().recall(address)) hosts.push_back(answer.numeric().host);
  return hosts;
}

}  // namespace ccr::net
