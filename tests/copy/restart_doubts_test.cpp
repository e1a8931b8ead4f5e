#include "copy/restart_doubts.h"

#include <gmock/gmock.h>

namespace ccr::copy {
namespace {

using channel::SaveRecord;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using enum channel::Refusal::Reason;

std::vector<std::string> doubts_of(channel::Refusal::Reason how, uint32_t number, SaveRecord record) {
  RestartDoubts doubts;
  doubts.judge_ending({how, static_cast<uint16_t>(record), number});
  EXPECT_EQ(doubts.check("").has_value(), doubts.reasons().empty());
  return doubts.reasons();
}

TEST(RestartDoubts, AProgramThatReportsNothingCountsAsHavingASetback) {
  RestartDoubts doubts;
  doubts.judge_ending({kExited, 0, 0});  // as every earlier layer reports a status of 0
  EXPECT_THAT(doubts.reasons(), ElementsAre(HasSubstr("linked with ccr 0.5.0")));
  EXPECT_EQ(doubts_of(kExited, 0, SaveRecord{99}).size(), 1);
}

TEST(RestartDoubts, OnlyAnOrderlyEndWithACleanRecordLeavesNone) {
  EXPECT_THAT(doubts_of(kExited, 0, SaveRecord::kClean), IsEmpty());
  EXPECT_THAT(doubts_of(kExited, 128 + SIGINT, SaveRecord::kClean), IsEmpty());
  EXPECT_THAT(doubts_of(kKilled, SIGTERM, SaveRecord::kClean), IsEmpty());
  EXPECT_THAT(doubts_of(kExited, SIGINT, SaveRecord::kClean), ElementsAre(HasSubstr("status 2")));
  EXPECT_THAT(doubts_of(kExited, 0, SaveRecord::kSetback), ElementsAre(HasSubstr("may be missing")));
  EXPECT_THAT(doubts_of(kKilled, SIGKILL, SaveRecord::kNoFile),
              ElementsAre(HasSubstr("SIGKILL"), HasSubstr("no file")));
}

}  // namespace
}  // namespace ccr::copy
