// What commands show and ask. Results go to standard output, and all else to standard error.
#pragma once

#include <functional>
#include <thread>
#include <vector>

#include "base/error.h"
#include "base/time.h"

namespace ccr::cli {

// Any thread may call these. Each first clears a progress line.
void print(std::string_view text);
void note(std::string_view line);
bool output_closed();
Result<> check_output_was_written();  // a reader that has left wanted no more

template <typename... Args>
void say(fmt::format_string<Args...> format, Args&&... args) {
  print(fmt::format(format, std::forward<Args>(args)...) + "\n");
}

// One line that a terminal redraws. A file or pipe gets a line every few seconds.
void show_progress(std::string_view line);

// Shows a line and the seconds gone by, for as long as it lives.
class Ticker {
 public:
  explicit Ticker(std::string line)
      : Ticker(std::function<std::string()>([line = std::move(line)] { return line; })) {}
  explicit Ticker(std::function<std::string()> line);  // which a thread of its own calls

 private:
  Result<std::jthread> thread_;  // without one it shows nothing
};

// Fails unless the answer is yes. Without a terminal nobody can answer, so `what` needs --yes.
Result<> confirm(std::string_view what, std::string_view question, const std::stop_token& stop);

using Row = std::vector<std::string>;
std::vector<std::string> align(const std::vector<Row>& rows);  // one line for each row
std::string one_line(std::string text);                        // control characters become spaces
std::string local_time(int64_t unix_ms);

}  // namespace ccr::cli
