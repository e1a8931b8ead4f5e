#include "protocol/replication/notes.h"

#include <algorithm>

namespace ccr::protocol {
namespace {

constexpr Duration kAnnounceInterval = 100ms;
constexpr Duration kRepeatAfter = 50ms;

}  // namespace

Time Notes::tick(Index index, bool is_awaited, Time now) {
  const Record& record = context_.record();
  if (std::exchange(version_, record.version) != record.version) {
    count();
    std::erase_if(signers_, [&](const auto& signer) {
      return std::ranges::count(record.notaries, signer.first, &Notary::disk) == 0;
    });
  }
  if (is_awaited && index > noted_) {
    waiting_since_ = waiting_since_.value_or(now);
    for (const Record& proposal : context_.keeper.proposals()) {
      for (const Notary& notary : proposal.notaries) send(notary, index, true, now);
    }
    for (const Notary& notary : record.notaries) send(notary, index, true, now);
    return now + kRepeatAfter;
  }
  waiting_since_.reset();
  if (index <= std::max(announced_, noted_)) return Time::max();
  if (now < next_announcement_) return next_announcement_;
  announced_ = index;
  next_announcement_ = now + kAnnounceInterval;
  for (const Notary& notary : record.notaries) send(notary, index, false, now);
  return Time::max();
}

// A notary has two awaited notes at most: the one that it syncs, and the next. Each covers all before it.
void Notes::send(const Notary& notary, Index index, bool is_awaited, Time now) {
  if (is_awaited) {
    Signer& signer = signers_[notary.disk];
    const bool has_room = index > signer.sent && signer.signed_through >= signer.sent_before;
    if (!has_room && now - signer.sent_at < kRepeatAfter) return;
    signer.sent_before = std::exchange(signer.sent, index);
    signer.sent_at = now;
  }
  const Record& record = context_.record();
  context_.environment.send_note(notary, {record.spec.id, generation_of(record), {term_, index}}, is_awaited);
}

void Notes::on_answer(const Mark& mark, const Signature& signature) {
  if (mark.term != term_ || signature.verdict != Signature::Verdict::kSigned) return;
  const auto signer = signers_.find(signature.disk);
  if (signer == signers_.end() || mark.index < signer->second.signed_through) return;
  signer->second.signed_through = mark.index;
  signer->second.boot = signature.boot;
  if (mark.index > noted_) count();
}

Tally Notes::tally(const Record& record, Index index) const {
  Tally tally(record.notaries);
  for (const auto& [disk, signer] : signers_) {
    if (signer.signed_through >= index) tally.add(disk, signer.boot);
  }
  return tally;
}

void Notes::count() {
  for (const auto& signer : signers_) {
    const Index index = signer.second.signed_through;
    const auto is_met = [&](const Record& one) { return tally(one, index).is_quorum(); };
    if (index > noted_ && is_met(context_.record()) &&
        std::ranges::all_of(context_.keeper.proposals(), is_met)) {
      noted_ = index;
      waiting_since_.reset();
    }
  }
}

std::vector<std::string> Notes::missing() const {
  for (const Record& proposal : context_.keeper.proposals()) {
    const Tally signers = tally(proposal, noted_ + 1);
    if (!signers.is_quorum()) return signers.missing();
  }
  return tally(context_.record(), noted_ + 1).missing();
}

}  // namespace ccr::protocol
