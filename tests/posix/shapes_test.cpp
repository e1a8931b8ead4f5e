// In each usual shape of server, a request that crashes is undone and blamed, however many good ones came
// first.
#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include "tests/posix/server_host.h"

namespace ccr::testing {
namespace {

using ::testing::Values;
using Shape = std::tuple<std::string, std::string, std::string>;

class Shapes : public ::testing::TestWithParam<Shape> {
 protected:
  static constexpr ConnectionId kCulprit = 2;

  static std::string letters() {
    const auto& [reader, handover, work] = GetParam();
    return {reader[0], handover[0], work[0]};
  }

  void ask(ConnectionId client) {
    host_.push(EventKind::kData, client, "g");
    host_.run_until([&] { return host_.received[client] == ".g"; });
    host_.received[client].clear();
  }

  ServerHost host_{
      {.program = kServer, .heap_bytes = 128 * kMiB, .arguments = {"", "shaped_server", letters()}}};
};

TEST_P(Shapes, ACrashIsUndoneAndBlamedOnItsClient) {
  host_.push(EventKind::kOpen, kCulprit);
  host_.give_credit(kCulprit, kMiB);
  if (std::get<1>(GetParam()) == "count") {  // only an idle moment shows that such a loop is a wait
    host_.run_until(
        [&, goal = host_.guest().counters().turns + 200] { return host_.guest().counters().turns > goal; });
  }
  for (int count = 0; count < 5; ++count) {
    ask(kCulprit);
    ask(TestHost::kClient);
  }
  host_.close_epoch();
  host_.push(EventKind::kData, kCulprit, "x");
  const channel::Crash crash = host_.run_until_crash();
  EXPECT_EQ(crash.event, EventKind::kData);
  EXPECT_EQ(crash.connection, kCulprit);
  host_.run_until([&] { return host_.guest().stopped(); });
  ASSERT_TRUE(host_.guest().roll_back());
  ASSERT_EQ(host_.received[kCulprit], "");
  host_.restart();
  ask(TestHost::kClient);
}

INSTANTIATE_TEST_SUITE_P(All, Shapes,
                         ::testing::Combine(Values("blocks", "spins", "ticks"),
                                            Values("none", "wake", "pause", "count", "yield", "backoff",
                                                   "eightstages"),
                                            Values("nothing", "sleep", "yield", "integrate")),
                         [](const auto& shape) { return fmt::format("{}", fmt::join(shape.param, "_")); });

}  // namespace
}  // namespace ccr::testing
