// The states that each version of the matcher saved still load.
#include <zstd.h>

#include <cstring>
#include <deque>
#include <fstream>

#include "tests/matcher/venue.h"

namespace ccr::testing {
namespace {

std::string read_sample(const std::string& path) {
  std::ifstream file(CCR_SAMPLES "/" + path, std::ios::binary);
  return {std::istreambuf_iterator<char>(file), {}};
}

class SavedSample : public ::testing::TestWithParam<std::string> {};

INSTANTIATE_TEST_SUITE_P(Versions, SavedSample,
                         ::testing::Values("matcher-v1", "matcher-v2", "matcher-v3", "matcher-v4",
                                           "matcher-v5", "matcher-v6", "matcher-v7"));

// In each, A has sold 1 of 100 to B, reset its numbers amid its connection, and then skipped a number.
TEST_P(SavedSample, KeepsOrdersNumbersAndFills) {
  Venue venue({.history_bytes = 64 << 10});
  Trader trader(venue, "A");
  venue.load(read_sample(GetParam() + "/state"));
  trader.next_sequence = 2;
  EXPECT_THAT(trader.request("35=H|11=offer|55=S1|54=2"), Are("150=I|39=1|14=1"));
  trader.reconnect();
  EXPECT_THAT(trader.log_on("108=0|789=1"), ::testing::Contains(Has("150=F|97=Y|14=1")));
}

// 0.5.0 let an order trade on in slices. MAKER has offered 9,000 single shares at 100, and TAKER's bid for
// 9,005 at 101 has had 8,192 of them. Bids at 50 wait behind it: B3's, B0's, B5's, B1's, B4's, B2's, TAKER's.
class MidSweepSample : public ::testing::Test {
 protected:
  MidSweepSample() {
    for (int number = 0; number < 6; ++number) bidders.emplace_back(venue, "B" + std::to_string(number));
    const std::string packed = read_sample("matcher-v6/mid-sweep.zst");
    state.resize(ZSTD_getFrameContentSize(packed.data(), packed.size()));
    EXPECT_EQ(ZSTD_decompress(state.data(), state.size(), packed.data(), packed.size()), state.size());
    runtime.now_ns += std::chrono::nanoseconds(10ms).count();
    venue.load(state);
    maker.next_sequence = 9002;
  }

  void expect_the_rest_canceled_and_the_bids_rejected() {
    Trader late(venue, "LATE");
    late.log_on();
    EXPECT_THAT(late.request("35=D|11=bid|55=S1|54=1|38=1|40=2|44=50"), Are("150=0"));
    EXPECT_THAT(
        taker.replies(),
        Are("11=sweep|150=4|14=8192|58=An order can trade with at most 8192 orders: send the rest again",
            kRejected));
    for (Trader& bidder : bidders) EXPECT_THAT(bidder.replies(), Are(kRejected));
    EXPECT_THAT(maker.request("35=D|11=sell|55=S1|54=2|38=9|40=1"), Are("150=0", "31=50", "150=4|14=1"));
    EXPECT_THAT(late.request("35=D|11=all|55=S1|54=1|38=9000|40=1").back(), Has("150=4|14=808"));
  }

  // Loads the state again, with more behind B3's bid.
  void load_with_backlog(const std::string& backlog) {
    const size_t input = state.rfind("8=FIX", state.rfind("49=B3"));
    uint32_t size = 0;
    std::memcpy(&size, &state[input - sizeof size], sizeof size);
    state.insert(input + size, backlog);
    size += backlog.size();
    std::memcpy(&state[input - sizeof size], &size, sizeof size);
    venue.load(state);
  }

  const std::string kRejected = "11=bid|150=8|58=The matcher is catching up after an upgrade: send it again";
  Venue venue{{.history_bytes = 64 << 10}};
  Trader maker{venue, "MAKER"};
  Trader taker{venue, "TAKER"};
  std::deque<Trader> bidders;
  std::string state;
};

TEST_F(MidSweepSample, ItsRestIsCanceledAndTheBidsThatWaitedAreRejected) {
  expect_the_rest_canceled_and_the_bids_rejected();
}

TEST_F(MidSweepSample, ItMayBeSavedAgainBeforeAnyCallback) {
  venue.upgrade();
  expect_the_rest_canceled_and_the_bids_rejected();
}

TEST_F(MidSweepSample, NoOrderPassesRequestsThatTheFirstCallbackDoesNotReach) {
  std::string backlog;
  bidders[3].next_sequence = 3;
  for (int number = 0; number < 5000; ++number) backlog += bidders[3].encode("35=H|11=bid|55=S1|54=1");
  load_with_backlog(backlog);
  EXPECT_THAT(maker.request("35=D|11=bid|55=S1|54=1|38=1|40=2|44=50"), Are(kRejected));
  venue.run_for(300ms);
  EXPECT_EQ(bidders[3].replies().size(), 5001);
  EXPECT_THAT(bidders[2].replies(), Are(kRejected));
  EXPECT_THAT(maker.request("35=D|11=bid|55=S1|54=1|38=1|40=2|44=50"), Are("150=0"));
}

TEST_F(MidSweepSample, AfterARestoreTheCancelHasANewIdAndItsOwnerGetsANews) {
  venue.matcher.on_restore();
  taker.reconnect();
  taker.next_sequence = 1;
  EXPECT_THAT(taker.log_on("108=0|141=Y"), ::testing::Contains(Has("35=B")));
  for (Trader& bidder : bidders) EXPECT_GE(std::stoull(bidder.replies().at(0).at(17)), runtime.now_ns + 2);
}

}  // namespace
}  // namespace ccr::testing
