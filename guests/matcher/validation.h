// Checks one message against the dictionary. Pure functions.
#pragma once

#include <optional>

#include "guests/fix/message.h"

namespace ccr::matcher {

// The first thing that calls for a session-level Reject. Of a type that the matcher does not take, only the
// header is checked.
std::optional<fix::Violation> validate(const fix::Message& message);

std::string_view describe(fix::RejectReason reason);

}  // namespace ccr::matcher
