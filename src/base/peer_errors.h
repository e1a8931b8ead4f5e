// An error crosses a link as its text, which is all that 0.5.0 sends and reads. So these wordings are part of
// the wire's format, and this is the one place that turns a text back into a kind.
#pragma once

#include "base/error.h"

namespace ccr {

namespace wording {
// These end a message.
inline constexpr std::string_view kFailedCheck = "differs from the primary's";
inline constexpr std::string_view kNoSuchCopy = "no such copy";
inline constexpr std::string_view kWindowIsBusy = "another image is being sent";
inline constexpr std::string_view kSuccessionUnderWay = "another upgrade or resize is under way";
inline constexpr std::string_view kSharesADisk = "shares a disk with another copy, so it would not protect";
// These begin one.
inline constexpr std::string_view kDamagedCopy = "its copy is damaged:";
inline constexpr std::string_view kUnknownRequest = "this host does not know the request";
}  // namespace wording

Error error_from_peer(std::string message, int code = 0);

}  // namespace ccr
