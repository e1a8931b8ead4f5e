#include "notary/store.h"

#include <gmock/gmock.h>

#include "base/hash.h"
#include "base/wire.h"
#include "tests/directory/records.h"
#include "tests/directory/test_etcd.h"
#include "tests/witness/simulated_disk.h"

namespace ccr::notary {
namespace {

using testing::error_of;
using testing::must;
using witness::SimulatedDisk;
using Call = SimulatedDisk::Call;
using Operation = SimulatedDisk::Operation;
using Verdict = SimulatedDisk::Verdict;

Entries signing(protocol::WorkloadId id, uint64_t version, size_t padding = 0) {
  protocol::Record record = testing::notarised(testing::record_of("book", id, 9000), 0, version);
  record.spec.argv = {std::string(padding, 'x')};
  return {{id, {.record = record, .note = {1, version}}}};
}

Entries noting(protocol::WorkloadId id, uint64_t index) { return {{id, {.note = {1, index}}}}; }

class NotaryStore : public ::testing::Test {
 protected:
  Store reopen() const { return must(Store::open(path_)); }
  Bytes bytes() const { return must(read_file(path_, kMaxFileBytes)); }

  testing::Folder folder_;
  const Path path_ = folder_.path / "notary";
};

// Cuts the power before every write and sync, through snapshots, growth, restarts and syncs that fail.
TEST_F(NotaryStore, APowerCutKeepsItsIdAndAllThatWasSaved) {
  std::mt19937_64 random(1);
  Store store = reopen();
  const protocol::DiskId disk = store.disk();
  std::vector<Entries> allowed(1);  // what was last saved, and each state since
  witness::FileContents left;
  for (uint64_t version = 1; version < 240;) {
    {
      const SimulatedDisk* watched = nullptr;
      const SimulatedDisk simulated(folder_.path, [&](const Operation& operation) {
        left = watched->after_power_loss(random);
        const Contents found = must(decode_file(left.at("notary")));
        EXPECT_EQ(found.damage.value_or(Error{}).message, "");
        EXPECT_EQ(found.disk, disk);
        EXPECT_GT(std::ranges::count(allowed, found.entries), 0) << version;
        return Verdict{operation.call == Call::kSyncFile && random() % 15 == 0 ? EIO : 0};
      });
      watched = &simulated;
      for (int saves = 0; saves < 40; ++saves, ++version) {
        const protocol::WorkloadId id = 1 + random() % (1 + version / 16);
        const Entries changes =
            random() % 4 == 0 ? noting(id, version) : signing(id, version, random() % 30'000);
        allowed.push_back(store.entries());
        notary::apply(changes, allowed.back());
        const bool is_cut_short = saves == 39;  // the next run starts from amid this one
        if (store.save(changes) && !is_cut_short) allowed = {store.entries()};
      }
    }
    witness::write_files(folder_.path, left);
    store = reopen();
    allowed = {store.entries()};
  }
  EXPECT_GT(bytes().size(), 512 * kKiB);
}

TEST_F(NotaryStore, DamageAnywhereIsSeenEvenInTheLastBatch) {
  Store store = reopen();
  for (uint64_t version = 1; version <= 3; ++version) must(store.save(signing(1, version)));
  const Bytes sound = bytes();
  for (size_t sector = 0; sector < sound.size() / kSectorBytes; sector += sector < 16 ? 1 : 53) {
    const auto offset = static_cast<ptrdiff_t>(sector * kSectorBytes);
    Bytes flipped = sound, zeroed = sound;
    flipped[offset + sector * 37 % kSectorBytes] ^= 1;
    std::fill_n(zeroed.begin() + offset, kSectorBytes, 0);
    for (const Bytes& damaged : {flipped, zeroed, Bytes(sound.begin(), sound.begin() + offset)})
      EXPECT_TRUE(must(decode_file(damaged)).damage) << sector;
  }
}

TEST_F(NotaryStore, AWriteThatTheDiskDroppedIsSeenOnceAnotherFollows) {
  Store store = reopen();
  must(store.save(signing(1, 1)));
  const Bytes before = bytes();
  must(store.save(noting(1, 2)));
  const Bytes between = bytes();
  must(store.save(noting(2, 1)));
  Bytes after = bytes();
  for (size_t place = 0; place < after.size(); ++place) {
    if (between[place] != before[place]) after[place] = before[place];
  }
  EXPECT_THAT(must(decode_file(after)).damage.value_or(Error{}).message, ::testing::HasSubstr("was synced"));
}

TEST_F(NotaryStore, ADamagedOrMissingFileMakesANewNotary) {
  Store first = reopen();
  must(first.save(signing(1, 1)));
  EXPECT_EQ(reopen().disk(), first.disk());

  std::filesystem::resize_file(path_, bytes().size() - 1);
  const Store second = reopen();
  EXPECT_NE(second.disk(), first.disk());
  EXPECT_EQ(second.entries(), first.entries());
  EXPECT_EQ(reopen().disk(), second.disk());

  std::filesystem::remove(path_);
  EXPECT_NE(reopen().disk(), second.disk());
}

TEST_F(NotaryStore, WhatAFailedSyncDroppedIsWrittenAgain) {
  Store store = reopen();
  must(store.save(signing(1, 1)));
  const Bytes durable = bytes();
  {
    const SimulatedDisk failing(
        folder_.path, [](const Operation& one) { return Verdict{one.call == Call::kSyncFile ? EIO : 0}; });
    EXPECT_FALSE(store.save(signing(1, 2)));
  }
  folder_.write("notary", as_text(durable));
  must(store.save({}));
  EXPECT_EQ(reopen().entries(), signing(1, 2));
  EXPECT_EQ(reopen().disk(), store.disk());
}

TEST_F(NotaryStore, ItNeedsNoNewFileOrBlockToGoOn) {
  const protocol::DiskId disk = reopen().disk();
  const size_t size = bytes().size();
  const SimulatedDisk full(folder_.path, [](const Operation& one) {
    return Verdict{one.call == Call::kWrite || one.call == Call::kSyncFile ? 0 : ENOSPC};
  });
  Store store = reopen();
  for (uint64_t version = 1; version < 1000; ++version) must(store.save(signing(1 + version % 40, version)));
  EXPECT_EQ(bytes().size(), size);
  EXPECT_EQ(reopen().entries(), store.entries());
  EXPECT_EQ(reopen().disk(), disk);
}

TEST_F(NotaryStore, AFileThatIsRemovedWhileItRunsComesBackWhole) {
  Store store = reopen();
  must(store.save(signing(1, 1)));
  must(store.probe());
  std::filesystem::remove(path_);
  EXPECT_FALSE(store.probe());
  must(store.save({}));
  EXPECT_EQ(reopen().entries(), signing(1, 1));
  EXPECT_EQ(reopen().disk(), store.disk());
}

TEST_F(NotaryStore, ALaterFormatIsRefusedAndKept) {
  Bytes sector = blank_sectors(1, 1);
  sector.resize(kSectorBytes - sizeof(uint64_t));
  sector[4] = 2;
  Writer(sector).fixed(checksum(sector));
  folder_.write("notary", as_text(sector));
  EXPECT_THAT(error_of(Store::open(path_)), ::testing::HasSubstr("it has format 2"));
  EXPECT_EQ(bytes(), sector);
}

std::vector<Entries> batches_of_sample() {
  return {signing(1, 4),
          signing(2, 1),
          signing(3, 9),
          {{1, {.is_sealed = true, .note_generation = 7, .note = {2, 300}}}},
          {{2, {.is_deleted = true}}}};
}

// Never edit a sample: a new format gets a new one.
TEST_F(NotaryStore, TheSampleOpensWhole) {
  std::filesystem::copy_file(CCR_SAMPLES "/notary-v1/notary", path_);
  const Contents found = must(decode_file(bytes()));
  Entries expected;
  for (const Entries& batch : batches_of_sample()) notary::apply(batch, expected);
  EXPECT_EQ(reopen().entries(), expected);
  EXPECT_EQ(reopen().disk(), found.disk);
}

const Entries kPromises{{7, {.fence = protocol::Rank(3, 41)}}, {8, {.is_deleted = true}}};

TEST_F(NotaryStore, TheSampleWithAPromiseOpensWhole) {
  std::filesystem::copy_file(CCR_SAMPLES "/notary-v1-promise/notary", path_);
  EXPECT_EQ(reopen().entries(), kPromises);
}

TEST_F(NotaryStore, DISABLED_WriteSampleWithAPromise) {
  std::filesystem::create_directory(CCR_SAMPLES "/notary-promise-new");
  must(must(Store::open(CCR_SAMPLES "/notary-promise-new/notary")).save(kPromises));
}

TEST_F(NotaryStore, DISABLED_WriteSample) {
  std::filesystem::create_directory(CCR_SAMPLES "/notary-new");
  Store store = must(Store::open(CCR_SAMPLES "/notary-new/notary"));
  for (const Entries& batch : batches_of_sample()) must(store.save(batch));
}

}  // namespace
}  // namespace ccr::notary
