// One end of the pipe from an old program's ccr_on_save to a new one's ccr_on_load. Its buffer is not state.
#pragma once

#include "guest/system.h"

namespace ccr::guest {

class StateStream {
 public:
  void write(ByteView bytes);
  void finish_writing();
  size_t read(std::span<uint8_t> to);  // short only at the end
  void skip_the_rest();

  template <typename T>
  void put(const T& value) {
    write({reinterpret_cast<const uint8_t*>(&value), sizeof value});
  }
  template <typename T>
  T take() {
    T value{};
    if (read({reinterpret_cast<uint8_t*>(&value), sizeof value}) != sizeof value)
      die({"was given a saved state that is cut short"});
    return value;
  }

 private:
  static constexpr size_t kCapacity = 128 * kKiB;

  void flush();
  bool refill();

  uint8_t* const buffer_ = allocate_private<uint8_t>(kCapacity);
  size_t begin_ = 0;
  size_t end_ = 0;
};

}  // namespace ccr::guest
