// The flags that backups and archives share.
#pragma once

#include "base/timestamp.h"
#include "cli/flags.h"

namespace ccr::cli {

inline CLI::Option* add_key_file(CLI::App& app, Path& path) {
  return add_path(app, "--key-file", path, "FILE",
                  "The key that encrypts it; `openssl rand -hex 32` makes one");
}

inline CLI::Option* add_time(CLI::App& app, const std::string& flag, std::optional<UnixMicros>& time,
                             const std::string& help) {
  return add_parsed(app, flag, "TIME", help, [&time](const std::string& text) -> Result<> {
    time = CCR_TRY(parse_timestamp(text));
    return {};
  });
}

}  // namespace ccr::cli
