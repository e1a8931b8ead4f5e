#include "guests/kv/resp.h"

#include <algorithm>
#include <charconv>
#include <iomanip>
#include <sstream>
#include <utility>

namespace ccr::kv {
namespace {

constexpr std::string_view kLineEnd = "\r\n";

Command split_inline(const std::string& line) {
  Command command;
  std::istringstream words(line);
  while (!(words >> std::ws).eof()) {
    const char quote = words.peek() == '\'' ? '\'' : '"';
    if (!(words >> std::quoted(command.emplace_back(), quote)))
      throw ProtocolError("unbalanced quotes in request");
  }
  return command;
}

}  // namespace

std::optional<int64_t> parse_integer(std::string_view text) {
  int64_t value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  if (error != std::errc() || end != text.data() + text.size()) return std::nullopt;
  return value;
}

std::optional<Command> CommandReader::read(std::string_view& input) {
  while (bulk_bytes_left_ > 0 ? read_bulk(input) : read_line(input)) {
    if (arguments_left_ == 0 && !command_.empty()) return std::exchange(command_, {});
  }
  return std::nullopt;
}

bool CommandReader::read_line(std::string_view& input) {
  const size_t end = std::min(input.find('\n'), input.size());
  if (line_.size() + end > kMaxLineBytes) throw ProtocolError("too big inline request");
  const bool whole = end < input.size();
  line_ += input.substr(0, end);
  input.remove_prefix(whole ? end + 1 : end);
  if (!whole) return false;

  if (line_.ends_with('\r')) line_.pop_back();
  use_line();
  line_.clear();
  return true;
}

void CommandReader::use_line() {
  const auto length = [&] { return parse_integer(std::string_view(line_).substr(1)); };
  if (arguments_left_ > 0) {
    if (!line_.starts_with('$')) throw ProtocolError("expected '$'");
    const int64_t size = length().value_or(-1);
    if (size < 0 || size > kMaxCommandBytes - command_bytes_) throw ProtocolError("invalid bulk length");
    command_bytes_ += size;
    bulk_bytes_left_ = size + std::ssize(kLineEnd);
    command_.emplace_back();
  } else if (line_.starts_with('*')) {
    const std::optional<int64_t> count = length();
    if (!count || *count > kMaxArguments) throw ProtocolError("invalid multibulk length");
    arguments_left_ = std::max<int64_t>(*count, 0);
    command_bytes_ = 0;
  } else {
    command_ = split_inline(line_);
  }
}

bool CommandReader::read_bulk(std::string_view& input) {
  const std::string_view part = input.substr(0, bulk_bytes_left_);
  std::string& argument = command_.back();
  argument += part;
  input.remove_prefix(part.size());
  bulk_bytes_left_ -= std::ssize(part);
  if (bulk_bytes_left_ > 0) return false;

  if (!argument.ends_with(kLineEnd)) throw ProtocolError("invalid bulk length");
  argument.resize(argument.size() - kLineEnd.size());
  --arguments_left_;
  return true;
}

void Replies::error(std::string_view text) {
  std::string one_line(text);
  std::ranges::replace_if(one_line, [](char byte) { return byte == '\r' || byte == '\n'; }, ' ');
  line('-', one_line);
}

void Replies::bulk(std::string_view value) {
  line('$', std::to_string(value.size()));
  bytes.append(value).append(kLineEnd);
}

void Replies::line(char type, std::string_view text) { bytes.append(1, type).append(text).append(kLineEnd); }

}  // namespace ccr::kv
