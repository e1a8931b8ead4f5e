// Joins words and numbers on the stack. What does not fit is cut off.
#pragma once

#include <array>
#include <charconv>
#include <concepts>
#include <string_view>

namespace ccr::matcher {

class ShortText {
 public:
  template <typename... Parts>
  explicit ShortText(const Parts&... parts) {
    (append(parts), ...);
  }

  std::string_view view() const { return {bytes_.data(), size_}; }

 private:
  void append(std::string_view text) { size_ += text.copy(bytes_.data() + size_, bytes_.size() - size_); }
  void append(std::integral auto number) {
    const auto [end, error] = std::to_chars(bytes_.data() + size_, bytes_.data() + bytes_.size(), number);
    if (error == std::errc()) size_ = end - bytes_.data();
  }

  size_t size_ = 0;
  std::array<char, 128> bytes_;
};

}  // namespace ccr::matcher
