// The rules for claims, against rivals, lost answers, and news that comes late, twice or by way of others.
#include <gtest/gtest.h>

#include <random>

#include "archive/claim.h"
#include "archive/contacts.h"
#include "tests/archive/flaky_store.h"

namespace ccr::archive {
namespace {

using Source = ClaimLedger::Source;

constexpr protocol::WorkloadId kOld = 5;
constexpr uint64_t kSeeds = 500;

// Sites take a hand-over up, or back, while one another's requests are under way.
class Race {
 public:
  Race(uint64_t seed, bool is_atomic) : random_(seed) {
    EXPECT_TRUE(Archive(store_, "sim", {})
                    .append({.number = 1, .owner = kOld, .is_handed_over = true, .workload = kOld}));
    store_->is_atomic = is_atomic;
    store_->meanwhile = [this] {
      if (random_() % 4 == 0) contend();
    };
  }

  int count_winners() {
    while (tries_left_ > 0) contend();
    return winners_;
  }

 private:
  void contend() {
    if (tries_left_-- <= 0) return;
    if (random_() % 3 == 0) store_->fails_in = static_cast<int>(1 + random_() % 20);
    const Archive archive(store_, "sim", {});
    const Result<LogObject> seen = archive.last();
    if (!seen || !seen->header.is_handed_over) return;
    const protocol::WorkloadId site = std::exchange(may_take_back_, false) ? kOld : ++last_site_;
    if (claim(archive, *seen, site)) return void(++winners_);
    const Archive again(store_, "sim", {});
    if (const Result<LogObject> last = again.last(); last && last->header.owner == site && site != kOld)
      std::ignore = give_back(again, *last);
  }

  std::mt19937_64 random_;
  const std::shared_ptr<FlakyStore> store_ = std::make_shared<FlakyStore>();
  bool may_take_back_ = random_() % 2 == 0;
  protocol::WorkloadId last_site_ = kOld;
  int tries_left_ = 6;
  int winners_ = 0;
};

// Bug 10405.
TEST(ClaimsSimulation, AtMostOneSiteWinsEvenIfTheStoreLetsBothWritesSucceed) {
  for (const bool is_atomic : {true, false}) {
    uint64_t won = 0;
    for (uint64_t seed = 0; seed < kSeeds; ++seed) {
      const int winners = Race(seed, is_atomic).count_winners();
      ASSERT_LE(winners, 1) << seed << ", atomic: " << is_atomic;
      won += winners;
    }
    EXPECT_GT(won, kSeeds / 2);
  }
}

TEST(ClaimsSimulation, AStoreThatWasCaughtStaysRefused) {
  const auto store = std::make_shared<FlakyStore>();
  const Archive archive(store, "sim", {});
  ASSERT_TRUE(archive.check_sole_winner({.number = 2, .owner = 6}));
  ASSERT_FALSE(archive.check_sole_winner({.number = 2, .owner = 7}));
  EXPECT_FALSE(Archive(store, "sim", {}).append({.number = 3}));
  ASSERT_TRUE(store->remove(kCaughtName));
  EXPECT_TRUE(Archive(store, "sim", {}).append({.number = 3}));
}

// Each odd count is another site's claim, and each even one a take-back.
TEST(ClaimsSimulation, HostsThatTradeTheirNewsAgreeOnTheLatest) {
  const protocol::Record record{.archives = {{"sim"}}};
  for (uint64_t seed = 0; seed < kSeeds; ++seed) {
    std::mt19937_64 random(seed);
    std::array<ClaimLedger, 4> hosts;
    const auto any = [&]() -> ClaimLedger& { return hosts.at(random() % hosts.size()); };
    const auto pass_on = [](const ClaimLedger& from, ClaimLedger& to) {
      for (const ClaimNews& news : from.all()) to.note(news, Source::kHost);
    };
    const uint64_t last = 1 + random() % 5;
    for (uint64_t claims = 1; claims <= last; ++claims) {
      ClaimLedger& told = any();
      told.note({"sim", claims, claims % 2 == 1}, Source::kStore);
      for (int turn = 0; turn < 6; ++turn) {
        pass_on(ClaimLedger(any()), any());
        any().note({"sim", 2 * (random() % (claims / 2 + 1)), false}, Source::kStore);  // a thawed archiver
        ASSERT_EQ(told.halt_for(record).empty(), claims % 2 == 0) << seed;
      }
    }
    ClaimLedger all;
    for (const ClaimLedger& host : hosts) pass_on(host, all);
    ASSERT_EQ(all.halt_for(record).empty(), last % 2 == 0) << seed;
  }
}

TEST(Ledger, AClaimCountsUnderAnotherUrlAndInAnArchiveBegunAnew) {
  const protocol::Record record{.archives = {{"/east"}}};
  ClaimLedger ledger;
  ledger.note({"/west", 1, true}, Source::kStore);
  EXPECT_EQ(ledger.halt_for(record), "/east");
  ledger.note({"/east", 3, false}, Source::kStore);
  EXPECT_EQ(ledger.halt_for(record), "");
  ledger.note({"/east", 1, true}, Source::kStore);
  EXPECT_EQ(ledger.halt_for(record), "/east");
  ledger.note({"/east", 3, false}, Source::kHost);  // which has not heard of that
  EXPECT_EQ(ledger.halt_for(record), "/east");
}

// Bug 13801.
TEST(Ledger, AHaltNamesAnArchiveThatThisSiteCanTakeBack) {
  ClaimLedger ledger;
  ledger.note({"/west", 1, true}, Source::kStore);
  EXPECT_EQ(ledger.halt_for({.archives = {{"/east"}, {"/second"}}}), "/east");
}

// Bug 10401.
TEST(HandOversMark, StandsOnlyOnTheWordOfAPrimaryThatHasNotServedSince) {
  const LogHeader mark{.is_handed_over = true, .halted_at = 7, .halted_progress = 100};
  control::CopyReport copy{.record = {.version = 6}, .progress = 100};
  EXPECT_EQ(judge_mark(mark, {copy}), Mark::kUnknown);
  copy.record = {.version = 8, .handed_over = "sim"};
  EXPECT_EQ(judge_mark(mark, {copy}), Mark::kUnknown);
  copy.primary.emplace().in_sync = true;
  EXPECT_EQ(judge_mark(mark, {copy}), Mark::kStands);
  EXPECT_EQ(judge_mark(mark, {copy, {.record = {.version = 9}}}), Mark::kHasEnded);
  ++copy.progress;
  EXPECT_EQ(judge_mark(mark, {copy}), Mark::kHasEnded);
}

}  // namespace
}  // namespace ccr::archive
