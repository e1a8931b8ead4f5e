#include "net/byte_queue.h"
#include "tests/net/support.h"

namespace ccr::net::test {
namespace {

TEST(Address, RoundTrips) {
  for (const char* text : {"10.0.0.1:7000", "[::1]:1", "[fe80::1%eth0]:65535", "rack-3.example:0"}) {
    EXPECT_EQ(Address::parse(text).value().text(), text);
  }
  EXPECT_EQ(Address::parse("[::1]:9").value(), (Address{"::1", 9}));
}

TEST(Address, RefusesMalformedText) {
  for (const char* text :
       {"", "host", "host:", ":1", "::1:5", "[::1]", "[a]:1", "a:65536", "a:-1", "a:1x", "a b:1"}) {
    EXPECT_FALSE(Address::parse(text)) << text;
  }
}

TEST(Frame, IsTakenOnlyWhenWhole) {
  const Bytes stream = {2, 0, 0, 0, 'h', 'i', 9};
  for (size_t size = 0; size <= stream.size(); ++size) {
    ByteView bytes = ByteView(stream).first(size);
    EXPECT_EQ(take_frame(bytes, 2).value().has_value(), size >= 6);
    EXPECT_EQ(bytes.size(), size >= 6 ? size - 6 : size);
  }
  ByteView header = ByteView(stream).first(kFrameHeaderSize);
  EXPECT_FALSE(take_frame(header, 1));
}

TEST(Hello, RoundTripsAndRefusesEveryPrefix) {
  const Bytes bytes = encode_hello({{2, 5}, {{"kind", "resync"}}});
  const Hello hello = decode_hello(bytes).value();
  EXPECT_EQ(hello.versions.lowest, 2);
  EXPECT_EQ(hello.versions.highest, 5);
  EXPECT_EQ(hello.body.at("kind"), "resync");
  for (size_t size = 0; size < bytes.size(); ++size) EXPECT_FALSE(decode_hello(ByteView(bytes).first(size)));
  EXPECT_FALSE(decode_hello(encode_hello({{1, 1}, 7})));
}

TEST(Versions, TheHighestInCommonWins) {
  EXPECT_EQ(choose_version({1, 3}, {2, 5}).value(), 3);
  EXPECT_EQ(choose_version({2, 5}, {1, 2}).value(), 2);
  EXPECT_FALSE(choose_version({1, 2}, {3, 4}));
  EXPECT_FALSE(choose_version({1, 9}, {5, 4}));
}

TEST(Json, DeepNestingIsRefused) {
  EXPECT_FALSE(decode_json(as_bytes(std::string(100'000, '[') + std::string(100'000, ']'))));
  EXPECT_TRUE(decode_json(as_bytes(std::string(20, '[') + std::string(20, ']'))));
}

TEST(ByteQueue, ActsLikeAVector) {
  std::mt19937_64 random(1);
  ByteQueue queue;
  Bytes model;
  for (int step = 0; step < 20'000; ++step) {
    if (random() % 3 != 0) {
      const Bytes bytes = random_bytes(random() % 300, step);
      queue.push(bytes);
      append(model, bytes);
    } else {
      const size_t count = random() % (model.size() + 1);
      queue.pop(count);
      queue.release_if_empty(100);
      model.erase(model.begin(), model.begin() + count);
    }
    ASSERT_TRUE(std::ranges::equal(queue.view(), model));
  }
}

TEST(Json, AFractionIsNoInteger) {
  EXPECT_THROW(Json::parse("1e50").get<uint64_t>(), Json::type_error);
  EXPECT_THROW(Json::parse("[-1.5]").get<std::vector<uint16_t>>(), Json::type_error);
  EXPECT_EQ(Json::parse("7").get<int>(), 7);
}

}  // namespace
}  // namespace ccr::net::test
