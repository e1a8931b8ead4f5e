#include "bench/load/session.h"

#include <gmock/gmock.h>

#include "bench/load/timetable.h"

namespace ccr::load {
namespace {

namespace tag = fix::tag;
namespace msg_type = fix::msg_type;
using testing::ElementsAre;
using Fields = std::vector<std::pair<fix::Tag, std::string_view>>;

const Fields kAgain{{tag::kPossDupFlag, "Y"}};

class SessionTest : public testing::Test {
 protected:
  void SetUp() override {
    session_.log_on(now_);
    ASSERT_EQ(receive(msg_type::kLogon, 1), "");
    ASSERT_THAT(sent(), ElementsAre("A 1"));
  }

  // Yields the error, "report", or nothing if the session kept the message to itself.
  std::string receive(char type, uint64_t sequence, const Fields& fields = {}) {
    fix::Builder message(type, {.sender = "TIDEWATER", .target = "T", .sequence = sequence});
    message.number(tag::kClOrdId, 1);
    for (const auto& [field, value] : fields) message.text(field, value);
    const auto result = session_.receive(fix::Message(message.finish()), now_);
    if (!result) return result.error().message;
    return *result ? "report" : "";
  }

  // The type and number of each message since the last call, and what it says about resending.
  std::vector<std::string> sent() {
    std::vector<std::string> lines;
    const std::string output = std::exchange(session_.output(), {});
    for (std::string_view rest = output; !rest.empty();) {
      const fix::Frame frame = fix::next_frame(rest);
      CCR_CHECK(frame.kind == fix::Frame::kMessage);
      const fix::Message message(rest.substr(0, frame.size));
      std::string line = fmt::format("{} {}", message.type(), message.text(tag::kMsgSeqNum));
      if (message.flag(tag::kPossDupFlag)) line += " again";
      if (message.has(tag::kBeginSeqNo)) line += fmt::format(" from {}", message.text(tag::kBeginSeqNo));
      if (message.has(tag::kNewSeqNo)) line += fmt::format(" to {}", message.text(tag::kNewSeqNo));
      lines.push_back(line);
      rest.remove_prefix(frame.size);
    }
    return lines;
  }

  Time now_ = unix_epoch() + 24h;
  Session session_{"T"};
};

TEST_F(SessionTest, AnUnbrokenConnectionAllowsNoGapRepeatOrResend) {
  EXPECT_EQ(receive(msg_type::kOrderCancelReject, 2), "report");
  EXPECT_EQ(receive(msg_type::kOrderCancelReject, 4), "MsgSeqNum should be 3");
  EXPECT_EQ(receive(msg_type::kOrderCancelReject, 2, kAgain), "MsgSeqNum should be 3");
  EXPECT_THAT(receive(msg_type::kResendRequest, 3), testing::HasSubstr("never dropped"));
  EXPECT_EQ(receive(msg_type::kLogout, 3), "the server logged the session out");
}

TEST_F(SessionTest, OnlyAFillThatIsOldIsSkippedForPossResend) {
  const auto resent = [](std::string_view type, std::string_view id) {
    return Fields{{tag::kPossResend, "Y"}, {tag::kExecType, type}, {tag::kExecId, id},
                  {tag::kOrderId, "1"},    {tag::kAvgPx, "10"},    {tag::kSymbol, "S1"},
                  {tag::kCumQty, "1"},     {tag::kLeavesQty, "1"}, {tag::kLastQty, "1"},
                  {tag::kLastPx, "10"}};
  };
  EXPECT_EQ(receive(msg_type::kExecutionReport, 2, resent("F", "5")), "");  // an earlier run's
  EXPECT_EQ(receive(msg_type::kOrderCancelReject, 3, {{tag::kPossResend, "Y"}}), "report");
  EXPECT_EQ(receive(msg_type::kExecutionReport, 4, resent("0", "7")), "report");
  EXPECT_EQ(receive(msg_type::kExecutionReport, 5, resent("F", "8")), "report");
  EXPECT_EQ(receive(msg_type::kExecutionReport, 6, resent("F", "8")), "");
}

TEST_F(SessionTest, AfterAReconnectEachSideGetsWhatItMissed) {
  for (int i = 0; i < 3; ++i) session_.submit({.intended = now_}, now_);
  session_.log_on(now_);
  EXPECT_THAT(sent(), ElementsAre("A 5"));

  // The server had answered only the first.
  EXPECT_EQ(receive(msg_type::kLogon, 3), "");
  EXPECT_EQ(receive(msg_type::kResendRequest, 4, {{tag::kBeginSeqNo, "3"}}), "");
  EXPECT_THAT(sent(), ElementsAre("2 6 from 2", "D 3 again", "D 4 again", "4 5 again to 7"));

  EXPECT_EQ(receive(msg_type::kOrderCancelReject, 5), "");
  EXPECT_EQ(receive(msg_type::kOrderCancelReject, 2, kAgain), "report");
  EXPECT_EQ(receive(msg_type::kSequenceReset, 3, {{tag::kNewSeqNo, "5"}}), "");
  EXPECT_EQ(receive(msg_type::kOrderCancelReject, 5, kAgain), "report");
  EXPECT_EQ(receive(msg_type::kOrderCancelReject, 5, kAgain), "");
  EXPECT_EQ(receive(msg_type::kOrderCancelReject, 7), "MsgSeqNum should be 6");
}

TEST_F(SessionTest, OnlyANewsAboutHiddenRejectsIsNoLoss) {
  session_.log_on(now_);
  EXPECT_EQ(receive(msg_type::kLogon, 2), "");
  EXPECT_EQ(receive(msg_type::kNews, 3, {{tag::kHeadline, "Reports from 1 to 1 may have been rejected"}}),
            "");
  EXPECT_NE(receive(msg_type::kNews, 4, {{tag::kHeadline, "Reports from 1 to 1 are no longer held"}}), "");
}

TEST_F(SessionTest, AServerThatForgotWhatItSentIsCaughtAtTheNextLogon) {
  EXPECT_EQ(receive(msg_type::kOrderCancelReject, 2), "report");
  session_.log_on(now_);
  EXPECT_EQ(receive(msg_type::kLogon, 2), "MsgSeqNum should be 3");
}

TEST_F(SessionTest, StaysAliveWhenIdleAndLogsOutOnce) {
  session_.keep_alive(now_ + 29s);
  EXPECT_THAT(sent(), ElementsAre());
  session_.keep_alive(now_ + 30s);
  EXPECT_EQ(receive(msg_type::kTestRequest, 2, {{tag::kTestReqId, "x"}}), "");
  session_.log_out(now_);
  session_.log_out(now_);
  EXPECT_THAT(sent(), ElementsAre("0 2", "0 3", "5 4"));
  EXPECT_EQ(receive(msg_type::kLogout, 3), "");
  EXPECT_EQ(session_.state(), Session::State::kLoggedOut);
}

}  // namespace
}  // namespace ccr::load
