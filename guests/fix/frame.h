// Cuts a byte stream into FIX messages. Pure functions: how the stream was split never changes the result.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

namespace ccr::fix {

inline constexpr size_t kMaxOriginalBytes = 4096;
inline constexpr size_t kMaxMessageBytes = kMaxOriginalBytes + 128;  // a resend gains fields
inline constexpr size_t kTrailerBytes = 7;                           // "10=123" and its delimiter

struct Frame {
  enum Kind : uint8_t {
    kMessage,     // the first `size` bytes are a message with a right length and checksum
    kIncomplete,  // wait for more input; less than kMaxMessageBytes has come
    kGarbled,     // drop the first `size` bytes, and try again
    kOversized,   // a message of `size` bytes starts here, which is more than kMaxMessageBytes
  };
  Kind kind;
  size_t size = 0;
};

Frame next_frame(std::string_view input);

// The sum of the bytes, modulo 256.
uint8_t checksum(std::string_view bytes);

}  // namespace ccr::fix
