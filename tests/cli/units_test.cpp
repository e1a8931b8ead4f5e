#include "base/units.h"

#include <gtest/gtest.h>

#include "base/bytes.h"

namespace ccr {
namespace {

TEST(Units, Sizes) {
  for (const char* text :
       {"16G", "16g", "16gib", "16 GiB", " 16Gi ", "16384M", "17179869184", "0.015625TiB"}) {
    EXPECT_EQ(parse_size(text).value_or(0), 16 * kGiB) << text;
  }
  EXPECT_EQ(parse_size("1.5GB").value_or(0), 1'500'000'000);
  for (const char* text :
       {"", "G", "-1G", "1,5G", "1.2.3G", "16 1G", "16X", "16iB", "16Gbit", "1e3", "99999999P"}) {
    EXPECT_FALSE(parse_size(text)) << text;
  }
}

TEST(Units, Rates) {
  for (const char* text :
       {"25Gbit", "25gbit", "25 Gbit/s", "25Gbps", "25Gb/s", "25G", "25000mbit", "3.125GB/s"}) {
    EXPECT_EQ(parse_rate(text).value_or(0), 3'125'000'000) << text;
  }
  EXPECT_EQ(parse_rate("2MiB/s").value_or(0), 2 * kMiB);
  for (const char* text : {"25", "25/s", "fast", "25Gbit/h"}) EXPECT_FALSE(parse_rate(text)) << text;
}

TEST(Units, Durations) {
  for (const char* text : {"25ms", "25 MS", "0.025s", "25000us", "25000µs"}) {
    EXPECT_EQ(parse_duration(text).value_or(0s), 25ms) << text;
  }
  EXPECT_EQ(parse_duration("2min").value_or(0s), 120s);
  EXPECT_FALSE(parse_duration("25"));
}

TEST(Units, Formatting) {
  EXPECT_EQ(format_size(0), "0B");
  EXPECT_EQ(format_size(1536 * kMiB), "1.5GiB");
  EXPECT_EQ(format_byte_rate(300.4e6), "300MB/s");
  EXPECT_EQ(format_bit_rate(3.125e9), "25Gbit");
  EXPECT_EQ(format_duration(1234us), "1.23ms");
}

}  // namespace
}  // namespace ccr
