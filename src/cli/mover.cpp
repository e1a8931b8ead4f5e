#include "cli/mover.h"

#include "cli/archive_wait.h"
#include "cli/await.h"
#include "cli/terminal.h"

namespace ccr::cli {
namespace {

constexpr Duration kRetryInterval = 1s;
constexpr int kMaxRequests = 25;  // of which a plan needs up to seven

// Plans anew whenever the workload is in sync and idle, since a failure may have come between.
class Mover {
 public:
  Mover(const Cluster& cluster, const protocol::Spec& spec, const Placement& wanted)
      : cluster_(cluster), named_(Placement::named_by(spec)), wanted_(wanted) {}

  Result<bool> step(const WorkloadStatus& status) {
    CCR_TRY(check_new_names(status.record.spec));
    if (Placement::of(status.record, under_way_).satisfies(under_way_)) under_way_ = {};
    if (!status.is(control::State::kProtected) && !status.report.in_sync) return false;
    if (status.report.resync) return false;
    const Placement now = Placement::of(status.record, wanted_);
    if (now.satisfies(wanted_)) return true;
    if (status.record.dispute.open)
      return fail("`ccr verify` found that the copies of {} differ, so none may move",
                  status.record.spec.name);
    if (std::exchange(asked_at_, now) == now && Clock::now() < next_request_) return false;
    if (++requests_ > kMaxRequests) return fail("{} has not moved: {}", status.record.spec.name, refusal_);
    // A short disk does not keep an old witness for an archive.
    if (!status.record.archives.empty()) CCR_TRY(await_archives(cluster_, status.record.spec, Clock::now()));
    const Result<> asked = ask_for_next_move(status.record);
    refusal_ = asked ? "each attempt failed; see `ccr events`" : asked.error().message;
    next_request_ = Clock::now() + kRetryInterval;
    return false;
  }

  // No request can be withdrawn. So the last is seen through, and the copies then go where they were named.
  // NOLINTNEXTLINE(misc-no-recursion): only as deep as further commands name hosts
  Result<> make_good() const {
    if (!overruled_by_ || requests_ == 0) return {};
    if (under_way_ != Placement()) std::ignore = move_copies(cluster_, *overruled_by_, under_way_);
    return move_copies(cluster_, *overruled_by_, new_names_in(*overruled_by_));
  }

 private:
  Placement new_names_in(const protocol::Spec& spec) const {
    Placement named = Placement::named_by(spec);
    for (const protocol::Role role : kRoles) {
      if (named[role] == named_[role]) named[role].clear();
    }
    return named;
  }

  // Or it would undo what another command has reported as done.
  Result<> check_new_names(const protocol::Spec& spec) {
    const Placement named = new_names_in(spec);
    for (const protocol::Role role : kRoles) {
      const std::string& host = named[role];
      if (host.empty() || host == wanted_[role] || (wanted_[role].empty() && !wanted_.has(host))) continue;
      overruled_by_ = spec;
      return fail("another command has named {} for the {} of {}", host, name_of(role), spec.name);
    }
    return {};
  }

  Result<> ask_for_next_move(const protocol::Record& record) {
    const std::vector<directory::HostInfo> hosts = CCR_TRY(cluster_.directory->hosts());
    const control::Move move =
        CCR_TRY(plan_moves(record.spec, Placement::of(record, wanted_), wanted_, hosts)).at(0);
    const control::Client primary = cluster_.host(record.primary.address);
    CCR_TRY(move.role == protocol::Role::kPrimary ? primary.switchover(record.spec.id)
                                                  : primary.replace(record.spec.id, move.role, move.target));
    under_way_ = {};
    under_way_[move.role] = move.target;
    return {};
  }

  const Cluster& cluster_;
  const Placement named_;
  const Placement& wanted_;
  Placement asked_at_;
  Placement under_way_;  // the move that the primary has accepted, until that is seen done
  std::optional<protocol::Spec> overruled_by_;
  Time next_request_{};
  int requests_ = 0;
  std::string refusal_;
};

}  // namespace

// NOLINTNEXTLINE(misc-no-recursion): as in make_good
Result<> move_copies(const Cluster& cluster, const protocol::Spec& spec, const Placement& wanted) {
  Mover mover(cluster, spec, wanted);
  const Result<WorkloadStatus> status = await(cluster, spec, "moved", std::bind_front(&Mover::step, &mover));
  if (!status) {
    if (const Result<> mended = mover.make_good(); !mended)
      return fail("{}, and its copies are not back there: {}", status.error().message,
                  mended.error().message);
    return tl::unexpected(status.error());
  }
  say("{} is {}: primary {}, standby {}, witness {}", spec.name, name_of(status->report.state),
      status->record.primary.host, status->report.standby, status->report.witness);
  return {};
}

}  // namespace ccr::cli
