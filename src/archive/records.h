// What an archive has to do with a workload's record. Any thread may call, and the calls block.
#pragma once

#include "control/messages.h"
#include "notary/client.h"

namespace ccr::archive {

// A cluster, as an archiver reaches it.
struct Site {
  directory::Directory& directory;
  notary::Client& notaries;
  const net::Security& security;
};

// Swaps until `edit` leaves a sealed record as it is. The record must have notaries.
Result<> change_record(const Site& site, const protocol::Spec& spec,
                       const std::function<Result<>(protocol::Record&)>& edit);

// The primary reports the lag of each archive that is enlisted, whether or not an archiver runs.
Result<> enlist(const Site& site, const protocol::Spec& spec, const protocol::ArchiveNote& note);
Result<> forget(const Site& site, const protocol::Spec& spec, const std::string& url);
// One that by that report may lack what was released `age` ago. Or null.
const control::ArchiveReport* first_behind(const control::PrimaryReport& report, Duration age);

// What `handed_over` holds until the end of that archive is marked.
inline constexpr std::string_view kUnfinished = ", but that command has not finished";
inline std::string unfinished(const std::string& url) { return url + std::string(kUnfinished); }
Result<> finish_hand_over(const Site& site, const protocol::Spec& spec, const std::string& url);

// Also ends any upgrade that is under way.
Result<> suspend(const Site& site, const protocol::Spec& spec, const std::string& url);
// Fails if it has been suspended anew since `seen`.
Result<> resume(const Site& site, const protocol::Record& seen);

}  // namespace ccr::archive
