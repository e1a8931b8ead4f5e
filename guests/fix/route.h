// The header fields that take an answer back to where a message came from: its SubIDs, LocationIDs,
// OnBehalfOf and DeliverTo fields, each turned into its opposite. A plain value.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>

#include "guests/fix/message.h"

namespace ccr::fix {

class Route {
 public:
  static constexpr size_t kMaxBytes = 255;  // with tags and delimiters

  // Empty if the message has none of those fields, or they do not fit.
  static Route back_from(const Message& message);
  static Route of(std::string_view fields) {  // another's
    Route route;
    route.size_ = static_cast<uint8_t>(fields.copy(route.bytes_.data(), kMaxBytes));
    return route;
  }
  // The first field that does not fit, if any.
  static std::optional<Tag> overflow(const Message& message);

  bool empty() const { return size_ == 0; }
  std::string_view fields() const { return {bytes_.data(), size_}; }  // to follow a Builder's header

 private:
  std::optional<Tag> fill(const Message& message);

  uint8_t size_ = 0;
  std::array<char, kMaxBytes> bytes_;
};

}  // namespace ccr::fix
