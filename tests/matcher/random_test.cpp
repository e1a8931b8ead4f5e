// Seeded random trading: against a reference, across the store modes, and across splits of the input.
#include <fmt/format.h>

#include <random>

#include "tests/matcher/reference.h"
#include "tests/matcher/venue.h"

namespace ccr::testing {
namespace {

constexpr size_t kSessions = 3;

// Makes requests, and tells the reference of each.
class Flow {
 public:
  explicit Flow(uint64_t seed) : random_(seed), price_range_(seed % 2 == 0 ? 6 : 200) {}

  std::string next(size_t session) {
    Reference::Order order{session, draw_id(), fmt::format("A{}", below(40)), fmt::format("S{}", below(2)),
                           below(2) == 0};
    const std::string original_id = draw_id();
    const Reference::Order* original = reference.find(session, original_id);
    const int64_t kind = below(10);
    if (kind >= 5 && original != nullptr)
      std::tie(order.symbol, order.buys) = std::tie(original->symbol, original->buys);
    order.price = 300 + below(price_range_) + (order.buys ? -price_range_ : price_range_) / 3;
    if (original != nullptr && original->price != 0 && kind >= 5 && below(2) == 0)
      order.price = original->price;
    order.quantity = 1 + below(below(10) == 0 ? 200 : 20);

    const std::string common = fmt::format("11={}|55={}|54={}", order.id, order.symbol, order.buys ? 1 : 2);
    if (kind == 9) {
      reference.status(order);
      return "35=H|" + common;
    }
    if (kind < 5) return fmt::format("35=D|{}|60={}|{}", common, timestamp(), enter(order));
    const std::string change = fmt::format("{}|60={}|41={}", common, timestamp(), original_id);
    if (kind == 5) {
      reference.cancel(order, original_id);
      return "35=F|" + change;
    }
    reference.replace(order, original_id);
    return fmt::format("35=G|{}|38={}|40=2|44={}", change, order.quantity, order.price);
  }

  Reference reference;

 private:
  int64_t below(int64_t limit) { return static_cast<int64_t>(random_() % limit); }
  std::string draw_id() { return std::to_string(below(200)); }

  std::string enter(Reference::Order order) {
    if (below(20) == 0) order.price = 0;
    order.time_in_force = "0000000344"[below(10)];
    reference.enter(order);
    return fmt::format("1={}|38={}|59={}|{}", order.account, order.quantity, order.time_in_force,
                       order.price == 0 ? "40=1" : fmt::format("40=2|44={}", order.price));
  }

  std::mt19937_64 random_;
  int64_t price_range_;
};

void compare_with_reference(uint64_t seed, bool upgrades = false) {
  Venue venue;
  Flow flow(seed);
  std::vector<Trader> traders;
  while (traders.size() < kSessions) traders.emplace_back(venue, fmt::format("T{}", traders.size())).log_on();

  for (size_t step = 0; step < 10'000; ++step) {
    if (upgrades && step % 499 == 0) venue.upgrade();
    const size_t sender = step % kSessions;
    const std::string request = flow.next(sender);
    const Replies answers = traders[sender].send(request);
    for (size_t session = 0; session < kSessions; ++session) {
      const Replies replies = session == sender ? answers : traders[session].replies();
      const std::vector<std::string> expected = std::exchange(flow.reference.expected[session], {});
      ASSERT_TRUE(std::ranges::equal(replies, expected, has_fields))
          << "seed " << seed << ", step " << step << ": " << request << "\ngot "
          << ::testing::PrintToString(replies) << "\nnot " << ::testing::PrintToString(expected);
    }
  }
}

TEST(Random, MatchesTheReference) {
  for (uint64_t seed = 0; seed < 6; ++seed) compare_with_reference(seed);
}

TEST(Random, MatchesTheReferenceAcrossUpgrades) { compare_with_reference(6, true); }

// One session's replies to a fixed stream, which has noise, long messages and a resend in it.
Replies replies_when_split(size_t max_piece_bytes, matcher::StoreMode stores, bool upgrades = false) {
  Venue venue({.symbols = 2, .prefill_bytes = 1 << 20, .history_bytes = 64 << 10, .stores = stores});
  Trader trader(venue, "T");
  Flow flow(1);
  std::string stream = trader.encode("35=A|98=0|108=30");
  for (size_t step = 0; step < 1500; ++step) {
    if (step % 50 == 0) stream += trader.encode("35=0|34=1").substr(0, step / 50 * 2);
    if (step % 70 == 0) stream += "8=FIX.4.4\0019=4000\00135=0";
    if (step % 90 == 0) stream += trader.encode("35=1|112=" + std::string(3900, '8'));
    stream += trader.encode(flow.next(0));
  }
  stream += trader.encode("35=2|7=1|16=0");

  std::mt19937_64 random(max_piece_bytes);
  Replies replies;
  for (std::string_view rest = stream; !rest.empty();) {
    const std::string piece(rest.substr(0, 1 + random() % max_piece_bytes));
    std::ranges::move(trader.send_bytes(piece), std::back_inserter(replies));
    rest.remove_prefix(piece.size());
    if (upgrades) venue.upgrade();
  }
  EXPECT_THAT(trader.send("35=1|112=end"), Are("35=0|112=end"));
  EXPECT_EQ(runtime.declared_stores > 0, stores == matcher::StoreMode::kDeclared);
  return replies;
}

TEST(Random, NeitherSplitsNorTheStoreModeChangeAReply) {
  const Replies whole = replies_when_split(SIZE_MAX, matcher::StoreMode::kDeclared);
  EXPECT_GT(whole.size(), 1500);
  EXPECT_EQ(replies_when_split(SIZE_MAX, matcher::StoreMode::kPlain), whole);
  EXPECT_EQ(replies_when_split(20'000, matcher::StoreMode::kPlain, true), whole);
  for (const size_t max_piece_bytes : {1, 7, 300, 5000, 20'000}) {
    EXPECT_EQ(replies_when_split(max_piece_bytes, matcher::StoreMode::kDeclared), whole) << max_piece_bytes;
  }
}

}  // namespace
}  // namespace ccr::testing
