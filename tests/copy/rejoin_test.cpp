#include "copy/rejoin.h"

#include <gtest/gtest.h>

namespace ccr::copy {
namespace {

class RejoinTest : public testing::Test {
 protected:
  // For the host of the primary whose last word that was.
  static Duration patience(const protocol::Heartbeat& last, uint64_t resident_bytes) {
    Rejoin rejoin;
    rejoin.on_following({1, protocol::Role::kPrimary, "old"}, {2, protocol::Role::kStandby, "own"});
    rejoin.on_heartbeat({.stuck = true});
    rejoin.on_heartbeat(last);
    const std::optional<Rejoin::Candidate> candidate = rejoin.take_candidate(resident_bytes, Time(1000s));
    EXPECT_FALSE(rejoin.take_candidate(resident_bytes, Time(1001s)));
    return candidate ? candidate->patience : 0ns;
  }
};

TEST_F(RejoinTest, ASilentPrimaryIsAwaitedNoLongerThanAFillWouldTake) {
  EXPECT_EQ(patience({}, 16 * kGiB), 1100ms);
  EXPECT_EQ(patience({}, 10 * kMiB) / 1ms, 104);
}

TEST_F(RejoinTest, OneThatWasStuckIsNot) { EXPECT_EQ(patience({.stuck = true}, 16 * kGiB), 0ns); }

TEST_F(RejoinTest, OneThatYieldedIsAwaitedWhateverItsSize) { EXPECT_EQ(patience({.yield = true}, kMiB), 1s); }

}  // namespace
}  // namespace ccr::copy
