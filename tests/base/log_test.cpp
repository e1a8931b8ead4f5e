// The log belongs to a whole process, so each test runs in a child.
#include "base/log.h"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <array>
#include <csignal>

namespace ccr {
namespace {

constexpr uint64_t kLines = 20'000;  // of 1 KiB: far more than the queue and a pipe hold

// Returns the pipe's other end, which nobody reads yet.
int log_to_a_pipe() {
  std::array<int, 2> ends{};
  CCR_CHECK(::pipe(ends.data()) == 0 && ::dup2(ends[1], STDOUT_FILENO) >= 0 && queue_log());
  return ends[0];
}

void flood() {
  const std::string filler(1024, 'x');
  for (uint64_t line = 0; line < kLines; ++line) spdlog::info("{}", filler);
}

[[noreturn]] void flood_and_then_read() {
  std::FILE* reader = ::fdopen(log_to_a_pipe(), "r");
  flood();
  uint64_t accounted = 0;
  uint64_t reported = 0;
  for (std::array<char, 2048> line{}; accounted < kLines;) {
    CCR_CHECK(std::fgets(line.data(), line.size(), reader) != nullptr);
    const std::string text = line.data();
    const size_t report = text.find("dropped ");
    const uint64_t lost = report == std::string::npos ? 0 : std::stoull(text.substr(report + 8));
    reported += lost;
    accounted += std::max<uint64_t>(lost, 1);
  }
  CCR_CHECK(accounted == kLines && reported > 0 && reported == dropped_log_lines());
  ::_exit(0);
}

TEST(LogDeathTest, EachLineIsWrittenOrReportedAsDropped) {
  EXPECT_EXIT(flood_and_then_read(), testing::ExitedWithCode(0), "");
}

void fail_after_a_line() {
  CCR_CHECK(::dup2(STDERR_FILENO, STDOUT_FILENO) >= 0 && queue_log());
  spdlog::info("the line before");
  drain_log(10s);
  CCR_CHECK(kLines == 0);
}

TEST(LogDeathTest, ABrokenInvariantHasTheLastWord) {
  EXPECT_EXIT(fail_after_a_line(), testing::KilledBySignal(SIGABRT), "the line before.*broken invariant");
}

void fail_with_a_full_log(bool errors_go_there) {
  log_to_a_pipe();
  if (errors_go_there) ::dup2(STDOUT_FILENO, STDERR_FILENO);
  flood();
  CCR_CHECK(kLines == 0);
}

TEST(LogDeathTest, AFullLogKeepsNoBrokenProcessAlive) {
  EXPECT_EXIT(fail_with_a_full_log(false), testing::KilledBySignal(SIGABRT), "broken invariant");
  EXPECT_EXIT(fail_with_a_full_log(true), testing::KilledBySignal(SIGABRT), "");
}

}  // namespace
}  // namespace ccr
