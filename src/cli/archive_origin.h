// An archive as an Origin, and the claim of a take-over.
#pragma once

#include "archive/archive.h"
#include "archive/records.h"
#include "cli/cluster.h"
#include "cli/origin.h"

namespace ccr::cli {

inline archive::Site site_of(const Cluster& cluster) {
  return {*cluster.directory, *cluster.notaries, cluster.security};
}

bool names_archive(const std::string& from);  // and not a backup's file
// Fails unless it has a log.
Result<archive::Archive> open_archive(const std::string& url, const Path& key_file,
                                      const std::stop_token& stop);
// Gives an archiver that seems to be running the time to get that far.
Result<> await_time(const archive::Archive& archive, UnixMicros time, const std::stop_token& stop);

struct ArchiveChoice {
  std::optional<UnixMicros> until;
  bool takes_over = false;
  bool force = false;
};

Result<std::unique_ptr<Origin>> archive_origin(const Cluster& cluster, const archive::Archive& archive,
                                               const ArchiveChoice& choice);

}  // namespace ccr::cli
