#include "protocol/record/notary.h"

#include <algorithm>
#include <functional>

namespace ccr::protocol {

using Verdict = Signature::Verdict;

Signature NotaryEntry::sign(const SignRequest& request) {
  if (is_deleted) return {Verdict::kDeleted};
  // A later seal shows that no quorum has promised, or ever will.
  const bool is_fenced = fence && generation_of(request.record) <= fence->first &&
                         !(request.is_sealed && rank_of(request.record) > *fence);
  if (is_fenced) return {Verdict::kRefused};
  if (record != request.record) {
    // A rival of a sealed record can never win, so it may give way.
    const bool gives_way = !record || rank_of(request.record) > rank_of(*record) ||
                           (rank_of(request.record) == rank_of(*record) && request.is_sealed && !is_sealed);
    if (!gives_way) return {.verdict = Verdict::kRefused, .is_sealed = is_sealed, .held = record};
    record = request.record;
    is_sealed = false;
    fence.reset();
  }
  is_sealed |= request.is_sealed;
  return {.verdict = Verdict::kSigned,
          .note = note_generation == generation_of(*record) ? note : Mark(),
          .is_sealed = is_sealed};
}

Signature NotaryEntry::take_note(const NoteRequest& request) {
  if (is_deleted) return {Verdict::kDeleted};
  if (fence && request.generation <= fence->first) return {Verdict::kRefused};
  const std::pair sender(request.generation, request.mark.term);
  if (record && sender < std::pair(generation_of(*record), record->term)) return {Verdict::kRefused};
  if (std::pair(request.generation, request.mark) > std::pair(note_generation, note)) {
    note_generation = request.generation;
    note = request.mark;
  }
  return {Verdict::kSigned};
}

Signature NotaryEntry::promise(const PromiseRequest& request) {
  if (is_deleted) return {Verdict::kDeleted};
  if (record && rank_of(*record) > request.seen) return {Verdict::kRefused};
  fence = std::max(fence.value_or(Rank()), request.last);
  return {Verdict::kSigned};
}

void Tally::add_or_stand_in(const Notary& signer) {
  if (std::ranges::count(notaries_, signer.disk, &Notary::disk) > 0) return add(signer.disk, signer.boot);
  const auto named = std::ranges::find_if(notaries_, std::bind_front(stands_in_for, signer));
  if (named != notaries_.end()) is_steady_.try_emplace(named->disk, false);
}

void Tally::add(DiskId disk, BootId boot) {
  const auto named = std::ranges::find(notaries_, disk, &Notary::disk);
  if (named != notaries_.end()) is_steady_[disk] |= named->boot == boot;
}

// Any two majorities share a signer. One that has restarted may have forgotten what it signed, so a quorum
// that counts it must share two with every majority.
bool Signers::are_quorum_of(size_t notaries) const {
  const size_t majority = notaries / 2 + 1;
  return steady >= majority || all >= std::min(notaries, notaries + 2 - majority);
}

void Signers::add(bool is_steady) {
  all += 1;
  steady += is_steady ? 1 : 0;
}

bool Tally::is_quorum() const {
  Signers signers;
  for (const auto& [disk, is_steady] : is_steady_) signers.add(is_steady);
  return signers.are_quorum_of(notaries_.size());
}

std::vector<std::string> Tally::missing() const {
  std::vector<std::string> hosts;
  for (const Notary& notary : notaries_) {
    if (!is_steady_.contains(notary.disk)) hosts.push_back(notary.host);
  }
  return hosts;
}

}  // namespace ccr::protocol
