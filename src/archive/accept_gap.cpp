#include "archive/accept_gap.h"

#include "archive/mender.h"
#include "archive/remote_witnesses.h"
#include "archive/shipper.h"

namespace ccr::archive {

// The log that running hosts have may lead up to a gap, and an archiver may be adding that too.
Result<bool> accept_gap(const Site& site, const Archive& archive, const protocol::Record& record) {
  RemoteWitnesses witnesses(site, archive.url());
  Sources sources(witnesses, archive.url(), 0s);
  Shipper shipper(archive, sources);
  CCR_TRY(shipper.refresh(Clock::now()));
  const Number run = shipper.last().run;
  for (Shipper::Step step{.has_more = true}; step.has_more && shipper.last().run == run;) {
    step = CCR_TRY(shipper.step(record, Clock::now()));
    if (step.standing != Standing::kOwner) return fail("{} belongs to another workload", archive.url());
  }
  const Mender::Outcome outcome =
      CCR_TRY(Mender(archive, witnesses, Mender::InDoubt::kGiveUp).step(record, shipper.last()));
  return outcome.is_done.map([&] { return !outcome.given_up.empty(); });
}

}  // namespace ccr::archive
