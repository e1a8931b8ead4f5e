#include "archive/claim.h"

namespace ccr::archive {

Result<LogHeader> claim(const Archive& archive, const LogObject& seen, protocol::WorkloadId claimant,
                        bool is_forced) {
  constexpr size_t kMaxFormerOwners = 32;
  for (LogObject last = seen; last.header.claims == seen.header.claims;) {
    LogHeader next = last.next_header();
    if (next.owner != claimant) next.former_owners.insert(next.former_owners.begin(), next.owner);
    next.former_owners.resize(std::min(next.former_owners.size(), kMaxFormerOwners));
    next.owner = claimant;
    next.is_handed_over = false;
    next.is_forced = is_forced;
    ++next.claims;
    const Result<LogObject> written = archive.append_claim(next);
    if (!written && written.error().code != EEXIST) return tl::unexpected(written.error());
    // A write also succeeds where `--keep` has removed an object, so only the log's end tells who has won.
    last = CCR_TRY(archive.last(next.number));
    if (written && last.header.claims == next.claims && last.header.owner == claimant &&
        !last.header.is_handed_over)
      return archive.check_sole_winner(next).map([&] { return next; });
    if (last.header.claims == seen.header.claims && seen.header.is_handed_over && !last.header.is_handed_over)
      return fail("the workload of {} has gone on since its hand-over", archive.url());
  }
  return fail("another site has just claimed {}", archive.url());
}

Result<> give_back(const Archive& archive, const LogObject& claim) {
  CCR_TRY(archive.check_sole_winner(claim.header));  // or it has replaced the claim of one that serves
  // That object may itself only give back a later claim.
  LogObject earlier = claim;
  for (LogHeader later = claim.header; later.owner != later.workload;) {
    const LogObject before = CCR_TRY(archive.read(later.number - 1));
    if (before.digest != later.previous) return archive.misfit(log_name(later.number));
    if (later.owner == claim.header.owner) earlier = before;
    later = before.header;
  }

  LogHeader next = claim.next_header();
  next.owner = earlier.header.owner;
  next.former_owners = earlier.header.former_owners;
  next.is_handed_over = earlier.header.is_handed_over;
  ++next.claims;
  const Result<LogObject> written = archive.append_claim(next);
  if (!written && written.error().code != EEXIST) return tl::unexpected(written.error());
  return {};
}

}  // namespace ccr::archive
