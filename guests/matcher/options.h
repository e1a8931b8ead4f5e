// The matcher's command line.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>

#include "guests/matcher/store.h"

namespace ccr::matcher {

struct Options {
  size_t symbols = 1000;
  size_t prefill_bytes = 0;
  size_t history_bytes = 32 << 20;  // at peak, outlasts the seconds in which a frozen gateway is given up
  uint64_t seed = 1;
  StoreMode stores = StoreMode::kPlain;
  // These two are terms that a venue agrees with its traders, so they are off unless it has. The first suits
  // engines on a daily schedule, and would break the sessions of others. See journal/conformance.md.
  std::optional<std::chrono::seconds>
      reset_at{};                // the UTC time of day at which sequence numbers start again
  bool allow_user_tags = false;  // a tag that is ignored may have been a condition on the order
  bool history_is_given = false;
  bool cancel_on_disconnect = false;
  std::string credentials{};  // a file's name
  bool is_open = false;
};

// Exits after --help, or with a one-line message on a bad argument.
Options parse_options(int argc, char** argv);

}  // namespace ccr::matcher
