// A restore can repeat a term's number, if etcd has gone back with the disks. The simulator forbids that.
#include <gtest/gtest.h>

#include "protocol/node.h"
#include "tests/protocol/idle_environment.h"

namespace ccr::protocol {
namespace {

TEST(Rollback, AGatewayExposesOneThoughThePrimaryRepeatsItsTerm) {
  IdleEnvironment environment;
  const Member self{9, Role::kPrimary};
  Node node(environment, environment, self, {.term = 2, .primary = self}, 1);
  const Time now = Time() + 1h;
  Streams streams;
  streams.apply({.gateway = 42, .slot = 1, .consumed = 10});
  node.start_as_first_primary(now, streams);

  node.primary()->on_message(42, Lane::kGateway, Hello{.term = 2, .progress = 10, .progress_term = 2}, now);
  EXPECT_FALSE(node.primary()->stopping());
  node.primary()->on_message(42, Lane::kGateway, Hello{.term = 2, .progress = 11, .progress_term = 2}, now);
  const std::string halted = node.primary()->parting().value_or(Parting()).halted;
  EXPECT_NE(halted.find("rolled back"), std::string::npos);
}

}  // namespace
}  // namespace ccr::protocol
