#include "protocol/recovery/fence.h"

#include <algorithm>

namespace ccr::protocol::recovery {
namespace {

// The last that is known to be sealed, and all that may follow it, by rank. Any record shows that its parent
// was sealed. Only those that may be unsealed keep their sealers, who could still seal a rival.
std::vector<Record> records_in_force(const Evidence& evidence) {
  const Record* sealed = evidence.newest_sealed();
  const std::vector<const Record*> credible = evidence.credible_records();
  std::vector<Record> records;
  for (const Record* record : evidence.all_records()) {
    const auto outdates = [&](const Record* other) {
      return other->has_notaries() && generation_of(*other) == generation_of(*record) &&
             other->version > record->version + 1;
    };
    const bool is_open = record == sealed || sealed == nullptr || rank_of(*record) > rank_of(*sealed);
    if (!is_open || !record->has_notaries() || std::ranges::any_of(credible, outdates)) continue;
    if (std::ranges::count(records, *record) == 0) records.push_back(*record);
    if (record == sealed) records.back().sealers.clear();
  }
  std::ranges::sort(records, {}, rank_of);
  return records;
}

bool is_stand_in(const std::vector<Notary>& list, const Notary& signer) {
  return std::ranges::count(list, signer.disk, &Notary::disk) == 0 &&
         std::ranges::any_of(list, std::bind_front(stands_in_for, signer));
}

bool has_shown_its_disk(const Evidence& evidence, const Record& record, const Member& member) {
  const auto has_its_disk = [&](const NotaryAnswer& answer) {
    const auto named = std::ranges::find(record.notaries, answer.notary.disk, &Notary::disk);
    return named != record.notaries.end() && named->host == member.host &&
           evidence.answered.contains(answer.notary.host);
  };
  return evidence.find_copy(member.id) != nullptr || std::ranges::any_of(evidence.notaries, has_its_disk);
}

// A witness that has restarted counts again only after a swap (W1).
bool has_stopped(const Evidence& evidence, const Record& record, const Member& member) {
  if (const CopyAnswer* copy = evidence.find_copy(member.id)) {
    return member.role == Role::kWitness && copy->member.host == member.host &&
           copy->member.boot != member.boot;
  }
  const bool has_answered =
      evidence.places.contains({member.host, member.address}) || has_shown_its_disk(evidence, record, member);
  return has_answered && !evidence.stuck.contains(member.id);
}

// Those whose bare word is all that shows a copy to have stopped.
std::set<std::string> hosts_taken_on_trust(const Evidence& evidence, const Record& record) {
  std::set<std::string> hosts;
  for (const Member& member : copies_needed_by(record)) {
    if (!has_stopped(evidence, record, member)) continue;
    if (has_shown_its_disk(evidence, record, member)) return {};
    hosts.insert(member.host);
  }
  return hosts;
}

Error explain(const Evidence& evidence, const Error& lack) {
  std::string text = lack.message;
  if (!evidence.outdated.empty())
    text += fmt::format(" (upgrade ccr on {} first)", fmt::join(evidence.outdated, ", "));
  return {text +
          ", so the old history might still serve. Start those hosts, with disks that work; for one that "
          "is destroyed, start one of the same name and address on an empty folder"};
}

}  // namespace

// The primary of an unsettled record may be a restore, without which its predecessor can still go on.
std::vector<Member> copies_needed_by(const Record& record) {
  std::vector<Member> copies = record.replicas;
  if (!copies.empty() && record.settled && record.primary.id != 0) copies.push_back(record.primary);
  return copies;
}

Result<Fence> Fence::plan(const Evidence& evidence) {
  Fence fence;
  fence.records_ = records_in_force(evidence);
  if (fence.records_.empty()) return fence;
  const Record& first = fence.records_.front();
  std::vector<Notary> signers;
  for (const auto& [notary, entry, can_sign] : evidence.notaries) {
    if (!can_sign || evidence.outdated.contains(notary.host)) continue;
    const Rank seen = std::max(rank_of(first), rank_of(entry.record.value_or(first)));
    fence.promises_.push_back({notary, {first.spec.id, rank_of(fence.records_.back()), seen}});
    signers.push_back(notary);
  }
  CCR_TRY(fence.check_quorums(signers).map_error(std::bind_front(explain, std::cref(evidence))));
  for (const Record& record : fence.records_) {
    fence.term_ = std::max(fence.term_, record.term);
    for (const Notary& signer : signers) {
      if (is_stand_in(record.notaries, signer) || is_stand_in(record.sealers, signer))
        fence.stand_ins_.insert(signer.host);
    }
    const std::vector<Member> needed = copies_needed_by(record);
    const auto is_stopped = [&](const Member& member) { return has_stopped(evidence, record, member); };
    std::vector<Member> running;
    std::set<std::string> hosts;
    for (const Member& member : needed) {
      const CopyAnswer* copy = evidence.find_copy(member.id);
      if (copy != nullptr && copy->member.host == member.host && !evidence.outdated.contains(member.host) &&
          !is_stopped(member))
        running.push_back(copy->member);
      hosts.insert(member.host);
    }
    // The host that says that a copy is gone may be a stand-in, so one that can be stopped always is.
    if (!running.empty()) {
      fence.running_.push_back(std::move(running));
    } else if (!needed.empty() && std::ranges::none_of(needed, is_stopped)) {
      return tl::unexpected(
          explain(evidence, {fmt::format("force needs one of {}", fmt::join(hosts, ", "))}));
    } else {
      fence.stand_ins_.merge(hosts_taken_on_trust(evidence, record));
    }
  }
  return fence;
}

Result<> Fence::check_quorums(const std::vector<Notary>& signers) const {
  for (const Record& record : records_) {
    for (const std::vector<Notary>& list : {record.notaries, record.sealers}) {
      Tally tally(list);
      for (const Notary& signer : signers) tally.add_or_stand_in(signer);
      // A quorum allows for one signer that forgets. A disk that had a stand-in may return, and never knew.
      const auto stand_ins = std::ranges::count_if(signers, std::bind_front(is_stand_in, std::cref(list)));
      if (stand_ins > 1 ? !tally.missing().empty() : !tally.is_quorum())
        return fail("force needs more of its notaries, of {}", fmt::join(tally.missing(), ", "));
    }
  }
  return {};
}

// The notaries go first, or the primary would drop the copy that has stopped.
Result<> Fence::raise(const Promise& promise, const Stop& stop) const {
  std::vector<Notary> signers;
  for (const auto& [notary, request] : promises_) {
    const Result<Signature> answer = promise(notary, request);
    if (answer && answer->verdict != Signature::Verdict::kSigned)
      return tl::unexpected(Error{notary.host + " has signed a later record meanwhile", ESTALE});
    if (answer) signers.push_back({notary.host, notary.address, answer->disk, answer->boot});
  }
  CCR_TRY(check_quorums(signers));
  for (const std::vector<Member>& copies : running_) {
    if (std::ranges::none_of(copies, [&](const Member& copy) { return stop(copy, term_).has_value(); }))
      return tl::unexpected(Error{"its copy on " + copies.front().host + " was not seen to stop", ESTALE});
  }
  return {};
}

}  // namespace ccr::protocol::recovery
