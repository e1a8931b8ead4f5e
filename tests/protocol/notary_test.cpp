// What a notary signs, and which signers are a quorum.
#include <gtest/gtest.h>

#include <bit>

#include "protocol/record/record_keeper.h"
#include "tests/protocol/notary_lists.h"

namespace ccr::protocol {
namespace {

using enum Signature::Verdict;

class OneNotary : public testing::Test {
 protected:
  const Record first = first_record(5);
  const Record second = descended_from(first, first);
  const Record rival = descended_from(first, taken_over(first, {2}));
  NotaryEntry entry;
};

TEST_F(OneNotary, SignsItsOwnRecordOrAHigherVersion) {
  EXPECT_EQ(entry.sign({second}).verdict, kSigned);
  EXPECT_EQ(entry.sign({second}).verdict, kSigned);
  EXPECT_EQ(entry.sign({rival}).held, second);
  EXPECT_EQ(entry.sign({first, true}).held, second);
  EXPECT_EQ(entry.sign({descended_from(rival, rival)}).verdict, kSigned);
}

TEST_F(OneNotary, AfterAPromiseItSignsOnlyALaterGeneration) {
  entry.sign({second});
  EXPECT_EQ(entry.promise({0, rank_of(first), rank_of(first)}).verdict, kRefused);
  EXPECT_EQ(entry.promise({0, rank_of(second), rank_of(second)}).verdict, kSigned);
  EXPECT_EQ(entry.sign({second, true}).verdict, kRefused);
  EXPECT_EQ(entry.sign({descended_from(second, second)}).verdict, kRefused);
  EXPECT_EQ(entry.take_note({0, 0, {9, 99}}).verdict, kRefused);
  Record forced = first;
  forced.generation_id = 7;
  EXPECT_EQ(entry.sign({forced}).verdict, kSigned);
  EXPECT_FALSE(entry.fence);
}

TEST_F(OneNotary, APromiseEndsIfTheOthersHaveSealedALaterRecord) {
  entry.promise({0, rank_of(first), rank_of(first)});
  EXPECT_EQ(entry.sign({second, true}).verdict, kSigned);
  EXPECT_EQ(entry.sign({descended_from(second, second)}).verdict, kSigned);
}

TEST_F(OneNotary, GivesUpABeatenRecordButNeverASealedOne) {
  entry.sign({rival});
  EXPECT_EQ(entry.sign({second, true}).verdict, kSigned);
  EXPECT_TRUE(entry.sign({second}).is_sealed);
  EXPECT_EQ(entry.sign({rival, true}).verdict, kRefused);
  EXPECT_FALSE(entry.sign({descended_from(second, second)}).is_sealed);
}

TEST_F(OneNotary, ComparesGenerationsBeforeVersionsAndKeepsTheirNotesApart) {
  Record forced = first;
  forced.generation_id = 7;
  entry.sign({second});
  entry.take_note({0, 0, {1, 90}});
  const Signature signature = entry.sign({forced});
  EXPECT_EQ(signature.verdict, kSigned);
  EXPECT_EQ(signature.note, Mark());
  EXPECT_EQ(entry.sign({descended_from(second, second)}).held, forced);
  EXPECT_EQ(entry.take_note({0, 0, {9, 99}}).verdict, kRefused);
  entry.take_note({0, 7, {1, 3}});
  EXPECT_EQ(entry.sign({forced}).note, (Mark{1, 3}));
}

TEST_F(OneNotary, KnowsAGenerationThatHasNoIdByItsCount) {
  Record forced = first;
  forced.generation = 1;
  entry.sign({second});
  entry.take_note({0, 0, {9, 90}});
  EXPECT_EQ(entry.sign({forced}).note, Mark());
  EXPECT_EQ(entry.sign({second, true}).held, forced);
  EXPECT_EQ(entry.take_note({0, 0, {9, 99}}).verdict, kRefused);
}

TEST_F(OneNotary, HandsATakeoverItsHighestNoteAndTakesNoMoreFromThatTerm) {
  entry.sign({first});
  entry.take_note({0, 0, {1, 9}});
  entry.take_note({0, 0, {1, 8}});
  EXPECT_EQ(entry.sign({rival}).note, (Mark{1, 9}));
  EXPECT_EQ(entry.take_note({0, 0, {1, 10}}).verdict, kRefused);
  EXPECT_EQ(entry.take_note({0, 0, {2, 5}}).verdict, kSigned);
  EXPECT_EQ(entry.note, (Mark{2, 5}));
}

TEST_F(OneNotary, RevivesNoDeletedWorkload) {
  entry.is_deleted = true;
  EXPECT_EQ(entry.sign({second, true}).verdict, kDeleted);
  EXPECT_EQ(entry.take_note({0, 0, {1, 1}}).verdict, kDeleted);
}

// Each mask has a bit for each notary.
bool is_quorum(size_t notaries, unsigned signers, unsigned restarted) {
  Tally tally(first_record(notaries).notaries);
  for (DiskId disk = 0; disk < notaries; ++disk) {
    if ((signers >> disk & 1U) != 0) tally.add(disk, kFirstBoot + (restarted >> disk & 1U));
  }
  return tally.is_quorum();
}

TEST(Quorum, IsAsTheManualSays) {
  const std::map<size_t, std::pair<int, int>> needed{
      {1, {1, 1}}, {2, {2, 2}}, {3, {2, 3}}, {4, {3, 3}}, {5, {3, 4}}};
  for (const auto& [size, least] : needed) {
    for (unsigned masks = 0; masks < 1U << 2 * size; ++masks) {
      const unsigned signers = masks >> size;
      const bool expected =
          std::popcount(signers & ~masks) >= least.first || std::popcount(signers) >= least.second;
      EXPECT_EQ(is_quorum(size, signers, masks), expected) << size << " " << masks;
    }
  }
}

TEST(Quorum, SharesASignerWithAnyOtherBesidesOneThatHasForgotten) {
  for (size_t size = 2; size <= kNotaries; ++size) {
    for (unsigned masks = 0; masks < 1U << 2 * size; ++masks) {
      const unsigned before = masks >> size;
      EXPECT_TRUE(!is_quorum(size, before, 0) || !is_quorum(size, masks, 1) || (before & masks & ~1U) != 0);
    }
  }
}

TEST(Quorum, CountsEachNamedDiskOnceAndNoOther) {
  Tally tally(first_record(3).notaries);
  for (const BootId boot : {1, 2, 3}) tally.add(0, boot);
  for (const DiskId disk : {7, 8}) tally.add(disk, kFirstBoot);
  EXPECT_FALSE(tally.is_quorum());
  EXPECT_EQ(tally.missing(), (std::vector<std::string>{"h1", "h2"}));
}

}  // namespace
}  // namespace ccr::protocol
