// What a test makes of a Result.
#pragma once

#include <stdexcept>

#include "base/error.h"

namespace ccr::testing {

template <typename T>
T must(Result<T> result) {
  if (!result) throw std::runtime_error(result.error().message);
  return take_value(result);
}

template <typename T>
std::string error_of(const Result<T>& result) {
  return result ? "" : result.error().message;
}

}  // namespace ccr::testing
