// Values to and from the stream that an upgrade carries. Both ends have the same calls, so one function
// template can describe a record for saving and for loading. They buffer on the stack, and need no heap.
#pragma once

#include <ccr/guest.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <stdexcept>
#include <string>
#include <string_view>

namespace ccr::saved {

template <typename T>
concept Scalar = std::is_arithmetic_v<T> || std::is_enum_v<T> || std::is_same_v<T, unsigned __int128>;

inline constexpr size_t kBufferBytes = 32 << 10;

class Writer {
 public:
  // `version` rises with each change to what follows.
  Writer(std::string_view program, uint32_t version) { (*this)(program, version); }
  Writer(const Writer&) = delete;
  Writer& operator=(const Writer&) = delete;
  ~Writer() { flush(); }

  template <typename... Values>
  void operator()(const Values&... values) {
    (put(values), ...);
  }

  void raw(const void* bytes, size_t size) {
    if (size > buffer_.size() - used_) flush();
    if (size > buffer_.size()) return ccr_save(bytes, size);
    if (size > 0) std::memcpy(buffer_.data() + used_, bytes, size);
    used_ += size;
  }

 private:
  void put(Scalar auto value) { raw(&value, sizeof value); }
  void put(std::string_view text) {
    put(static_cast<uint32_t>(text.size()));
    raw(text.data(), text.size());
  }
  void flush() {
    ccr_save(buffer_.data(), used_);
    used_ = 0;
  }

  size_t used_ = 0;
  std::array<char, kBufferBytes> buffer_;
};

// Throws std::runtime_error, with a reason to show, at a stream that it cannot take.
class Reader {
 public:
  Reader(std::string_view program, uint32_t newest_version) {
    if (take<uint32_t>() != program.size() || view(program.size()) != program)
      throw std::runtime_error("the saved state is another program's");
    get(version_);
    if (version_ > newest_version)
      throw std::runtime_error("the saved state has the newer version " + std::to_string(version_));
  }

  uint32_t version() const { return version_; }

  template <typename... Values>
  void operator()(Values&... values) {
    (get(values), ...);
  }

  template <typename T>
  T take() {
    T value{};
    get(value);
    return value;
  }

  // A short text, which lasts until the next call.
  std::string_view text(size_t max_size) {
    const auto size = take<uint32_t>();
    if (size > std::min(max_size, buffer_.size())) throw std::runtime_error("the saved state is damaged");
    return view(size);
  }

  void raw(char* to, size_t size) {
    for (size_t part = 0; size > 0; to += part, size -= part) {
      part = std::min(size, buffer_.size());
      view(part).copy(to, part);
    }
  }

 private:
  void get(Scalar auto& value) { view(sizeof value).copy(reinterpret_cast<char*>(&value), sizeof value); }
  void get(std::string& text) {
    text.resize(take<uint32_t>());
    raw(text.data(), text.size());
  }

  std::string_view view(size_t size) {
    if (size > end_ - begin_) [[unlikely]]
      refill(size);
    begin_ += size;
    return {buffer_.data() + begin_ - size, size};
  }

  void refill(size_t needed) {
    std::memmove(buffer_.data(), buffer_.data() + begin_, end_ - begin_);
    end_ -= begin_;
    begin_ = 0;
    end_ += ccr_load(buffer_.data() + end_, buffer_.size() - end_);
    if (end_ < needed) throw std::runtime_error("the saved state is cut short");
  }

  uint32_t version_ = 0;
  size_t begin_ = 0;
  size_t end_ = 0;
  std::array<char, kBufferBytes> buffer_;
};

}  // namespace ccr::saved
