// The scrub of a live copy.
#include "witness/scrub.h"

#include <fcntl.h>

#include <future>

#include "base/surge.h"
#include "tests/witness/fixture.h"
#include "tests/witness/simulated_disk.h"
#include "witness/frame.h"

namespace ccr::witness {
namespace {

using Part = ScrubCursor::Part;
using testing::HasSubstr;

class Scrub : public StoreTest {
 protected:
  Result<> scrub() {
    for (const Part part : {Part::kManifestAndRecord, Part::kImage, Part::kLog}) {
      for (ScrubCursor cursor{part}; !cursor.finished;) CCR_TRY(store_->check(cursor, Pace::full_speed()));
    }
    return {};
  }

  // In place, as rot would.
  void overwrite(const std::string& name, ByteView contents) {
    ASSERT_OK(write_at(open_file(directory_ / name, O_WRONLY)->get(), contents, 0));
  }

  // A log of several segments that has fallen quiet.
  void fill() {
    store_ = create_filled(directory_, history_, {}).value();
    store_->save_record({test_spec()});
    ASSERT_OK(append_epochs(*store_, history_, 40));
    close();
    ASSERT_OK(reopen());
  }
};

TEST_F(Scrub, FindsDamageToAnyFrameThatARestartNeeds) {
  fill();
  int found = 0;
  for (auto& [name, contents] : read_files(directory_)) {
    if (name.starts_with("log") && !frame_size(kBatchFrame, ByteView(contents).subspan(kSectorSize)))
      continue;
    for (size_t offset = 0; offset < contents.size(); offset += kSectorSize) {
      for (const FrameType& type : {kManifestFrame, kRecordFrame, kSegmentFrame, kBatchFrame, kBlockFrame}) {
        const std::optional<uint64_t> size = frame_size(type, ByteView(contents).subspan(offset));
        if (!size) continue;
        Bytes damaged = contents;
        damaged[offset + history_.below(*size)] ^= 4;
        overwrite(name, damaged);
        const Result<> scrubbed = scrub();
        ASSERT_THAT(error_of(scrubbed), HasSubstr(name)) << "at " << offset;
        EXPECT_TRUE(is_damage(scrubbed.error()));
        EXPECT_EQ(is_loss(scrubbed.error()), name != "record");
        ++found;
      }
    }
    overwrite(name, contents);
  }
  EXPECT_GT(found, 40);
  ASSERT_OK(scrub());
}

TEST_F(Scrub, FindsFilesThatWentBackOrAwayUnderIt) {
  fill();
  const FileContents earlier = read_files(directory_);
  ASSERT_OK(wait_for(*store_, store_->append(history_.extend(1, true, 1))));
  ASSERT_OK(scrub());
  for (const auto& [name, contents] : earlier) overwrite(name, contents);
  EXPECT_THAT(error_of(scrub()), HasSubstr("log-"));
  std::filesystem::remove(directory_ / "image");
  EXPECT_THAT(error_of(scrub()), HasSubstr("image"));
}

TEST_F(Scrub, RaisesNoAlarmAmidAppendsCutsAndMerges) {
  store_ = create_filled(directory_, history_, kTinyLog).value();
  std::atomic<bool> done = false;
  std::future<Result<>> scrubbed = std::async(std::launch::async, [&]() -> Result<> {
    while (!done) CCR_TRY(scrub());
    return scrub();
  });
  for (int round = 0; round < 20; ++round) {
    EXPECT_EQ(error_of(append_epochs(*store_, history_, 10)), "no error");
    store_->append(history_.extend(1, false, 5));
    history_.truncate(history_.last() - 1);
    store_->truncate(history_.last());
    store_->save_record({test_spec()});
  }
  done = true;
  ASSERT_OK(scrubbed.get());
  EXPECT_TRUE(eventually([&] { return Manifest::load({directory_})->log_start.segment > 0; }));
}

TEST_F(Scrub, ASnapshotFailsTheStoreOnlyForDamage) {
  fill();
  EXPECT_FALSE(is_damage(store_->snapshot(history_.last() + 1).error()));
  const auto hang_up = [](BlockNumber, const uint8_t*) -> Result<> { return fail("the link is lost"); };
  EXPECT_FALSE(store_->snapshot(history_.last()).value()->walk(hang_up));
  ASSERT_OK(store_->poll());

  overwrite("image", as_bytes("rot"));
  EXPECT_FALSE(check_snapshot(*store_, history_, history_.last()));
  EXPECT_THAT(error_of(store_->poll()), HasSubstr("image"));
}

TEST_F(Scrub, ABackupGoesOnThoughASurgeNeverEnds) {
  fill();
  note_surge_until(Time::max());
  const std::shared_ptr<Pace> pace = store_->backup_pace();
  const Time began = Clock::now();
  const Result<> read = store_->snapshot(history_.last(), *pace).and_then([&](const auto& snapshot) {
    return compare(*snapshot, history_.at(history_.last()));
  });
  note_surge_until({});
  ASSERT_OK(read);
  EXPECT_GE(Clock::now() - began, 1s);
}

TEST_F(Scrub, ARestoreFailsTheStoreOnlyForDamage) {
  struct Sink final : image::StoredSink {
    Result<> begin(const image::StoredHead& /*head*/) override { return {}; }
    Result<> put(BlockNumber /*block*/, ByteView /*encoded*/) override { return on_put; }
    Result<> add(const protocol::Entry& /*entry*/) override { return on_add; }
    Result<> on_put;
    Result<> on_add;
  } sink;
  fill();
  const auto read = [&] { return store_->read_stored(history_.last(), Pace::full_speed(), sink); };
  for (Result<>* outcome : {&sink.on_put, &sink.on_add}) {
    *outcome = fail("the link is lost");
    EXPECT_EQ(error_of(read()), "the link is lost");
    *outcome = {};
  }
  ASSERT_OK(store_->poll());
  for (const auto& [name, contents] : read_files(directory_)) {
    if (name != "image" && name != "log-00000001") continue;
    overwrite(name, as_bytes("rot"));
    EXPECT_THAT(error_of(read()), HasSubstr(name));
    EXPECT_THAT(error_of(store_->poll()), HasSubstr(name));
    overwrite(name, contents);
    ASSERT_OK(reopen());
  }
}

TEST(Errors, OnlyThoseOfTheFilesOrTheDeviceAreDamage) {
  for (const int code : {0, ENOENT, EIO, EROFS}) EXPECT_TRUE(is_damage({"", code})) << code;
  for (const int code : {EINVAL, EACCES, EPERM, EBUSY, EMFILE, ENOSPC})
    EXPECT_FALSE(is_damage({"", code})) << code;
}

}  // namespace
}  // namespace ccr::witness
