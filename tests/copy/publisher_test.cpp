#include "copy/publisher.h"

#include <gtest/gtest.h>

namespace ccr::copy {
namespace {

class PublisherTest : public ::testing::Test {
 protected:
  PublisherTest() {
    for (protocol::Index epoch : {1, 2}) {
      datagrams_.add(Bytes{1, 0, 'x'});
      datagrams_.end_epoch(epoch);
    }
  }

  // With no destination, each that leaves is dropped.
  size_t count_left_after_sending(Time now) {
    publisher_.send(datagrams_, {}, now);
    datagrams_.set_released(2, Time::max());
    return datagrams_.sendable(now);
  }

  protocol::Datagrams datagrams_;
  Publisher publisher_{[](const std::string&) {}};
};

TEST_F(PublisherTest, OnlyWhatIsReleasedLeaves) {
  datagrams_.set_released(1, Time::max());
  EXPECT_EQ(count_left_after_sending(Clock::now()), 1);
}

// A primary that is deposed ticks no more, and one that stalls goes on with an old time.
TEST_F(PublisherTest, NoneLeavesOnceTheLeaseIsOverThoughNobodyHasSaidSo) {
  const Time last_tick = Clock::now() - 1s;
  datagrams_.set_released(2, last_tick + 60ms);
  EXPECT_EQ(count_left_after_sending(last_tick), 2);
}

}  // namespace
}  // namespace ccr::copy
