// A host's stopgap logs on its disk.
#include "witness/stopgaps.h"

#include "tests/witness/fixture.h"
#include "tests/witness/simulated_disk.h"
#include "witness/direct_file.h"

namespace ccr::witness {
namespace {

using protocol::Entry;
using protocol::Index;
using protocol::Stretch;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr protocol::WorkloadId kBook = 0x1122334455667788;
constexpr protocol::GenerationId kGeneration = 3;

class StopgapLogs : public StoreTest {
 protected:
  // Entries 1 and 2 are of term 1, and the rest of term 2.
  StopgapBatch batch(Index after, Index last, size_t bytes = 100) {
    while (log_.last().index < last) {
      const Index index = log_.last().index + 1;
      log_.append(Entry::after(log_.last(), index <= 2 ? 1 : 2, true, Bytes(bytes, index % 256), {}));
    }
    StopgapBatch made{kBook, "book", kGeneration, log_.position(after).mark()};
    while (after < last) made.entries.push_back(log_.entry(++after));
    return made;
  }
  static Stretch stretch(protocol::Mark after, protocol::Mark last) {
    return {kBook, kGeneration, after, last};
  }
  static Result<std::vector<Index>> indexes(Stopgaps& logs, const Stretch& wanted) {
    std::vector<Index> found;
    const auto note = [&](const Entry& entry) {
      EXPECT_THAT(Bytes(entry.pages().begin(), entry.pages().end()),
                  testing::Each(entry.position.index % 256));
      found.push_back(entry.position.index);
      return Result<>();
    };
    CCR_TRY(logs.read(wanted, note));
    return found;
  }
  static void read_due(Stopgaps& logs, Time now = Clock::now()) {
    while (logs.read_next(now)) continue;
  }
  static void load(Stopgaps& logs) {
    logs.find_files();
    read_due(logs);
  }
  void write_three_batches(Stopgaps& logs) {
    ASSERT_OK(logs.append(batch(0, 3)));
    ASSERT_OK(logs.append(batch(3, 3)));
    ASSERT_OK(logs.append(batch(3, 5)));
    ASSERT_OK(logs.append(batch(7, 8)));
  }
  static void expect_three_batches(Stopgaps& logs) {
    EXPECT_THAT(logs.list(),
                ElementsAre(stretch({}, {1, 2}), stretch({1, 2}, {2, 5}), stretch({2, 7}, {2, 8})));
    EXPECT_THAT(logs.workloads(), ElementsAre(std::pair(kBook, "book")));
    EXPECT_EQ(indexes(logs, stretch({1, 2}, {2, 4})), (std::vector<Index>{3, 4}));
    EXPECT_FALSE(indexes(logs, stretch({2, 3}, {2, 8})));
  }

  protocol::Log log_;
  DiskBudget disk_{scratch_};
};

TEST_F(StopgapLogs, OneThatIsMovedAwayIsNotListedUntilItIsBack) {
  Stopgaps logs(directory_, disk_);
  write_three_batches(logs);
  const Path path = logs.pieces(kBook).at(0).first;
  std::filesystem::rename(path, directory_ / "away");
  logs.look_for_moved_files();
  EXPECT_THAT(logs.list(), IsEmpty());
  std::filesystem::rename(directory_ / "away", path);
  logs.look_for_moved_files();
  expect_three_batches(logs);
}

TEST_F(StopgapLogs, GiveBackWhatWasWrittenAlsoAfterARestart) {
  Stopgaps logs(directory_, disk_);
  write_three_batches(logs);
  expect_three_batches(logs);
  Stopgaps reopened(directory_, disk_);
  load(reopened);
  expect_three_batches(reopened);
  ASSERT_OK(reopened.append(batch(8, 9)));
  EXPECT_EQ(indexes(reopened, stretch({2, 7}, {2, 9})), (std::vector<Index>{8, 9}));
}

TEST_F(StopgapLogs, OfVersion1OpenWhole) {
  Stopgaps logs(Path(CCR_SAMPLES) / "stopgaps-v1", disk_);
  load(logs);
  expect_three_batches(logs);
}

TEST_F(StopgapLogs, DamageCostsOnlyItsBatch) {
  Stopgaps logs(directory_, disk_);
  write_three_batches(logs);
  FileContents files = read_files(directory_);
  files.begin()->second[kSectorSize + 200] ^= 1;
  write_files(directory_, files);
  EXPECT_FALSE(indexes(logs, stretch({1, 2}, {2, 5})));
  Stopgaps reopened(directory_, disk_);
  load(reopened);
  EXPECT_THAT(reopened.list(),
              ElementsAre(stretch({}, {1, 2}), stretch({1, 2}, {2, 3}), stretch({2, 7}, {2, 8})));
  read_due(logs);
  EXPECT_EQ(logs.list(), reopened.list());
}

TEST_F(StopgapLogs, ThoseThatAreNotReadYetAreNoBlanks) {
  Stopgaps logs(directory_, disk_);
  write_three_batches(logs);
  Stopgaps reopened(directory_, disk_);
  reopened.find_files();
  EXPECT_EQ(reopened.unread().size(), 1U);
  ASSERT_OK(reopened.keep_blanks(0));
  read_due(reopened);
  EXPECT_TRUE(reopened.unread().empty());
  expect_three_batches(reopened);
}

TEST_F(StopgapLogs, OneThatIsWhollyDamagedIsKeptReportedAndTriedAgain) {
  Stopgaps logs(directory_, disk_);
  write_three_batches(logs);
  const FileContents sound = read_files(directory_);
  FileContents files = sound;
  for (size_t sector = 0; sector < 3; ++sector) files.begin()->second[sector * kSectorSize + 100] ^= 1;
  write_files(directory_, files);
  Stopgaps reopened(directory_, disk_);
  load(reopened);
  ASSERT_OK(reopened.keep_blanks(0));
  EXPECT_EQ(read_files(directory_), files);
  ASSERT_EQ(reopened.unread().size(), 1U);
  EXPECT_TRUE(reopened.unread()[0].problem);
  write_files(directory_, sound);
  read_due(reopened, Clock::now() + 1min);
  expect_three_batches(reopened);
}

TEST_F(StopgapLogs, AFileOfALaterVersionIsKept) {
  Stopgaps logs(directory_, disk_);
  write_three_batches(logs);
  FileContents files = read_files(directory_);
  ++files.begin()->second[sizeof kStopgapFrame.magic];
  write_files(directory_, files);
  Stopgaps reopened(directory_, disk_);
  load(reopened);
  ASSERT_OK(reopened.keep_blanks(0));
  EXPECT_THAT(reopened.list(), IsEmpty());
  EXPECT_EQ(read_files(directory_).size(), 1U);
}

TEST_F(StopgapLogs, BeginInAFileThatWasMadeReady) {
  Stopgaps logs(directory_, disk_);
  ASSERT_OK(logs.keep_blanks(2));
  write_three_batches(logs);
  EXPECT_EQ(read_files(directory_).size(), 2U);
  ASSERT_OK(logs.keep_blanks(0));
  EXPECT_EQ(read_files(directory_).size(), 1U);
  expect_three_batches(logs);
}

TEST_F(StopgapLogs, ALongOneSpansFilesWhichGoOnceAllInThemIsObsolete) {
  Stopgaps logs(directory_, disk_);
  for (Index index = 0; index < 20; ++index) ASSERT_OK(logs.append(batch(index, index + 1, kMiB)));
  EXPECT_THAT(logs.list(), ElementsAre(stretch({}, {1, 2}), stretch({1, 2}, {2, 20})));
  EXPECT_EQ(indexes(logs, stretch({2, 15}, {2, 17})), (std::vector<Index>{16, 17}));
  logs.remove(kBook + 1, [](const Stretch&) { return true; });
  logs.remove(kBook, [](const Stretch& one) { return one.last.term == 1; });
  EXPECT_EQ(read_files(directory_).size(), 2U);
  logs.remove(kBook, [](const Stretch& one) { return one.last.index <= 18; });
  EXPECT_THAT(logs.list(), ElementsAre(stretch({2, 16}, {2, 20})));
  EXPECT_EQ(read_files(directory_).size(), 1U);
}

TEST_F(StopgapLogs, KeepEveryConfirmedEntryThroughFailedWritesAndPowerCuts) {
  std::mt19937_64 random(1);
  std::vector<std::pair<FileContents, Index>> crashes;
  Index confirmed = 2;
  {
    const SimulatedDisk* watched = nullptr;
    const SimulatedDisk disk(directory_, [&](const SimulatedDisk::Operation&) {
      crashes.emplace_back(watched->after_power_loss(random), confirmed);
      return SimulatedDisk::Verdict{random() % 12 != 0 ? 0 : random() % 2 == 0 ? EIO : ENOSPC};
    });
    watched = &disk;
    Stopgaps logs(directory_, disk_);
    while (confirmed < 40) {
      if (random() % 8 == 0) std::ignore = logs.keep_blanks(random() % 3);
      if (const Index last = confirmed + 1 + random() % 3; logs.append(batch(confirmed, last, 3000)))
        confirmed = last;
    }
  }
  for (const auto& [files, last] : crashes) {
    write_files(directory_, files);
    Stopgaps reopened(directory_, disk_);
    load(reopened);
    for (Index index = 3; index <= last; ++index)
      ASSERT_EQ(indexes(reopened, stretch({index == 3 ? 1U : 2U, index - 1}, {2, index})),
                std::vector{index});
  }
}

// Writes tests/samples/stopgaps-new.
TEST_F(StopgapLogs, DISABLED_WriteSample) {
  Stopgaps logs(directory_, disk_);
  write_three_batches(logs);
  FileContents files = read_files(directory_);
  files.begin()->second.resize(4 * kSectorSize);  // the rest is zeros
  write_files(Path(CCR_SAMPLES) / "stopgaps-new", files);
}

}  // namespace
}  // namespace ccr::witness
