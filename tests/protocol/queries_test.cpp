#include "protocol/streams/queries.h"

#include <gtest/gtest.h>

namespace ccr::protocol {
namespace {

// Bug 13312.
TEST(Queries, OneThatIsWithdrawnInTimeNeverReachesTheGuest) {
  Queries queries;
  for (const Queries::Id id : {1, 2}) queries.add(EventKind::kSignal, {}, [](const Result<Bytes>&) {}, id);
  queries.on_fed(1);
  EXPECT_FALSE(queries.withdraw(1));
  EXPECT_TRUE(queries.withdraw(2));
  queries.on_released(1);
  EXPECT_FALSE(queries.next());
}

}  // namespace
}  // namespace ccr::protocol
