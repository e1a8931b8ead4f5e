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
  // One true block, with no end after it.
  void send_beginning() {
    must(send_seed(link_, {}, 0));
    Bytes body;
    write_block(Bytes(kBlockSize, 1).data(), {}, body);
    must(send(link_, {.kind = Kind::kBlocks, .count = 1, .body = body}));
  }

  Result<protocol::Checkpoint> outcome() { return received_.get_future().get(); }

  Bytes contents_ = contents_of(*image::ToyGuest(1, kBlocks).image());
  std::shared_ptr<image::Image> image_ = must(image::Image::create(kBlocks * kBlockSize));
  std::promise<Result<protocol::Checkpoint>> received_;
  Loopback loopback_{[this](net::BlockingLink& link) {
    received_.set_value(receive_snapshot(link, image_, image::always_room));
  }};
  net::BlockingLink link_ = must(loopback_.dial());
};

TEST_F(RestoreTest, CarriesTheImageAndACheckpointLargerThanAFrame) {
  protocol::Checkpoint checkpoint{{3, 70, 60, 1234}};
  checkpoint.streams.apply({.gateway = 7, .slot = 1, .consumed = 9, .output = Blob(Bytes(9 * kMiB, 1))});
  image::ToySnapshot snapshot(contents_, checkpoint);
  must(send_snapshot(link_, snapshot));

  EXPECT_TRUE(must(outcome()).save() == checkpoint.save());
  EXPECT_TRUE(contents_of(*image_) == contents_);
}

TEST_F(RestoreTest, SignsOfProgressMayComeBeforeAnyMessage) {
  must(SnapshotSender(link_).show_progress());
  send_beginning();
  must(SnapshotSender(link_).show_progress());
  must(send(link_, {.kind = Kind::kFinish, .count = 2}));
  EXPECT_THAT(outcome().error().message, HasSubstr("the 1 blocks that came"));
}

TEST_F(RestoreTest, AFailedReadFailsBothEnds) {
  image::ToySnapshot snapshot(contents_, {}, kBlocks - 1);
  EXPECT_FALSE(send_snapshot(link_, snapshot));
  EXPECT_THAT(outcome().error().message, HasSubstr("the disk broke"));
}

TEST_F(RestoreTest, ACutTransferNeverPassesForWhole) {
  send_beginning();
  std::ignore = net::BlockingLink(std::move(link_));
  EXPECT_FALSE(outcome());
}

TEST_F(RestoreTest, ALostBlockIsNoticed) {
  send_beginning();
  must(send(link_, {.kind = Kind::kFinish, .count = 2}));
  EXPECT_THAT(outcome().error().message, HasSubstr("not the 2 that were sent"));
}

}  // namespace
}  // namespace ccr::resync
