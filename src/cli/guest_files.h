// The command's end of channel/file_request.h: `ccr cp --follow`, and a copy into a guest. These block.
#pragma once

#include "cli/cluster.h"

namespace ccr::cli {

// Appends to `local`, or to standard output for "-", until the command is stopped or must refuse to go on.
Result<> follow_guest_file(const Cluster& cluster, const protocol::Record& record, const std::string& path,
                           const Path& local, bool trims);
Result<> put_guest_file(const Cluster& cluster, const protocol::Record& record, const std::string& path,
                        ByteView contents, bool is_forced);

}  // namespace ccr::cli
