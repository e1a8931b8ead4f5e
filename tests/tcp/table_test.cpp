#include "protocol/tcp/table.h"

#include <gtest/gtest.h>

#include <fstream>

namespace ccr::protocol::tcp {
namespace {

const Handshake kHandshake{{Ip::parse("10.0.0.1").value(), 40000, 9000}, 0xfffffff0, 77, 1460, 7, true};
const Handshake kDial{{Ip::parse("fd00::1").value(), 443, 33000}, 5, 6, 1220};
const Status kOpen{.phase = Phase::kOpen, .was_open = true};

Bytes encode(std::initializer_list<Change> changes) {
  ChangeWriter writer;
  for (const Change& change : changes) writer.add(change);
  return writer.finish();
}

Bytes saved(const Table& table) { return table.save().joined(); }

Bytes sample(const std::string& name) {
  std::ifstream file(CCR_SAMPLES "/connections-v1/" + name, std::ios::binary);
  return {std::istreambuf_iterator<char>(file), {}};
}

Bytes first_changes() {
  return encode({{.id = 1,
                  .consumed = 10,
                  .parked = as_bytes("parked"),
                  .status = kOpen,
                  .input_note = 3,
                  .handshake = kHandshake},
                 {.id = 2, .handshake = kHandshake},
                 {.id = kOutboundBit | 4,
                  .acknowledged = 1000,
                  .marked = 1004,
                  .stored = as_bytes("slow"),
                  .status = Status{Phase::kReset, Ending::kClosed, true, true, ETIMEDOUT},
                  .output_note = 300,
                  .handshake = kDial,
                  .destination = "venue:443"}});
}

Bytes later_changes() {
  return encode({{.id = 1, .consumed = 2, .parked = as_bytes("!")}, {.id = 2, .is_forgotten = true}});
}

void expect_both_applied(const Table& table) {
  ASSERT_EQ(table.records().size(), 2);
  const ConnectionRecord& client = table.records().at(1);
  EXPECT_EQ(client.handshake, kHandshake);
  EXPECT_EQ(client.status, kOpen);
  EXPECT_EQ(client.input.begin(), 12);
  EXPECT_EQ(as_text(client.input.front(client.input.begin())), "rked!");
  EXPECT_EQ(client.input_note, 3);
  const ConnectionRecord& dial = table.records().at(kOutboundBit | 4);
  EXPECT_EQ(dial.handshake, kDial);
  EXPECT_EQ(dial.status, (Status{Phase::kReset, Ending::kClosed, true, true, ETIMEDOUT}));
  EXPECT_EQ(dial.destination, "venue:443");
  EXPECT_EQ(dial.output.begin(), 1000);
  EXPECT_EQ(as_text(dial.output.front(1000)), "slow");
  EXPECT_EQ(dial.resumes_at, 1004);
  EXPECT_EQ(dial.output_note, 300);
  EXPECT_EQ(table.next_id(), 3);
  EXPECT_EQ(table.held_bytes(), 9);
}

TEST(Table, FollowsItsChangesAndSurvivesASave) {
  Table table;
  ASSERT_TRUE(table.apply(first_changes()));
  ASSERT_TRUE(table.apply(later_changes()));
  expect_both_applied(table);
  expect_both_applied(Table::load(saved(table)).value());
}

TEST(Table, ReadsTheSample) {
  Table table = Table::load(sample("table")).value();
  ASSERT_TRUE(table.apply(sample("changes")));
  expect_both_applied(table);
}

TEST(Table, RefusesASaveWithAnyByteChangedOrMissing) {
  const Bytes whole = sample("table");
  ASSERT_FALSE(whole.empty());
  for (size_t i = 0; i < whole.size(); ++i) {
    Bytes damaged = whole;
    damaged[i] ^= 4;
    EXPECT_FALSE(Table::load(damaged)) << i;
    EXPECT_FALSE(Table::load(ByteView(whole).first(i))) << i;
  }
}

TEST(Table, RefusesChangesThatNoServiceMakes) {
  const Bytes too_much(kWindow + 1);
  for (const Change& change :
       {Change{.id = 9, .consumed = 1}, Change{.id = 1, .marked = 1}, Change{.id = 1, .consumed = UINT64_MAX},
        Change{.id = 1, .parked = too_much}}) {
    Table table;
    ASSERT_TRUE(table.apply(first_changes()));
    EXPECT_FALSE(table.apply(encode({change})));
  }
}

TEST(Subnet, TakesWhatAServerCanHave) {
  for (const char* text : {"10.0.5.17/24", "10.0.5.255/16", "192.168.1.1/30", "fd00::17/64"})
    EXPECT_EQ(Subnet::parse(text).value().text(), text);
  const Subnet subnet = Subnet::parse("10.0.5.17/23").value();
  EXPECT_TRUE(subnet.contains(Ip::parse("10.0.4.1").value()));
  EXPECT_FALSE(subnet.contains(Ip::parse("10.0.6.1").value()));
  EXPECT_FALSE(subnet.contains(Ip::parse("a00:500::1").value()));
}

TEST(Subnet, SaysWhatIsWrong) {
  const std::map<std::string, std::string> causes = {
      {"10.0.5.17", "10.0.5.17/24"},  {"10.0.5.17/", "prefix"},    {"10.0.5.17/32", "prefix"},
      {"10.0.5.17/24x", "prefix"},    {"10.0.5.17/280", "prefix"}, {"10.0.5.0/24", "names a subnet"},
      {"10.0.5.255/24", "broadcast"}, {"127.0.0.2/8", "can have"}, {"224.0.0.1/8", "can have"},
      {"fe80::1/64", "can have"},     {"name/24", "not an IP"},    {"", "not an IP"}};
  for (const auto& [text, cause] : causes)
    EXPECT_NE(Subnet::parse(text).error().message.find(cause), std::string::npos) << text;
}

}  // namespace
}  // namespace ccr::protocol::tcp
