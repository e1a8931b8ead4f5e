// The Redis protocol, version 2: commands in, replies out.
#pragma once

#include <cstdint>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

namespace ccr::kv {

using Command = std::vector<std::string>;  // the name, then the arguments

// The stream cannot be read any further.
struct ProtocolError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// Reads one connection's commands, as arrays of bulk strings or as inline text.
class CommandReader {
 public:
  static constexpr size_t kMaxLineBytes = 64 << 10;
  static constexpr int64_t kMaxArguments = 1 << 20;
  static constexpr int64_t kMaxCommandBytes = 32 << 20;

  // Takes bytes off the front of `input` until a command is whole or none are left. Throws ProtocolError.
  std::optional<Command> read(std::string_view& input);

 private:
  friend struct SavedReader;

  bool read_line(std::string_view& input);
  bool read_bulk(std::string_view& input);
  void use_line();

  std::string line_;
  Command command_;
  int64_t arguments_left_ = 0;
  int64_t bulk_bytes_left_ = 0;  // with the line end that follows them
  int64_t command_bytes_ = 0;
};

std::optional<int64_t> parse_integer(std::string_view text);

// Collects replies.
struct Replies {
  void status(std::string_view text) { line('+', text); }
  void error(std::string_view text);
  void integer(int64_t value) { line(':', std::to_string(value)); }
  void array(size_t size) { line('*', std::to_string(size)); }
  void null() { line('$', "-1"); }
  void bulk(std::string_view value);

  std::string bytes;

 private:
  void line(char type, std::string_view text);
};

}  // namespace ccr::kv
