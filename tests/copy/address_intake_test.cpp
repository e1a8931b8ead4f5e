#include "copy/address_intake.h"

#include <gtest/gtest.h>
#include <sys/eventfd.h>

namespace ccr::copy {
namespace {

// Event descriptors stand for sockets. The parameter is how many there are.
class AddressIntakeTest : public testing::TestWithParam<size_t> {
 protected:
  AddressIntakeTest() {
    for (size_t i = 0; i < GetParam(); ++i) {
      const Fd& socket = sockets_.emplace_back(::eventfd(0, EFD_CLOEXEC));
      watches_.push_back(
          intake_.sockets().watch(socket.get(), EPOLLIN | EPOLLET, [this](uint32_t) { ++seen_; }));
    }
    turn(0ms);
  }

  void send_on_all() {
    for (const Fd& socket : sockets_) ::eventfd_write(socket.get(), 1);
  }
  bool wakes() { return loop_.run_once(Time::min()); }

  // All the turns that are due now. Returns how many sockets they found ready.
  size_t turn(Duration gap) {
    do {
      wakes();
      intake_.read(gap, now_);
      due_ = intake_.settle(gap, now_);
    } while (due_ <= now_ || wakes());
    return std::exchange(seen_, 0);
  }

  net::Loop loop_;
  AddressIntake intake_{loop_, std::make_unique<net::Loop>()};
  std::vector<Fd> sockets_;
  std::vector<net::Watch> watches_;
  size_t seen_ = 0;
  Time now_ = Time() + 1h;
  Time due_;
};

TEST_P(AddressIntakeTest, InputWakesTheLoopWhileAllIsAnswered) {
  for (int round = 0; round < 3; ++round) {
    EXPECT_EQ(due_, Time::max());
    send_on_all();
    EXPECT_TRUE(wakes());
    EXPECT_EQ(turn(0ms), GetParam());
  }
}

TEST_P(AddressIntakeTest, LaterInputWaitsForTheRelease) {
  send_on_all();
  ASSERT_EQ(turn(5ms), GetParam());
  send_on_all();
  EXPECT_FALSE(wakes());
  now_ += 1ms;
  EXPECT_EQ(turn(5ms), 0);
  EXPECT_EQ(turn(0ms), GetParam());
}

TEST_P(AddressIntakeTest, WithNoReleaseItWaitsOnlyForTheGap) {
  send_on_all();
  ASSERT_EQ(turn(5ms), GetParam());
  send_on_all();
  ASSERT_EQ(due_, now_ + 5ms);
  now_ = due_;
  EXPECT_EQ(turn(5ms), GetParam());

  now_ += 5ms;
  EXPECT_EQ(turn(5ms), 0);
  EXPECT_EQ(due_, Time::max());
  send_on_all();
  EXPECT_TRUE(wakes());
}

INSTANTIATE_TEST_SUITE_P(Sockets, AddressIntakeTest, testing::Values(1, 2 * net::Loop::kEventsPerWait + 1));

}  // namespace
}  // namespace ccr::copy
