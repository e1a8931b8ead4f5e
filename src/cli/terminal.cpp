#include "cli/terminal.h"

#include <fmt/chrono.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <iostream>

#include "base/stop.h"
#include "base/thread.h"

namespace ccr::cli {
namespace {

constexpr Duration kLoggedProgressInterval = 5s;
constexpr std::string_view kClearLine = "\r\x1b[K";

struct Screen {
  std::mutex mutex;
  int output_error = 0;
  bool shows_progress = false;
  std::string logged_progress;
  Time next_logged_progress = Clock::now() + kLoggedProgressInterval;
} screen;

void write(std::FILE* to, std::string_view text) {
  if ((std::fwrite(text.data(), 1, text.size(), to) < text.size() || std::fflush(to) != 0) && to == stdout)
    screen.output_error = errno;
}

void write_over_progress(std::FILE* to, std::string_view text) {
  const std::lock_guard lock(screen.mutex);
  if (std::exchange(screen.shows_progress, false)) write(stderr, kClearLine);
  write(to, text);
}

}  // namespace

void print(std::string_view text) { write_over_progress(stdout, text); }
void note(std::string_view line) { write_over_progress(stderr, one_line(std::string(line)) + "\n"); }
bool output_closed() { return std::ferror(stdout) != 0; }

Result<> check_output_was_written() {
  const std::lock_guard lock(screen.mutex);
  if (screen.output_error == 0 || screen.output_error == EPIPE) return {};
  errno = screen.output_error;
  return fail_errno("cannot write to standard output");
}

void show_progress(std::string_view line) {
  const std::lock_guard lock(screen.mutex);
  const std::string text = one_line(std::string(line));
  winsize size{};
  if (::ioctl(STDERR_FILENO, TIOCGWINSZ, &size) == 0 && size.ws_col > 1) {
    write(stderr, fmt::format("{}{}", kClearLine, text.substr(0, size.ws_col - 1)));
    screen.shows_progress = true;
  } else if (Clock::now() >= screen.next_logged_progress && text != screen.logged_progress) {
    screen.logged_progress = text;
    write(stderr, text + "\n");
    screen.next_logged_progress = Clock::now() + kLoggedProgressInterval;
  }
}

Ticker::Ticker(std::function<std::string()> line)
    : thread_(start_thread([line = std::move(line), start = Clock::now()](const std::stop_token& stop) {
        while (sleep_unless_stopped(250ms, stop)) {
          show_progress(fmt::format("{} ({:.0f}s)", line(), to_seconds(Clock::now() - start)));
        }
      })) {}

Result<> confirm(std::string_view what, std::string_view question, const std::stop_token& stop) {
  if (::isatty(STDIN_FILENO) != 1)
    return fail("without a terminal, {} needs --yes; nothing was changed", what);
  write_over_progress(stderr, fmt::format("{} [y/N] ", question));
  for (pollfd input{STDIN_FILENO, POLLIN, 0}; ::poll(&input, 1, 50) == 0;) {
    if (stop.stop_requested()) return fail("interrupted; nothing was changed");
  }
  std::string answer;
  std::getline(std::cin, answer);
  std::ranges::transform(answer, answer.begin(), [](unsigned char letter) { return std::tolower(letter); });
  if (answer != "y" && answer != "yes") return fail("not confirmed; nothing was changed");
  return {};
}

std::vector<std::string> align(const std::vector<Row>& rows) {
  std::vector<size_t> widths;
  for (const Row& row : rows) {
    widths.resize(std::max(widths.size(), row.size()));
    for (size_t column = 0; column < row.size(); ++column) {
      widths[column] = std::max(widths[column], row[column].size());
    }
  }
  std::vector<std::string> lines;
  for (const Row& row : rows) {
    std::string line;
    for (size_t column = 0; column < row.size(); ++column) {
      line += fmt::format("{:{}}", one_line(row[column]), widths[column] + 2);
    }
    lines.push_back(line.substr(0, line.find_last_not_of(' ') + 1));
  }
  return lines;
}

std::string one_line(std::string text) {
  std::ranges::replace_if(text, [](unsigned char letter) { return std::iscntrl(letter) != 0; }, ' ');
  return text;
}

std::string local_time(int64_t unix_ms) {
  return fmt::format("{:%F %T}.{:03}", fmt::localtime(unix_ms / 1000), unix_ms % 1000);
}

}  // namespace ccr::cli
