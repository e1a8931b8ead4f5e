#include "protocol/replication/takeover.h"

#include <algorithm>

namespace ccr::protocol {
namespace {

constexpr Duration kQuestionInterval = 1ms;  // the witness may be syncing its last entries
constexpr Duration kAwaitWitnessFor = 3ms;   // less than a second swap takes
constexpr Duration kAskFor = 25ms;

}  // namespace

void Takeover::on_answer(PeerId from, const Answer& answer) {
  if (!context_.record().is_far_witness(from)) return;
  answerer_ = from;
  answer_ = answer;
}

const Member* Takeover::home_witness() const {
  const Record& record = context_.record();
  const Member* far = record.replica(Role::kWitness);
  if (record.dispute.open || far == nullptr || far->host == context_.self.host) return nullptr;
  if (!replica_.is_reconciled() || replica_.term() != record.term) return nullptr;
  const auto home = std::ranges::find_if(record.replicas, [&](const Member& one) {
    return one.role == Role::kWitness && one.id != far->id && one.host == record.primary.host;
  });
  return home == record.replicas.end() ? nullptr : &*home;
}

Mark Takeover::last_whole_epoch() const {
  const Log& log = replica_.holding()->log;
  return log.position(log.last_epoch_end(log.last().index)).mark();
}

// Both have reconciled in that term, so equal indexes mean equal entries.
bool Takeover::far_witness_has_all() const {
  const Record& record = context_.record();
  const Member& far = *record.replica(Role::kWitness);
  return answerer_ == far.id && answer_.term == record.term && answer_.boot == far.boot &&
         answer_.stored >= last_whole_epoch().index;
}

bool Takeover::can_log() const {
  const std::string& far = context_.record().replica(Role::kWitness)->host;
  return replica_.holding()->doubled != 0 &&
         !context_.environment.shared_disks().count_as_one(context_.self.host, far);
}

bool Takeover::second_disk_has_all() const {
  return (can_log() ? replica_.logged() : replica_.holding()->doubled) >= last_whole_epoch().index;
}

Time Takeover::tick(bool primary_may_be_gone, Time now) {
  has_set_floor_ = forbids_acknowledging();
  if (!primary_may_be_gone || home_witness() == nullptr) {
    asking_since_.reset();
    return Time::max();
  }
  asking_since_ = asking_since_.value_or(now);
  if (can_log() && !second_disk_has_all()) replica_.fill_stopgap(now);
  if (now - *asking_since_ < kAwaitWitnessFor && far_witness_has_all() && !second_disk_has_all())
    return *asking_since_ + kAwaitWitnessFor;
  if (far_witness_has_all() || now - *asking_since_ >= kAskFor) return Time::max();
  if (now >= next_question_) {
    next_question_ = now + kQuestionInterval;
    const Record& record = context_.record();
    context_.network.send(record.replica(Role::kWitness)->id, Lane::kProbe, Ask{record.term});
  }
  return next_question_;
}

bool Takeover::awaits_witness(Time now) const {
  return asking_since_ && now - *asking_since_ < kAwaitWitnessFor &&
         !(far_witness_has_all() && second_disk_has_all());
}

void Takeover::propose(bool primary_is_gone, Time now) {
  Record next = taken_over(context_.record(), context_.self);
  if (const Member* home = home_witness();
      primary_is_gone && home != nullptr && far_witness_has_all() && second_disk_has_all()) {
    std::erase(next.replicas, *home);
    next.lagging.push_back(*home);
    next.floor = std::max(next.floor, last_whole_epoch());
    has_set_floor_ = true;
  }
  context_.keeper.propose(std::move(next), now);
}

}  // namespace ccr::protocol
