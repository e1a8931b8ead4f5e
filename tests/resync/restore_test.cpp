#include "resync/restore.h"

#include <gmock/gmock.h>

#include <future>

#include "resync/messages.h"
#include "tests/image/toy_guest.h"
#include "tests/resync/loopback.h"

namespace ccr::resync {
namespace {

using image::must;
using testing::HasSubstr;

constexpr BlockNumber kBlocks = 16;

class RestoreTest : public testing::Test {
 protected:
  // The receiver's patience starts with the first call.
  net::BlockingLink& link() { return link_ ? *link_ : link_.emplace(must(loopback_.dial())); }

  // One true block, with no end after it.
  void send_beginning() {
    must(send_seed(link(), {}, 0));
    Bytes body;
    write_block(Bytes(kBlockSize, 1).data(), {}, body);
    must(send(link(), {.kind = Kind::kBlocks, .count = 1, .body = body}));
  }

  Result<> send_snapshot(image::Snapshot& snapshot) {
    RestoreSender sender(link());
    return sender.end(put_snapshot(snapshot, sender));
  }

  // The guest's image as it is now, and then these entries.
  Result<> send_with_log(image::ToyGuest& guest, const std::function<std::vector<protocol::Entry>()>& run) {
    image::ToySnapshot snapshot(contents_of(*guest.image()));
    const protocol::Position first = guest.position();
    const std::vector<protocol::Entry> entries = run();
    RestoreSender sender(link());
    return sender.end([&]() -> Result<> {
      CCR_TRY(sender.begin({{first}, entries.back().position.index}));
      CCR_TRY(snapshot.walk([&](BlockNumber block, const uint8_t* contents) {
        Bytes encoded;
        codec::encode_block(contents, codec::PageSet().set(), encoded);
        return sender.put(block, encoded);
      }));
      for (const protocol::Entry& entry : entries) CCR_TRY(sender.add(entry));
      return {};
    }());
  }

  Result<protocol::Checkpoint> outcome() { return received_.get_future().get(); }

  Bytes contents_ = contents_of(*image::ToyGuest(1, kBlocks).image());
  std::shared_ptr<image::Image> image_ = must(image::Image::create(kBlocks * kBlockSize));
  std::promise<Result<protocol::Checkpoint>> received_;
  Loopback loopback_{[this](net::BlockingLink& link) {
    received_.set_value(receive_restore(link, *must(Rebuild::into(image_, image::always_room))));
  }};
  std::optional<net::BlockingLink> link_;
};

TEST_F(RestoreTest, CarriesTheImageAndACheckpointLargerThanAFrame) {
  protocol::Checkpoint checkpoint{{3, 70, 60, 1234}};
  checkpoint.streams.apply({.gateway = 7, .slot = 1, .consumed = 9, .output = Blob(Bytes(9 * kMiB, 1))});
  image::ToySnapshot snapshot(contents_, checkpoint);
  must(send_snapshot(snapshot));

  EXPECT_TRUE(must(outcome()).save() == checkpoint.save());
  EXPECT_TRUE(contents_of(*image_) == contents_);
}

TEST_F(RestoreTest, AppliesALogOfSeveralWindows) {
  image::ToyGuest guest(2, kBlocks);
  must(send_with_log(guest, [&] {
    std::vector<protocol::Entry> entries;
    for (size_t bytes = 0; bytes < 60 * kMiB; bytes += entries.back().body.size())
      entries.push_back(guest.run_epoch());
    return entries;
  }));
  EXPECT_EQ(must(outcome()).position, guest.position());
  EXPECT_TRUE(contents_of(*image_) == contents_of(*guest.image()));
}

// 200 MB of pages, in a few KB of entries.
TEST_F(RestoreTest, AppliesEntriesThatExpandPastItsMemoryInOrder) {
  image::ToyGuest guest(2, kBlocks);
  Bytes expected = contents_of(*guest.image());
  must(send_with_log(guest, [&] {
    std::vector<protocol::Entry> entries;
    protocol::Position last = guest.position();
    for (size_t turn = 0; turn < 500; ++turn, last = entries.back().position) {
      entries.push_back(image::entry_after(last, [&](codec::DeltaWriter& delta) {
        for (size_t page = turn * 7; page < turn * 7 + 100; ++page) {
          std::fill_n(&expected[page * kPageSize], kPageSize, turn | 1);
          delta.whole(page, &expected[page * kPageSize]);
        }
      }));
    }
    return entries;
  }));
  must(outcome());
  EXPECT_TRUE(contents_of(*image_) == expected);
}

TEST_F(RestoreTest, APageThatFailsItsCheckFailsBothEnds) {
  image::ToyGuest guest(2, kBlocks);
  EXPECT_FALSE(send_with_log(guest, [&] {
    return std::vector{
        image::entry_after(guest.position(), [](codec::DeltaWriter& delta) { delta.check(3, 1); })};
  }));
  EXPECT_EQ(outcome().error().kind, Error::Kind::kFailedCheck);
}

// Entry 1 is from before the image was exact, where a later change may excuse a page.
TEST(Rebuild, CanKeepThePagesThatFailTheirChecksAndNameThem) {
  const std::shared_ptr<image::Image> image = must(image::Image::create(kBlocks * kBlockSize));
  const std::shared_ptr<Rebuild> rebuild = must(Rebuild::into(image, image::always_room, IfDifferent::kKeep));
  const Bytes page(kPageSize, 7);
  must(rebuild->begin({.last = 2, .exact_from = 1}));
  const protocol::Entry first = image::entry_after({}, [](codec::DeltaWriter& delta) {
    for (const PageNumber number : {2, 3}) delta.check(number, 1);
  });
  must(rebuild->add(first));
  must(rebuild->add(image::entry_after(first.position, [&](codec::DeltaWriter& delta) {
    delta.check(4, codec::hash_page(Bytes(kPageSize).data()));
    delta.check(600, 1);
    delta.whole(3, page.data());
  })));
  must(rebuild->finish());
  EXPECT_THAT(rebuild->differing_pages(), testing::ElementsAre(2, 600));
  EXPECT_EQ(contents_of(*image)[3 * kPageSize], 7);
}

TEST_F(RestoreTest, ALostEntryIsNoticed) {
  image::ToyGuest guest(2, kBlocks);
  std::ignore = send_with_log(guest, [&] {
    guest.run_epoch();
    return std::vector{guest.run_epoch()};
  });
  EXPECT_THAT(outcome().error().message, HasSubstr("lacks entry"));
}

TEST_F(RestoreTest, ALogThatEndsEarlyNeverPassesForWhole) {
  RestoreSender sender(link());
  must(sender.begin({{}, 2}));
  must(sender.add(protocol::Entry::after({}, 1, true, {}, {})));
  EXPECT_FALSE(sender.end({}));
  EXPECT_THAT(outcome().error().message, HasSubstr("breaks off at entry 1"));
}

TEST_F(RestoreTest, AnEndAloneNeverPassesForWhole) {
  EXPECT_FALSE(RestoreSender(link()).end({}));
  EXPECT_THAT(outcome().error().message, HasSubstr("breaks off"));
}

TEST_F(RestoreTest, SignsOfProgressMayComeBeforeAnyMessage) {
  must(RestoreSender(link()).show_progress());
  send_beginning();
  must(RestoreSender(link()).show_progress());
  must(send(link(), {.kind = Kind::kFinish, .count = 2}));
  EXPECT_THAT(outcome().error().message, HasSubstr("the 1 blocks that came"));
}

TEST_F(RestoreTest, AFailedReadFailsBothEnds) {
  image::ToySnapshot snapshot(contents_, {}, kBlocks - 1);
  EXPECT_FALSE(send_snapshot(snapshot));
  EXPECT_THAT(outcome().error().message, HasSubstr("the disk broke"));
}

TEST_F(RestoreTest, ACutTransferNeverPassesForWhole) {
  send_beginning();
  std::ignore = net::BlockingLink(std::move(link()));
  EXPECT_FALSE(outcome());
}

TEST_F(RestoreTest, ALostBlockIsNoticed) {
  send_beginning();
  must(send(link(), {.kind = Kind::kFinish, .count = 2}));
  EXPECT_THAT(outcome().error().message, HasSubstr("not the 2 that were sent"));
}

}  // namespace
}  // namespace ccr::resync
