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
    if (!status.is(control::State::kProtected) && !status.report.in_sync) return false;
    if (status.report.resync) return false;
    const Placement now = Placement::of(status.record);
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

 private:
  // Or it would undo what another command has reported as done.
  Result<> check_new_names(const protocol::Spec& spec) const {
    const Placement named = Placement::named_by(spec);
    for (const protocol::Role role : kRoles) {
      const std::string& host = named[role];
      if (host.empty() || host == named_[role] || host == wanted_[role]) continue;
      if (!wanted_[role].empty() || wanted_.has(host))
        return fail("another command has named {} for the {} of {}", host, name_of(role), spec.name);
    }
    return {};
  }

  Result<> ask_for_next_move(const protocol::Record& record) const {
    const std::vector<directory::HostInfo> hosts = CCR_TRY(cluster_.directory->hosts());
    const control::Move move = CCR_TRY(plan_moves(record.spec, Placement::of(record), wanted_, hosts)).at(0);
    const control::Client primary = cluster_.host(record.primary.address);
    return move.role == protocol::Role::kPrimary ? primary.switchover(record.spec.id)
                                                 : primary.replace(record.spec.id, move.role, move.target);
  }

  const Cluster& cluster_;
  const Placement named_;
  const Placement& wanted_;
  Placement asked_at_;
  Time next_request_{};
  int requests_ = 0;
  std::string refusal_;
};

}  // namespace

Result<> move_copies(const Cluster& cluster, const protocol::Spec& spec, const Placement& wanted) {
  Mover mover(cluster, spec, wanted);
  const WorkloadStatus status = CCR_TRY(await(cluster, spec, "moved", std::bind_front(&Mover::step, &mover)));
  say("{} is {}: primary {}, standby {}, witness {}", spec.name, name_of(status.report.state),
      status.record.primary.host, status.report.standby, status.report.witness);
  return {};
}

}  // namespace ccr::cli
