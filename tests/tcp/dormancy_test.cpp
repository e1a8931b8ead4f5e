// Bug 10406.
#include <gtest/gtest.h>

#include "tests/tcp/world.h"

namespace ccr::protocol::tcp {
namespace {

TEST(Dormancy, AnAddressThatIsGivenUpNeitherAcceptsNorResetsUntilItIsTakenBack) {
  World world{1};
  world.run_for(2s);
  world.service().set_dormant(true);
  const ModelPeer& peer = world.connect(kEchoPort, {.total = 100, .shuts_down_from = Time::max()});
  world.run_for(2s);
  EXPECT_EQ(world.service().count_records(), 0U);
  EXPECT_NE(peer.tcp->state(), ModelTcp::State::kReset);
  world.service().set_dormant(false);
  EXPECT_TRUE(world.run_until([&] { return peer.received == 100; }, 10s));
}

}  // namespace
}  // namespace ccr::protocol::tcp
