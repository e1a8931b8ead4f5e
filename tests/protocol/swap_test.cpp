// What a copy makes of etcd's answers about its record.
#include <gtest/gtest.h>

#include "protocol/record/record_keeper.h"
#include "tests/protocol/idle_environment.h"

namespace ccr::protocol {
namespace {

class Swap : public testing::Test {
 protected:
  IdleEnvironment environment;
  const Member self{9, Role::kPrimary};
  const Record record{.term = 1, .primary = self, .notaries = {{"a", "a", 1, 1}}};
  const Time now = Time() + 1h;
};

TEST_F(Swap, IsWantedForARecordWhoseProofHasEndedWithItsSecret) {
  for (const bool lacks_proof : {false, true}) {
    RecordKeeper keeper(environment, self, record, 0);
    keeper.tick(now);
    keeper.on_lookup(Lookup{.record = record, .revision = 1, .lacks_proof = lacks_proof}, now);
    EXPECT_EQ(keeper.wants_renewal(), lacks_proof);
  }
}

}  // namespace
}  // namespace ccr::protocol
