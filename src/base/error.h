// Failures that a caller can handle are results. A broken invariant stops the process, in every build.
#pragma once

#include <fmt/format.h>

#include <cerrno>
#include <cstdint>
#include <string>
#include <system_error>
#include <tl/expected.hpp>

namespace ccr {

struct Error {
  // What a caller acts on, where no errno says it. Nobody decides by a message: see peer_errors.h.
  enum class Kind : uint8_t {
    kOther,
    kFailedCheck,  // a page differs from the primary's
    kDamagedCopy,  // its files are
    kNoSuchCopy,
    kUnknownRequest,  // the host is older
    kWindowIsBusy,    // the primary lends its image to another transfer
    kSuccessionUnderWay,
    kSharesADisk,  // with another of the workload's copies
  };

  std::string message;  // one line that names the step that failed
  int code = 0;         // an errno value, where one applies
  Kind kind = Kind::kOther;
};

template <typename T = void>
using Result = tl::expected<T, Error>;

template <typename... Args>
tl::unexpected<Error> fail(fmt::format_string<Args...> format, Args&&... args) {
  return tl::unexpected(Error{fmt::format(format, std::forward<Args>(args)...)});
}

template <typename... Args>
tl::unexpected<Error> fail(Error::Kind kind, fmt::format_string<Args...> format, Args&&... args) {
  return tl::unexpected(Error{fmt::format(format, std::forward<Args>(args)...), 0, kind});
}

// Appends the text of errno.
template <typename... Args>
tl::unexpected<Error> fail_errno(fmt::format_string<Args...> format, Args&&... args) {
  const int code = errno;
  const std::string step = fmt::format(format, std::forward<Args>(args)...);
  return tl::unexpected(Error{step + ": " + std::generic_category().message(code), code});
}

[[noreturn]] void check_failed(const char* condition, const char* file, int line);

}  // namespace ccr

#define CCR_CHECK(condition) ((condition) ? void() : ::ccr::check_failed(#condition, __FILE__, __LINE__))

// Returns the error of a Result, or yields its value. The return leaks whatever a surrounding `new` or braced
// list has made so far, so keep it out of those.
#define CCR_TRY(...)                                                     \
  ({                                                                     \
    auto&& ccr_tried = (__VA_ARGS__);                                    \
    if (!ccr_tried) return tl::unexpected(std::move(ccr_tried.error())); \
    ::ccr::take_value(ccr_tried);                                        \
  })

namespace ccr {
template <typename T, typename E>
T take_value(tl::expected<T, E>& result) {
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}
}  // namespace ccr
