// The linker puts this file's getaddrinfo in libc's place, so that a name can move.
#include "net/resolver.h"

#include <gtest/gtest.h>
#include <netdb.h>

#include <future>

namespace {

constexpr const char* kName = "moving.invalid";
std::atomic<const char*> home = nullptr;  // of that name, if it has one

}  // namespace

// NOLINTBEGIN(bugprone-reserved-identifier): the linker chooses these names
extern "C" int __real_getaddrinfo(const char* host, const char* port, const addrinfo* hints,
                                  addrinfo** found);
extern "C" int __wrap_getaddrinfo(const char* host, const char* port, const addrinfo* hints,
                                  addrinfo** found) {
  if (std::string_view(host) != kName) return __real_getaddrinfo(host, port, hints, found);
  if ((hints->ai_flags & AI_NUMERICHOST) != 0 || home == nullptr) return EAI_NONAME;
  return __real_getaddrinfo(home, port, hints, found);
}
// NOLINTEND(bugprone-reserved-identifier)

namespace ccr::net {
namespace {

std::string host_by(void (*resolver)(const Address&, OnResolved)) {
  const auto answer = std::make_shared<std::promise<std::string>>();
  resolver({kName, 4000}, [answer](const Result<SocketAddress>& found) {
    answer->set_value(found ? found->numeric().host : "");
  });
  return answer->get_future().get();
}

TEST(Resolver, AFreshAnswerFollowsANameThatMovesOrGoes) {
  for (const char* address : {"127.0.0.10", "127.0.0.11"}) {
    home = address;
    EXPECT_EQ(host_by(resolve_afresh), address);
  }
  home = nullptr;
  EXPECT_EQ(host_by(resolve_afresh), "");
  EXPECT_EQ(host_by(resolve_in_background), "127.0.0.11");
}

}  // namespace
}  // namespace ccr::net
