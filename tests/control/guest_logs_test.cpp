#include "copy/guest_logs.h"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "base/json.h"
#include "net/frame.h"

namespace ccr::testing {
namespace {

TEST(GuestLogs, BinaryOutputIsReadInPiecesThatFitAFrame) {
  const std::string written(1000 * kKiB, '\1');
  copy::GuestLogs logs;
  spdlog::set_level(spdlog::level::warn);
  logs.add({.id = 1}, written);
  std::string read;
  for (control::LogText piece = logs.read(1, 0); !piece.text.empty();
       piece = logs.read(1, piece.next_offset)) {
    EXPECT_LT(json_text(piece).size(), net::kMaxFrameSize);
    read += piece.text;
  }
  EXPECT_TRUE(read == written);
}

TEST(GuestLogs, ALatePieceTakesNothingAwayButAnotherHistoryReplaces) {
  copy::GuestLogs logs;
  logs.keep(1, {"one ", 4});
  logs.keep(1, {"one two ", 8});
  logs.take_up(1);
  logs.add({.id = 1}, "three");
  logs.keep(1, {"one ", 4});
  EXPECT_EQ(logs.read(1, 0).text, "one two three");
  EXPECT_EQ(logs.own_end(1), 13);
  logs.keep(1, {"one two four", 12});
  EXPECT_EQ(logs.read(1, 0).text, "one two four");
}

}  // namespace
}  // namespace ccr::testing
