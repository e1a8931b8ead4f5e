#include "protocol/liveness/precedence.h"

#include "protocol/timing.h"

namespace ccr::protocol {
namespace {

constexpr Duration kGiveWayFor = 4s;

}  // namespace

void Precedence::on_answer(CopyId from, bool can_go_on, Time now) {
  std::erase_if(words_, [&](const auto& one) { return now - one.second.at >= kRestoreAfter; });
  words_[from] = {now, can_go_on};
}

const Precedence::Word* Precedence::fresh_word(const Member& replica, Time now) const {
  const auto word = words_.find(replica.id);
  return word != words_.end() && now - word->second.at < kRestoreAfter ? &word->second : nullptr;
}

// The standby is asked over the link that it keeps. Each of two witnesses dials a lane of its own, or their
// dials would displace each other.
void Precedence::ask_around(Time now) {
  const RecordKeeper& keeper = context_.keeper;
  if (keeper.is_cut_off(now)) {
    first_chance_.reset();
    cut_off_at_ = now;
  }
  if (now < next_question_) return;
  next_question_ = now + kReopenAfter;
  const Record& record = context_.record();
  for (const Member& replica : record.replicas) {
    if (replica.id == context_.self.id) continue;
    const bool is_witness = replica.role == Role::kWitness;
    if (is_witness || !record.is_far_witness(context_.self.id)) context_.network.connect(replica);
    const Lane lane = is_witness && replica.id < context_.self.id ? Lane::kControl : Lane::kProbe;
    context_.network.send(replica.id, lane, Ask{record.term});
  }
  if (const std::optional<Member> missing = missing_witness(now); missing && now >= next_inquiry_) {
    next_inquiry_ = now + kAskAfterWitnessInterval;
    context_.environment.ask_after_witness(*missing);
  }
}

// The others may be slower because they have seen a queue, or have found etcd again later.
bool Precedence::gives_way(Time now) {
  first_chance_ = first_chance_.value_or(now);
  Duration patience{};
  for (const Member& replica : context_.record().replicas) {
    const Word* word = fresh_word(replica, now);
    const bool may_follow_soon = replica.role == Role::kStandby && now - cut_off_at_ < kGiveWayFor;
    if (word != nullptr && (word->can_go_on || may_follow_soon)) patience += kGiveWayFor;
  }
  return now - *first_chance_ < patience;
}

std::optional<Member> Precedence::missing_witness(Time now) const {
  const std::vector<Member> witnesses = context_.record().witnesses();
  const auto own = std::ranges::find(witnesses, context_.self.id, &Member::id);
  if (own == witnesses.end() || own->boot == context_.self.boot) return std::nullopt;
  const auto missing = std::ranges::find_if(
      witnesses, [&](const Member& one) { return one.id != own->id && fresh_word(one, now) == nullptr; });
  return missing == witnesses.end() ? std::nullopt : std::optional(*missing);
}

}  // namespace ccr::protocol
