#include "copy/rejoin.h"

#include "base/stop.h"
#include "control/client.h"

namespace ccr::copy {
namespace {

constexpr Duration kNoteChangesAfter = 250ms;  // of a standby's silence
constexpr Duration kCandidateLastsFor = 10s;
constexpr Duration kLeastPatience = 20ms;
constexpr Duration kPatienceAfterYield = 1s;
constexpr Duration kPatienceAfterSilence = 1100ms;  // as for any other copy
constexpr double kFillBytesPerSecond = 100e6;       // at the least
constexpr Duration kAnnouncedPatience = 5s;
constexpr Duration kAskInterval = 10ms;
// Clients wait then, and the old primary has the last entry that it sent.
constexpr uint64_t kTrailAtTakeover = 256 * kKiB;

}  // namespace

void Rejoin::on_following(const protocol::Member& primary, const protocol::Member& self) {
  if (primary.id == 0 || (former_primary_ && former_primary_->id == primary.id) || primary.host == self.host)
    return;
  former_primary_ = primary;
  has_yielded_ = was_stuck_ = false;
}

void Rejoin::on_heartbeat(const protocol::Heartbeat& heartbeat) {
  has_yielded_ |= heartbeat.yield;
  was_stuck_ = heartbeat.stuck;
}

// One that fell silent may only have stalled. One that was stuck would be so again.
void Rejoin::consider_former_primary(Time now) {
  const std::optional<protocol::Member> former = std::exchange(former_primary_, std::nullopt);
  if (!former || now < candidate_until_) return;
  if (!has_yielded_) deposed_on_ = former->host;
  if (!has_yielded_ && was_stuck_) return;
  candidate_ = {*former, has_yielded_ ? kPatienceAfterYield : 0ns};
  candidate_until_ = now + kCandidateLastsFor;
}

void Rejoin::on_leading(const protocol::Spec& spec, protocol::Primary& primary, Time now) {
  consider_former_primary(now);
  const protocol::Followers& followers = primary.replicas().followers();
  const auto standby = std::ranges::find_if(followers, [&](const protocol::Follower& one) {
    return one.member().role == protocol::Role::kStandby && one.is_named() && !one.is_down() &&
           !one.is_silent(now, kNoteChangesAfter);
  });
  if (standby == followers.end() && !trail_) {
    const protocol::Log& log = primary.log();
    trail_.emplace(spec, log, log.last().index,
                   primary.released() == 0 ? kTrailAtTakeover : Trail::kUsualBytes);
  }
  if (!trail_) return;
  trail_->follow(primary.log());
  if (standby == followers.end() || !standby->recorded) return;
  trail_.reset();
  is_trusted_ = true;
}

void Rejoin::expect(const protocol::Member& member, Time now) {
  candidate_ = {member, kAnnouncedPatience, true};
  candidate_until_ = now + kCandidateLastsFor;
}

void Rejoin::go_on_from(const protocol::Spec& spec, image::Lineage lineage,
                        const protocol::Position& position) {
  trail_.emplace(spec, std::move(lineage), position);
}

image::Lineage Rejoin::lineage(const protocol::Log& log) {
  if (!trail_ || !is_trusted_) return {};
  trail_->follow(log);
  return trail_->lineage();
}

std::optional<Rejoin::Candidate> Rejoin::take_candidate(uint64_t resident_bytes, Time now) {
  consider_former_primary(now);
  std::optional<Candidate> candidate = std::exchange(candidate_, std::nullopt);
  if (candidate && candidate->patience == 0ns) {
    const Duration fill = from_seconds(static_cast<double>(resident_bytes) / kFillBytesPerSecond);
    candidate->patience = std::min(fill, kPatienceAfterSilence);
  }
  return now < std::exchange(candidate_until_, {}) ? candidate : std::nullopt;
}

void await_old_image(Services& services, const Rejoin::Candidate& candidate, control::Need& need) {
  const std::string& host = candidate.member.host;
  const bool has_other_copy = std::ranges::count(need.avoid, host) > std::ranges::count(need.shunned, host);
  if (has_other_copy || !need.wanted.empty()) return;
  const auto is_candidate = [&](const control::CopyReport& copy) {
    return copy.member.id == candidate.member.id && copy.complete;
  };
  const std::stop_token stop = services.workers.stop_token();
  const control::Client client(services.security, candidate.member.address, stop);
  const Time limit = Clock::now() + (need.exposed ? kLeastPatience : candidate.patience);
  for (Time now = Clock::now(); now < limit; now = Clock::now()) {
    const Result<control::HostReport> report = client.report(need.spec.id, limit - now);
    if (report && report->host.name == host && report->host.has_old_image(need.spec.id)) {
      std::erase(need.avoid, host);
      std::erase(need.shunned, host);
      need.old_image_on = host;
      return;
    }
    const bool may_come =
        candidate.is_announced || (report && std::ranges::any_of(report->copies, is_candidate));
    if (!may_come || !sleep_unless_stopped(kAskInterval, stop)) return;
  }
}

}  // namespace ccr::copy
