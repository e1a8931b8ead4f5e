// A log that is too much for one upload at a time.
#include <latch>

#include "archive/pruning.h"
#include "tests/archive/fixture.h"

namespace ccr::archive {
namespace {

using testing::HasSubstr;

// Lets a test act as each object is about to be written.
struct WatchedStore final : ObjectStore {
  explicit WatchedStore(const Path& folder) : inner(open_folder_store(folder)) {}

  Result<> create(const std::string& name, ByteView bytes) override {
    if (before_create) CCR_TRY(before_create(name, bytes));
    return inner->create(name, bytes);
  }
  Result<Bytes> get(const std::string& name) override { return inner->get(name); }
  Result<> list(const std::string& folder, const std::string& after, const Visit& visit) override {
    return inner->list(folder, after, visit);
  }
  Result<std::vector<std::string>> folders() override { return inner->folders(); }
  Result<bool> has_atomic_writes() override { return inner->has_atomic_writes(); }
  Result<> remove(const std::string& name) override { return inner->remove(name); }

  std::shared_ptr<ObjectStore> inner;
  std::function<Result<>(const std::string&, ByteView)> before_create;
};

class Pieces : public ArchiveTest {
 protected:
  Pieces() {
    ship_replies({10});
    take_base(11);
    witness_.batch_size = 2;
    for (UnixMicros time = 20; time <= 60; time += 10) reply(time);
  }

  Result<Shipper::Step> step() { return Shipper({store_, folder_, {}}, witness_).step(record_, {}); }
  std::vector<std::string> pieces() const {
    std::vector<std::string> names;
    EXPECT_TRUE(store_->list(kPiecesFolder, "", [&](const Listed& piece) {
      names.push_back(piece.name);
      return true;
    }));
    return names;
  }

  std::shared_ptr<WatchedStore> store_ = std::make_shared<WatchedStore>(folder_);
};

TEST_F(Pieces, GoSideBySideAndKeepEveryMoment) {
  std::latch all_under_way(3);
  store_->before_create = [&](const std::string& name, ByteView /*bytes*/) -> Result<> {
    if (name.starts_with(kPiecesFolder)) all_under_way.arrive_and_wait();
    return {};
  };
  EXPECT_FALSE(step().value().has_more);
  EXPECT_EQ(pieces().size(), 3U);
  EXPECT_EQ(witness_.kept_after, 1U);
  EXPECT_EQ(trail(), "10 20 30 40 50 60");
  stay_idle_until(70);
  for (UnixMicros time = 15; time < 70; time += 10) EXPECT_EQ(restore(time), std::to_string(time - 5));
}

TEST_F(Pieces, NoneCanGoOrChangePlacesUnnoticed) {
  ship();
  const std::vector<std::string> names = pieces();
  std::filesystem::rename(folder_ / names.at(2), folder_ / names.at(1));
  EXPECT_THAT(restore(), HasSubstr(names[1] + ": it is damaged"));
  std::filesystem::remove(folder_ / names[1]);
  EXPECT_THAT(trail(), HasSubstr(names[1] + " is missing"));
}

TEST_F(Pieces, CountForNothingUnlessAllArrive) {
  store_->before_create = [](const std::string& name, ByteView /*bytes*/) {
    return name.ends_with("-01") ? fail("the disk is full") : Result<>();
  };
  EXPECT_EQ(error_of(step()), "the disk is full");
  EXPECT_THAT(pieces(), testing::IsEmpty());
  EXPECT_EQ(trail(), "10");
}

TEST_F(Pieces, OfTheLoserOfARaceAreRemoved) {
  store_->before_create = [this](const std::string& name, ByteView /*bytes*/) -> Result<> {
    if (name.starts_with(kLogFolder)) ship();
    return {};
  };
  EXPECT_TRUE(step().value().has_more);
  EXPECT_EQ(pieces().size(), 3U);
  EXPECT_EQ(restore(), "60");
}

TEST_F(Pieces, StayIfOnlyTheAnswerWasLost) {
  store_->before_create = [this](const std::string& name, ByteView bytes) -> Result<> {
    if (!name.starts_with(kLogFolder)) return {};
    CCR_TRY(store_->inner->create(name, bytes));
    return fail("it timed out");
  };
  EXPECT_FALSE(step());
  EXPECT_EQ(restore(), "60");
}

TEST_F(Pieces, ArePrunedWithTheirObject) {
  ship();
  take_base(61);
  while (prune(*archive_, 65).value()) continue;
  EXPECT_EQ(restore(), "60");
  ship_replies({70});
  take_base(71);
  while (prune(*archive_, 75).value()) continue;
  EXPECT_THAT(pieces(), testing::IsEmpty());
}

// Never edit a sample: a new format gets a new one.
TEST_F(ArchiveTest, TheSampleWithPiecesStillOpens) {
  archive_.emplace(open_folder_store(CCR_SAMPLES "/archive-pieces-v1"), "sample", std::nullopt);
  EXPECT_EQ(trail(), "10 20 30 40 50 60");
  EXPECT_EQ(restore(45), "40");
  EXPECT_EQ(trail(5, 10), "[late start 0-10] 10");
}

TEST_F(Pieces, DISABLED_WriteSample) {
  ship();
  std::filesystem::copy(folder_, CCR_SAMPLES "/archive-pieces-new", std::filesystem::copy_options::recursive);
}

}  // namespace
}  // namespace ccr::archive
