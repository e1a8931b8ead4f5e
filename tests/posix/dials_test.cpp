// How a program with a `main` reaches the destinations of --connect.
#include <gmock/gmock.h>

#include "tests/posix/server_host.h"

namespace ccr::testing {
namespace {

using ::testing::HasSubstr;

constexpr ConnectionId kSlot = ConnectionId{1} << kSlotShift, kDial = kSlot | kOutboundBit | 1;

class Dials : public ::testing::Test {
 protected:
  Dials() { host_.push(EventKind::kRoute, kSlot, "bank.example:7 192.0.2.1:8 localhost:9"); }

  ServerHost host_;
};

TEST_F(Dials, OneByNameOutlastsFailoversAndEndsEachWayByItself) {
  host_.tell("proxy\nBank.example\n7\norder");
  host_.fail_over_at_rest();
  EXPECT_EQ(host_.received[kDial], "<dials bank.example:7>");
  host_.push(EventKind::kOpen, kDial, "192.0.2.7:7");
  host_.push(EventKind::kShutdown, TestHost::kClient);
  host_.fail_over_at_rest();
  host_.push(EventKind::kData, kDial, "fill");
  host_.push(EventKind::kShutdown, kDial);
  host_.settle();
  EXPECT_EQ(host_.received[kDial], "<dials bank.example:7>order<shut><closed>");
  EXPECT_EQ(host_.received[TestHost::kClient], "fill<shut><closed>");
}

TEST_F(Dials, OneThatDoesNotWaitIsPolledFor) {
  host_.tell("dial_without_waiting\n192.0.2.1\n8\n");
  host_.push(EventKind::kOpen, kDial);
  EXPECT_EQ(host_.await_notes(TestHost::kClient), "EINPROGRESS 0 EAGAIN, then connected\n");
  host_.tell("dial_without_waiting\n127.0.0.1\n9\n");
  host_.push(EventKind::kClose, kDial + 1, as_text(data_of(ETIMEDOUT)));
  EXPECT_EQ(host_.await_notes(TestHost::kClient), "EINPROGRESS 0 EAGAIN, then ETIMEDOUT\n");
  EXPECT_EQ(host_.received[kDial + 1], "<dials localhost:9><closed>");
}

TEST_F(Dials, AFailureSaysWhy) {
  host_.tell("proxy\n192.0.2.1\n8\n");
  host_.push(EventKind::kClose, kDial, as_text(data_of(ECONNREFUSED)));
  EXPECT_THAT(host_.await_notes(TestHost::kClient), HasSubstr("ECONNREFUSED"));
  host_.tell("proxy\n192.0.2.1\n8\n");
  host_.push(EventKind::kCloseSlot, kSlot);
  EXPECT_THAT(host_.await_notes(TestHost::kClient), HasSubstr("ENETUNREACH"));
}

TEST_F(Dials, TwoNamesWithOneHashStayApart) {
  host_.push(EventKind::kRoute, kSlot, "broker-2038.example:7 broker-10941.example:7");
  host_.ask("proxy\nbroker-10941.example\n7\n");
  EXPECT_EQ(host_.received[kDial], "<dials broker-10941.example:7>");
}

TEST_F(Dials, WhatIsNotListedIsRefusedAtOnce) {
  EXPECT_THAT(host_.play("proxy\nbank.example\n8"), HasSubstr("ENETUNREACH"));
  EXPECT_THAT(host_.play("proxy\nother.example\n7"), HasSubstr("ENOENT"));
  EXPECT_THAT(host_.refusals(), ::testing::Contains(HasSubstr("what --connect lists")));
  EXPECT_FALSE(host_.received.contains(kDial));
}

}  // namespace
}  // namespace ccr::testing
