#include <gmock/gmock.h>
#include <poll.h>

#include <random>
#include <set>

#include "tests/guest/test_host.h"

namespace ccr::testing {
namespace {

constexpr ConnectionId kSecondSlot = ConnectionId{1} << kSlotShift;

class Events : public ::testing::Test {
 protected:
  Events() {
    host_.push(EventKind::kOpen, 7);
    host_.ask("history");
  }

  TestHost host_;
};

TEST_F(Events, AClientsCloseIsAnsweredOnceAfterAllThatWasSent) {
  host_.tell("send-to 7");
  host_.push(EventKind::kClose, 7);
  host_.push(EventKind::kClose, 7);
  host_.push(EventKind::kData, 7, "exit 1");
  host_.tell("send-to 7");
  EXPECT_EQ(host_.ask("history"), "close 7 ");
  EXPECT_EQ(host_.received[7], "hello<closed>");
}

TEST_F(Events, TheGuestsOwnCloseIsToldAfterItsCallback) {
  host_.tell("close 7");
  host_.tell("close 7");
  host_.push(EventKind::kClose, 7);
  EXPECT_EQ(host_.ask("history"), "asked close 7 asked ");
  EXPECT_EQ(host_.received[7], "<closed>");
}

TEST_F(Events, AbortAndForgetAlwaysEmitAClose) {
  host_.push(EventKind::kOpen, 8);
  host_.push(EventKind::kAbort, 7);
  host_.push(EventKind::kForget, 8);
  host_.push(EventKind::kAbort, 9);
  host_.push(EventKind::kForget, 10);
  host_.tell("send-to 8");
  EXPECT_EQ(host_.ask("history"), "open 8 close 7 ");
  for (const ConnectionId connection : {7, 8, 9, 10}) EXPECT_EQ(host_.received[connection], "<closed>");
}

TEST_F(Events, ClosingASlotClosesWhatIsOpenInItAfterAFailover) {
  std::mt19937 random(1);
  std::set<ConnectionId> open;
  for (int step = 0; step < 20000; ++step) {
    const ConnectionId connection = kSecondSlot + random() % 6000;
    const bool opens = open.insert(connection).second;
    if (!opens) open.erase(connection);
    host_.push(opens ? EventKind::kOpen : EventKind::kClose, connection);
  }
  host_.ask("history");
  host_.received.clear();
  host_.fail_over();
  host_.push(EventKind::kCloseSlot, kSecondSlot);
  EXPECT_EQ(std::ranges::count(host_.ask("history"), 'c'), open.size());
  EXPECT_EQ(host_.received.size(), open.size() + 1);
  for (const ConnectionId connection : open) ASSERT_EQ(host_.received[connection], "<closed>");
}

TEST_F(Events, ATimerReplacesTheLastAndFiresOnce) {
  host_.tell("after 3600000000000 exit 1");
  host_.tell("after 1000 send 3");
  host_.run_until([&] { return !host_.received[TestHost::kClient].empty(); });
  host_.run_for(20ms);
  EXPECT_EQ(host_.ask("nothing"), "abc");
}

TEST_F(Events, APausedGuestRunsNothingButStillClosesEpochs) {
  host_.guest().set_pacing({.paused = true});
  const uint64_t consumed = host_.events_consumed;
  host_.close_epoch();
  host_.tell("send 1");
  host_.run_for(20ms);
  host_.close_epoch();
  EXPECT_EQ(host_.events_consumed, consumed);
  host_.guest().set_pacing({});
  EXPECT_EQ(host_.ask("nothing"), "a");
}

TEST_F(Events, AnIdleGuestClosesNoEpoch) {
  const uint64_t epochs = host_.epochs;
  host_.run_for(80ms);
  EXPECT_EQ(host_.epochs, epochs);
}

TEST_F(Events, APermitClosesTheEpochThatWaitedForIt) {
  const uint64_t epochs = host_.epochs;
  host_.guest().set_pacing({.max_epoch = 1h, .epochs_allowed = epochs});
  host_.tell("send 1");
  host_.tell("send 2");
  host_.run_for(50ms);
  EXPECT_EQ(host_.epochs, epochs);
  host_.guest().set_pacing({.max_epoch = 1h, .epochs_allowed = epochs + 1});
  host_.run_until([&] { return host_.epochs > epochs; });
  EXPECT_THAT(host_.received[TestHost::kClient], ::testing::StartsWith("a"));
}

TEST_F(Events, OneEventAnEpochNeedsNoPermit) {
  const uint64_t epochs = host_.epochs;
  host_.guest().set_pacing({.max_epoch = 1h, .epochs_allowed = 0, .one_event_per_epoch = true});
  for (int event = 0; event < 50; ++event) host_.tell("nothing");
  host_.settle();
  EXPECT_EQ(host_.epochs, epochs + 50);
}

TEST_F(Events, AFullInputRingWakesTheHostWhenThereIsRoom) {
  channel::GuestProcess& guest = host_.guest();
  guest.set_pacing({.paused = true});
  host_.close_epoch();
  const std::string large(kMaxEventData, ' ');
  while (guest.push({EventKind::kData, 99, as_bytes(large)})) continue;
  guest.flush();
  guest.disarm();
  while (!guest.arm(false)) continue;
  guest.set_pacing({});
  pollfd wake{guest.wake_fd(), POLLIN};
  EXPECT_EQ(::poll(&wake, 1, 60000), 1);
  EXPECT_TRUE(guest.push({EventKind::kData, 99, as_bytes(large)}));
}

TEST(Pacing, DecidesWhenAnEpochIsDue) {
  using pacing::close_time;
  const Time start = Time() + 1s;
  const pacing::EpochProgress epoch{.first_tick = start,
                                    .last_close = start + 9ms,
                                    .closed = 5,
                                    .opened = start + 10ms,
                                    .awaited = true,
                                    .dirty_pages = 40};
  EXPECT_EQ(close_time({}, {}, true), channel::kNever);
  EXPECT_EQ(close_time({}, epoch, true), start + 10ms);
  EXPECT_EQ(close_time({}, epoch, false), start + 11ms);
  EXPECT_EQ(close_time({.min_epoch = 4ms}, epoch, true), start + 13ms);
  EXPECT_EQ(close_time({.min_epoch = 1s}, epoch, true), start + 35ms);
  EXPECT_EQ(close_time({.epochs_allowed = 5}, epoch, true), start + 35ms);
  EXPECT_EQ(close_time({.epochs_allowed = 5, .max_dirty_pages = 40}, epoch, true), start + 10ms);
  EXPECT_EQ(close_time({.fixed = true, .max_dirty_pages = 40}, epoch, true), start + 25ms);
  EXPECT_EQ(close_time({}, {.opened = start}, true), start + 25ms);
}

}  // namespace
}  // namespace ccr::testing
