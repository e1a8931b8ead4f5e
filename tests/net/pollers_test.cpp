#include "net/pollers.h"

#include <gtest/gtest.h>

#include <future>

namespace ccr::net {
namespace {

// A loop that always has work, on a thread of its own.
class BusyLoop {
 public:
  explicit BusyLoop(Pollers& pollers)
      : thread_([&, this](const std::stop_token& stop) { run(pollers, stop); }) {}

  // Returns once it has taken a turn that way.
  bool comes_to(Polling wanted) const {
    const uint64_t before = turns_;
    for (const Time limit = Clock::now() + 60s; Clock::now() < limit; std::this_thread::sleep_for(1ms)) {
      if (turns_ > before + 1 && (polling_ == Polling::kNo) == (wanted == Polling::kNo)) return true;
    }
    return false;
  }
  void post(Task task) { loop_.mailbox().post(std::move(task)); }

 private:
  void run(Pollers& pollers, const std::stop_token& stop) {
    const std::thread::id own = std::this_thread::get_id();
    pollers.run(loop_, [&](Polling polling) -> std::optional<Pollers::Next> {
      EXPECT_FALSE(in_turn_.exchange(true));
      EXPECT_EQ(polling == Polling::kNo, std::this_thread::get_id() == own);
      polling_ = polling;
      ++turns_;
      loop_.mailbox().wake();
      in_turn_ = false;
      if (stop.stop_requested()) return std::nullopt;
      return {{Time::max()}};
    });
  }

  Loop loop_;
  std::atomic<bool> in_turn_ = false;
  std::atomic<Polling> polling_ = Polling::kNo;
  std::atomic<uint64_t> turns_ = 0;
  std::jthread thread_;
};

class PollersTest : public testing::Test {
 protected:
  std::atomic<double> core_use_ = 0;
  Pollers pollers_{2, [this] { return core_use_.load(); }};
};

TEST_F(PollersTest, ALoopPollsOnlyWhileCoresAreSpare) {
  const BusyLoop loop(pollers_);
  ASSERT_TRUE(loop.comes_to(Polling::kYes));
  core_use_ = 1;
  ASSERT_TRUE(loop.comes_to(Polling::kNo));
  core_use_ = 0;
  ASSERT_TRUE(loop.comes_to(Polling::kYes));
}

TEST_F(PollersTest, ALoopThatBlocksItsPollerStopsNoOther) {
  core_use_ = 0.16;  // room for one poller, and not for two
  BusyLoop blocker(pollers_);
  const BusyLoop other(pollers_);
  ASSERT_TRUE(blocker.comes_to(Polling::kYes));
  ASSERT_TRUE(other.comes_to(Polling::kYes));

  std::promise<void> release;
  blocker.post([released = release.get_future()] { released.wait(); });
  EXPECT_TRUE(other.comes_to(Polling::kNo));
  release.set_value();
}

}  // namespace
}  // namespace ccr::net
