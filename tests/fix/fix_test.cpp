#include <gtest/gtest.h>

#include <random>

#include "guests/fix/builder.h"
#include "guests/fix/message.h"
#include "tests/fix/naive_fix.h"

namespace ccr::fix {
namespace {

using testing::frame;

std::vector<std::string> messages_in(std::string_view input) {
  std::vector<std::string> messages;
  for (Frame next = next_frame(input); next.size > 0; next = next_frame(input)) {
    if (next.kind == Frame::kMessage) messages.emplace_back(input.substr(0, next.size));
    input.remove_prefix(next.size);
  }
  return messages;
}

TEST(Frame, EveryPrefixOfAMessageIsIncomplete) {
  const std::string message = frame("35=0|34=1|");
  for (size_t size = 0; size < message.size(); ++size) {
    EXPECT_EQ(next_frame(message.substr(0, size)).kind, Frame::kIncomplete) << size;
  }
  EXPECT_EQ(messages_in(message + message), std::vector({message, message}));
}

TEST(Frame, ADamagedMessageCostsOnlyItself) {
  const std::string good = frame("35=0|34=2|58=" + std::string(100, 'x') + "|");
  for (size_t position = 0; position < frame("35=0|34=1|").size(); ++position) {
    std::string damaged = frame("35=0|34=1|");
    damaged[position] ^= 2;
    EXPECT_EQ(messages_in(damaged + good), std::vector({good})) << position;
  }
}

TEST(Frame, MsgTypeMustBeTheThirdField) { EXPECT_EQ(next_frame(frame("34=1|35=0|")).kind, Frame::kGarbled); }

TEST(Frame, TheSizeLimitIsExact) {
  const auto padded = [](size_t bytes) { return frame("35=0|58=" + std::string(bytes, 'x') + "|"); };
  const size_t room = kMaxMessageBytes - (padded(1000).size() - 1000);
  EXPECT_EQ(next_frame(padded(room)).size, kMaxMessageBytes);
  EXPECT_EQ(next_frame(padded(room + 1).substr(0, 30)).kind, Frame::kOversized);
}

TEST(Message, FindsFieldsAndReadsDataByItsLength) {
  const std::string bytes = frame("35=A|34=7|95=5|96=a|b=c|141=Y|");
  const Message message(bytes);
  EXPECT_FALSE(message.violation());
  EXPECT_EQ(message.type(), msg_type::kLogon);
  EXPECT_EQ(message.number(tag::kMsgSeqNum), 7);
  EXPECT_EQ(message.text(96), "a\1b=c");
  EXPECT_TRUE(message.flag(tag::kResetSeqNumFlag));
  EXPECT_FALSE(message.has(tag::kText));
}

TEST(Message, NamesAMalformedFieldAndReadsOn) {
  const std::map<std::string, RejectReason> cases{{"x=1|", RejectReason::kInvalidTag},
                                                  {"0=1|", RejectReason::kInvalidTag},
                                                  {"|", RejectReason::kInvalidTag},
                                                  {"4294967297=1|", RejectReason::kInvalidTag},
                                                  {"58=|", RejectReason::kTagWithoutValue},
                                                  {"95=99|96=a|", RejectReason::kValueOutOfRange},
                                                  {"96=a|", RejectReason::kRequiredTagMissing}};
  for (const auto& [fields, reason] : cases) {
    const std::string bytes = frame("35=0|" + fields + "34=7|");
    const Message message(bytes);
    ASSERT_TRUE(message.violation()) << fields;
    EXPECT_EQ(message.violation()->reason, reason) << fields;
    EXPECT_EQ(message.number(tag::kMsgSeqNum), 7) << fields;
  }
}

TEST(Values, PricesAreExactOrRefused) {
  EXPECT_EQ(parse_price("12.3456"), 123456);
  EXPECT_EQ(parse_price("012.500000"), 125000);
  EXPECT_EQ(parse_price(".5"), 5000);
  EXPECT_EQ(parse_price("-7."), -70000);
  for (const char* text : {"", ".", "-", "1.00001", "1e3", "+1", "1.2.3", "100000000000000"}) {
    EXPECT_EQ(parse_price(text), std::nullopt) << text;
  }
}

TEST(Values, TimestampsFollowTheCalendar) {
  EXPECT_EQ(parse_timestamp_ms("20240229-23:59:59"), 1709251199000);
  EXPECT_EQ(parse_timestamp_ms("20240229-23:59:59.123456"), 1709251199123);
  EXPECT_EQ(parse_timestamp_ms("20240229-23:59:59.1"), 1709251199100);
  for (const char* text : {"20230229-00:00:00", "20240101-24:00:00", "20240101-00:00:00.",
                           "20240101-00:00:00.1234567890123", "20240101-00:00:00.1x", "20240101"}) {
    EXPECT_EQ(parse_timestamp_ms(text), std::nullopt) << text;
  }
}

TEST(Values, NumbersPricesAndTimesAreWrittenAsLibcWritesThem) {
  std::mt19937_64 random(1);
  for (uint64_t round = 0; round < 200'000; ++round) {
    const uint64_t number = round < 20'000 ? round : random() >> random() % 64;
    char got[kMaxPriceBytes];
    ASSERT_EQ(std::string(got, write_number(got, number)), std::to_string(number));

    const auto price = static_cast<int64_t>(number & INT64_MAX);
    std::string wanted = std::to_string(price / kPriceScale) + '.' +
                         std::to_string(kPriceScale + price % kPriceScale).substr(1);
    wanted.erase(wanted.find_last_not_of('0') + 1);
    if (wanted.back() == '.') wanted.pop_back();
    ASSERT_EQ(std::string(got, write_price(got, price)), wanted);

    const auto unix_ms = static_cast<int64_t>(random() % 253'402'300'800'000);  // before the year 10000
    const time_t seconds = unix_ms / 1000;
    tm parts{};
    wanted.assign(got, std::strftime(got, sizeof got, "%Y%m%d-%H:%M:%S.", gmtime_r(&seconds, &parts)));
    wanted += std::to_string(1000 + unix_ms % 1000).substr(1);
    ASSERT_EQ(std::string(got, write_timestamp(got, unix_ms)), wanted);
    ASSERT_EQ(parse_timestamp_ms(wanted), unix_ms);
  }
}

TEST(Values, ATimestampWithOneWrongCharacterIsRefused) {
  const std::string good = "20240101-01:02:03.456";
  for (size_t place = 0; place < good.size(); ++place) {
    for (int byte = 0; byte < 256; ++byte) {
      std::string text = good;
      text[place] = static_cast<char>(byte);
      if (text == good || (std::isdigit(good[place]) != 0 && std::isdigit(byte) != 0)) continue;
      ASSERT_EQ(parse_timestamp_ms(text), std::nullopt) << place << " " << byte;
    }
  }
}

TEST(Builder, WritesWhatANaiveWriterDoes) {
  Builder message(msg_type::kHeartbeat, {"A", "B", 12, 1709251199123, 1709251199000});
  EXPECT_EQ(message.price(tag::kPrice, 1002500).body(), "44=100.25\1");
  EXPECT_EQ(message.finish(),
            frame("35=0|34=12|49=A|52=20240229-23:59:59.123|56=B|43=Y|122=20240229-23:59:59.000|44=100.25|"));
}

TEST(Builder, RandomValuesComeBack) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 2000; ++round) {
    const auto price = static_cast<int64_t>(random() >> (5 + random() % 58));
    const auto time_ms = static_cast<int64_t>(random() >> 22);
    const std::string text(1 + random() % 2000, static_cast<char>(2 + random() % 254));
    Builder builder(msg_type::kHeartbeat, {"A", "B", 1, time_ms});
    const std::string_view bytes = builder.price(tag::kPrice, price).text(tag::kText, text).finish();
    ASSERT_EQ(next_frame(bytes).size, bytes.size());
    const Message message(bytes);
    ASSERT_EQ(message.price(tag::kPrice), price);
    ASSERT_EQ(message.timestamp_ms(tag::kSendingTime), time_ms);
    ASSERT_EQ(message.text(tag::kText), text);
  }
}

}  // namespace
}  // namespace ccr::fix
