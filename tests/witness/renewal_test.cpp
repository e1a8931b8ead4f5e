// A fresh image in place of a merge. power_loss_test.cpp cuts the power amid those.
#include "witness/renewal.h"

#include <thread>

#include "tests/witness/fixture.h"
#include "tests/witness/simulated_disk.h"

namespace ccr::witness {
namespace {

using protocol::Index;

const Options kRenewing{.log_limit = 2 * kMiB, .open_async_writer = open_no_writer, .least_log_to_renew = 0};

class Renewing : public StoreTest {
 protected:
  void SetUp() override {
    store_ = create_filled(directory_, history_, kRenewing).value();
    ASSERT_OK(await_request());
  }

  Result<> append(protocol::Term term = 1) {
    return wait_for(*store_, store_->append(history_.extend(term, true, 4)));
  }

  Result<> await_request() {
    for (int left = 10'000; left > 0 && !renewal_; --left) {
      CCR_TRY(append_epochs(*store_, history_, 1));
      eventually([&] {
        renewal_ = store_->take_renewal();
        return renewal_ || !store_->merge_progress();
      });
    }
    return renewal_ ? Result<>() : fail("it never asked");
  }

  // Nothing that comes meanwhile is released.
  Result<> send(BlockNumber blocks = History::kBlocks) {
    start_ = history_.last();
    CCR_TRY(renewal_->seed(history_.at(start_).checkpoint()));
    for (BlockNumber block = 0; block < blocks; ++block) {
      CCR_TRY(append());
      CCR_TRY(renewal_->put(history_.block(block, history_.last())));
    }
    CCR_TRY(renewal_->catch_up(history_.last()));
    return renewal_->finish();
  }

  // Returns whether the fresh image was taken. Otherwise the log was merged.
  bool settle() {
    store_->release(history_.last());
    renewal_.reset();
    EXPECT_TRUE(eventually([&] { return !store_->merge_progress(); }));
    EXPECT_EQ(error_of(check_snapshot(*store_, history_, history_.last())), "no error");
    const Manifest manifest = Manifest::load({directory_}).value();
    EXPECT_GT(manifest.log_start.segment, 0);
    return !manifest.filled_as_of.empty() && manifest.checkpoint.position.index == start_;
  }

  Result<> take_over(Index keep_through) {
    const Index last = history_.last();
    store_->accept_term(2);
    history_.truncate(keep_through);
    store_->truncate(keep_through);
    while (history_.last() <= last) CCR_TRY(append(2));
    return {};
  }

  std::shared_ptr<Renewal> renewal_;
  Index start_ = 0;
};

TEST_F(Renewing, FreesTheLogTimeAfterTime) {
  for (int round = 0; round < 3; ++round) {
    ASSERT_OK(await_request());
    ASSERT_OK(send());
    EXPECT_TRUE(settle());
    EXPECT_LT(store_->disk_bytes(), 2 * kRenewing.log_limit);
  }
  ASSERT_OK(reopen({.check_at_once = true}));
  ASSERT_OK(check_snapshot(*store_, history_, history_.last()));
}

TEST_F(Renewing, AMergeGoesOnFromAFreshImageIfThePrimaryRefusesTheNext) {
  ASSERT_OK(send());
  EXPECT_TRUE(settle());
  ASSERT_OK(await_request());
  EXPECT_FALSE(settle());
}

TEST_F(Renewing, ABusyPrimaryIsAskedAgainButNotForEver) {
  int requests = 0;
  for (; Manifest::load({directory_})->log_start.segment == 0; ++requests) {
    ASSERT_LT(store_->disk_bytes(), 2 * kRenewing.log_limit);
    std::exchange(renewal_, nullptr)->put_off();
    ASSERT_OK(await_request());
  }
  EXPECT_GT(requests, 1);
}

TEST_F(Renewing, AnImageThatLacksABlockIsDropped) {
  ASSERT_OK(send(History::kBlocks - 1));
  EXPECT_FALSE(settle());
}

TEST_F(Renewing, AnImageWithChangesThatATakeoverDroppedIsDropped) {
  ASSERT_OK(send());
  ASSERT_OK(take_over(start_ + 1));
  EXPECT_FALSE(settle());
}

TEST_F(Renewing, AnImageOutlastsATakeoverThatKeptAllOfIt) {
  ASSERT_OK(send());
  ASSERT_OK(take_over(history_.last()));
  EXPECT_TRUE(settle());
}

TEST_F(Renewing, AnImageWhoseLastEntriesAreLostIsDamaged) {
  ASSERT_OK(send());
  ASSERT_TRUE(settle());
  close();
  Manifest later = Manifest::load({directory_}).value();
  ++later.exact_from;
  ASSERT_OK(ManifestFile({directory_}).save(later));
  EXPECT_THAT(error_of(reopen()), testing::HasSubstr("lacks entry"));
}

TEST_F(Renewing, AnImageThatAVerifyDidNotSeeIsDropped) {
  ASSERT_OK(send());
  store_->hold(history_.last()).reset();
  EXPECT_FALSE(settle());
}

TEST_F(Renewing, AnImageWaitsForAnArchiveLongerThanForARelease) {
  constexpr uint64_t kArchive = 1;
  store_->keep_log(kArchive, history_.last());
  ASSERT_OK(send());
  store_->release(history_.last());
  renewal_.reset();
  std::this_thread::sleep_for(10500ms);
  EXPECT_EQ(Manifest::load({directory_})->log_start.segment, 0);
  store_->keep_log(kArchive, history_.last());
  EXPECT_TRUE(settle());
}

TEST_F(Renewing, ItGivesUpRatherThanSlowTheGuest) {
  ASSERT_OK(append_epochs(*store_, history_, kRenewing.log_limit / 2 / kSectorSize + 1));
  EXPECT_FALSE(store_->backlogged());
  EXPECT_EQ(error_of(send()), "the log has outrun it");
  EXPECT_FALSE(settle());
}

TEST_F(Renewing, AFullDiskCostsOnlyTheImage) {
  {
    const SimulatedDisk disk(directory_, [](const SimulatedDisk::Operation& operation) {
      return SimulatedDisk::Verdict{operation.name == "image" ? ENOSPC : 0};
    });
    EXPECT_FALSE(send());
  }
  EXPECT_FALSE(settle());
}

TEST_F(Renewing, AStoreThatClosesWantsItBack) {
  store_.reset();
  EXPECT_TRUE(eventually([&] { return renewal_->stop_token().stop_requested(); }));
  renewal_.reset();
  ASSERT_OK(reopen());
  ASSERT_OK(check_snapshot(*store_, history_, history_.last()));
}

}  // namespace
}  // namespace ccr::witness
