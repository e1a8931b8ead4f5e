#include "copy/appeal.h"

#include <gtest/gtest.h>

namespace ccr::copy {
namespace {

using enum protocol::Role;

// Of the primary, the standby, the far witness, and the home witness, which asks. 0 could not be read.
Appeal judge(const std::array<uint64_t, 4>& digests) {
  control::Verification compared{
      1, {{"a", kPrimary, 0, ""}, {"b", kStandby, 0, ""}, {"c", kWitness, 0, ""}, {"a", kWitness, 0, ""}}};
  for (size_t place = 0; control::CopyDigest & copy : compared.copies) {
    copy.digest = digests.at(place++);
    if (copy.digest == 0) copy.error = "no answer";
  }
  protocol::Member asker;
  asker.host = "a";
  asker.role = kWitness;
  return judge_appeal(compared, asker);
}

TEST(Appeal, IsWonWithAnyEqualCopy) {
  EXPECT_EQ(judge({1, 1, 2, 2}), Appeal::kWon);
  EXPECT_EQ(judge({1, 2, 0, 2}), Appeal::kWon);
  EXPECT_EQ(judge({1, 0, 0, 1}), Appeal::kWon);
}

TEST(Appeal, IsLostOnlyAgainstTwoOthers) {
  EXPECT_EQ(judge({1, 0, 1, 2}), Appeal::kLost);
  EXPECT_EQ(judge({1, 0, 0, 2}), Appeal::kUndecided);
}

TEST(Appeal, NeedsThePrimarysDigestAndItsOwn) {
  EXPECT_EQ(judge({0, 2, 2, 2}), Appeal::kUndecided);
  EXPECT_EQ(judge({1, 1, 1, 0}), Appeal::kUndecided);
}

}  // namespace
}  // namespace ccr::copy
