// The tests on the real kernel show that it understands what is written. These are about what is read.
#include "edge/packets.h"

#include <gtest/gtest.h>

namespace ccr::edge {
namespace {

constexpr Mac kMac{2, 0, 0, 0, 0, 1};

struct Packets : testing::TestWithParam<bool> {
  static tcp::Ip ip(int last) {
    return tcp::Ip::parse(fmt::format("{}{}", GetParam() ? "fd00::" : "10.0.0.", last)).value();
  }
  static Bytes frame_of(const tcp::Segment& segment) {
    Bytes frame(12);
    Writer(frame).fixed(GetParam() ? std::array<uint8_t, 2>{0x86, 0xdd} : std::array<uint8_t, 2>{8, 0});
    write_segment(frame, ip(1), segment);
    return frame;
  }
  static tcp::Segment syn_with(const std::array<uint8_t, 8>& options) {
    tcp::Segment syn{{ip(2), 9000, 5555}, {.flags = tcp::kSyn}, {}, {}, false, 2};
    std::memcpy(syn.sack.data(), options.data(), options.size());
    return std::get<tcp::Segment>(parse_frame(frame_of(syn)));
  }
};
INSTANTIATE_TEST_SUITE_P(Families, Packets, testing::Bool());

TEST_P(Packets, ASynIsReadDespitePadding) {
  Bytes frame = frame_of({{ip(2), 9000, 5555}, {7, 8, 0, 100, tcp::kSyn}, 1400, 3, true});
  frame.resize(frame.size() + 6, 0xee);
  const auto syn = std::get<tcp::Segment>(parse_frame(frame));
  EXPECT_EQ(syn.tuple, (tcp::Tuple{ip(1), 5555, 9000}));
  EXPECT_EQ(std::tuple(syn.header.seq, syn.header.ack, syn.header.length, syn.header.window),
            std::tuple(7, 8, 0, 100));
  EXPECT_EQ(std::tuple(syn.mss, syn.scale, syn.permits_sack), std::tuple(1400, 3, true));
}

TEST_P(Packets, ADamagedOrShortSegmentIsNot) {
  const Bytes whole = frame_of({{ip(2), 9000, 5555}, {.flags = tcp::kSyn}, 1400});
  for (size_t i = 0; i < whole.size(); ++i) {
    EXPECT_EQ(parse_frame(ByteView(whole).first(i)).index(), 0) << i;
    if (i < 22) continue;  // no checksum covers Ethernet's header, or the start of IPv6's
    Bytes damaged = whole;
    damaged[i] ^= 0x10;
    EXPECT_EQ(parse_frame(damaged).index(), 0) << i;
  }
}

TEST_P(Packets, BadOptionsEndTheList) {
  EXPECT_FALSE(syn_with({8, 0, 2, 4, 5, 0}).mss);
  EXPECT_FALSE(syn_with({8, 1, 2, 4, 5, 0}).mss);
  EXPECT_FALSE(syn_with({1, 1, 1, 1, 1, 2, 4, 5}).mss);
  EXPECT_FALSE(syn_with({2, 3, 5}).mss);
  EXPECT_EQ(syn_with({99, 3, 0, 1, 2, 4, 5, 0}).mss, 1280);
}

TEST_P(Packets, ProbesAskAndAnnouncementsClaim) {
  const tcp::Neighbour own{kMac, ip(1)};
  EXPECT_EQ(std::get<Claim>(parse_frame(announcement_frame(own))).holder, own);
  const auto question = std::get<Question>(parse_frame(probe_frame(kMac, ip(2))));
  EXPECT_EQ(question.target, ip(2));
  EXPECT_EQ(std::get<Claim>(parse_frame(answer_frame(own, question.asker))).holder, own);
}

}  // namespace
}  // namespace ccr::edge
