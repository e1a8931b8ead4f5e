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

inline constexpr Duration kDefaultMaxLag = 1min;

inline protocol::ArchiveNote inherited(const std::string& url) { return {url, kDefaultMaxLag / 1us, true}; }

// The primary reports the lag of each archive that is enlisted, whether or not an archiver runs.
enum class IfListed : uint8_t { kUpdate, kLeave };
Result<> enlist(const Site& site, const protocol::Spec& spec, const protocol::ArchiveNote& note,
                IfListed if_listed = IfListed::kUpdate);
bool is_enlisted(const protocol::Record& record, const std::string& url);
Result<> forget(const Site& site, const protocol::Spec& spec, const std::string& url);
// One that by that report may lack what was released `age` ago. Or null.
const control::ArchiveReport* first_behind(const control::PrimaryReport& report, Duration age);

// What `handed_over` holds until the end of that archive is marked.
inline constexpr std::string_view kUnfinished = ", but that command has not finished";
inline std::string unfinished(const std::string& url) { return url + std::string(kUnfinished); }
bool is_halted_for(const protocol::Record& record, const std::string& url);  // finished or not

// Also ends any upgrade that is under way. Fails if it is halted for another archive, whose mark would
// outlast a take-back from this one.
enum class Cause : uint8_t { kHandOver, kClaim };
Result<> suspend(const Site& site, const protocol::Spec& spec, const std::string& url, Cause cause);

// A sealed halt stops no primary that has yet to read it. This fails unless that was seen to.
Result<> check_stopped(const Site& site, const protocol::Spec& spec);

// Where a halted workload stands. All later epochs are empty.
struct Standstill {
  protocol::Mark end;
  uint64_t progress = 0;  // Streams::progress, or less
};
// Fails until the primary knows that record. Under an earlier halt, it may yet hear of a take-back, and
// serve.
Result<Standstill> find_standstill(const Site& site, const protocol::Record& halted);

// Fails if it has been suspended anew since `seen`.
Result<> resume(const Site& site, const protocol::Record& seen);

}  // namespace ccr::archive
