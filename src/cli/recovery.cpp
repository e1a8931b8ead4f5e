#include "cli/recovery.h"

#include <algorithm>
#include <tuple>

#include "protocol/handback.h"

namespace ccr::cli {
namespace {

using control::CopyReport;
using protocol::Member;
using protocol::Record;
using protocol::Role;

// How far the new version and term go past those reported. One swap may have applied unseen; where
// copies are unreachable, any number may have, and they must still find the new record the newer.
constexpr uint64_t kSafeMargin = 2;
constexpr uint64_t kForcedMargin = 100;

const CopyReport* find_copy(const Evidence& evidence, protocol::CopyId id) {
  const auto found =
      std::ranges::find(evidence.copies, id, [](const CopyReport& copy) { return copy.member.id; });
  return found == evidence.copies.end() ? nullptr : &*found;
}

// The stored one, unless a copy has seen a later one.
const Record& newest_record(const Evidence& evidence) {
  const Record* newest = evidence.stored ? &*evidence.stored : &evidence.copies.at(0).record;
  for (const CopyReport& copy : evidence.copies) {
    if (std::tie(copy.record.generation, copy.record.version) >
        std::tie(newest->generation, newest->version)) {
      newest = &copy.record;
    }
  }
  return *newest;
}

bool is_running(const Evidence& evidence, const Record& record, control::State at_least) {
  const CopyReport* copy = find_copy(evidence, record.primary.id);
  return copy != nullptr && copy->primary && copy->term == record.term && copy->primary->state >= at_least;
}

bool is_spoilt(const CopyReport& bridge) { return bridge.problem.starts_with(protocol::kHandbackFailed); }

// The report of the record's bridge, if that and its lapsed witness are here, and could be put together.
const CopyReport* usable_bridge(const Evidence& evidence, const Record& record) {
  if (!record.bridge) return nullptr;
  const CopyReport* log = find_copy(evidence, record.bridge->log.id);
  const CopyReport* witness = find_copy(evidence, record.bridge->witness.id);
  const bool are_whole = log != nullptr && !is_spoilt(*log) && witness != nullptr && witness->complete;
  return are_whole ? log : nullptr;
}

// Only a member of a record can have replaced it. So it is the last one, and its replicas were never removed,
// if etcd still has it, or if all its members are here and none knows of anything later.
Result<> check_is_last(const Evidence& evidence, const Record& record, bool is_stored) {
  if (record.version == 0) return fail("no copy remembers a record");
  for (const CopyReport& copy : evidence.copies) {
    if (copy.term > record.term) {
      return fail("the copy on {} has accepted term {}, whose record is unknown", copy.member.host,
                  copy.term);
    }
  }
  if (is_stored) return {};
  std::vector<Member> members = record.replicas;
  if (record.primary.id != 0) members.push_back(record.primary);
  // A bridge goes on by itself once its primary has stopped, and its witness would know.
  if (record.bridge && !is_running(evidence, record, control::State::kHolding))
    members.push_back(record.bridge->witness);
  for (const Member& member : members) {
    if (find_copy(evidence, member.id) != nullptr) continue;
    return fail("the {} on {} is missing, and may have gone on without the others", name_of(member.role),
                member.host);
  }
  return {};
}

Result<std::vector<Member>> safe_replicas(const Evidence& evidence, const Record& record, bool is_stored) {
  if (record.replies_lost) return fail("its copies stem from a disk that was rolled back");
  CCR_TRY(check_is_last(evidence, record, is_stored));
  std::vector<Member> replicas;
  for (const Member& member : record.replicas) {
    const CopyReport* copy = find_copy(evidence, member.id);
    if (copy == nullptr || !copy->complete || member.id == record.distrusted) continue;
    replicas.push_back({member.id, member.role, copy->member.host, copy->member.address});
  }
  const bool is_bridged =
      usable_bridge(evidence, record) != nullptr && record.bridge->witness.id != record.distrusted;
  if (replicas.empty() && !is_bridged) return fail("no recorded replica is present and whole");
  return replicas;
}

// A later term has all that an earlier one released, while a longer log in an earlier term may not.
Result<Member> most_advanced_copy(const Evidence& evidence, const Record& record) {
  const CopyReport* bridge = usable_bridge(evidence, record);
  const auto advance = [&](const CopyReport& copy) {
    const bool is_whole =
        &copy == bridge ||
        (copy.complete && (bridge == nullptr || copy.member.id != record.bridge->witness.id));
    return std::tuple(is_whole, copy.record.generation, copy.term, copy.index,
                      copy.member.role != Role::kWitness);
  };
  const auto best = std::ranges::max_element(evidence.copies, {}, advance);
  if (best == evidence.copies.end() || !std::get<0>(advance(*best)))
    return fail("no running host has a whole copy");
  Member member = best->member;
  if (member.role == Role::kPrimary) member.role = Role::kStandby;  // once the new record has deposed it
  return member;
}

Record successor(const Evidence& evidence, Record record, std::vector<Member> replicas, uint64_t margin) {
  if (evidence.stored) {
    record.version = std::max(record.version, evidence.stored->version);
    record.term = std::max(record.term, evidence.stored->term);
  }
  for (const CopyReport& copy : evidence.copies) {
    record.version = std::max(record.version, copy.record.version);
    record.term = std::max({record.term, copy.term, copy.record.term});
  }
  record.version += margin;
  record.term += margin;
  record.primary = {};
  record.replicas = std::move(replicas);
  record.settled = false;
  record.halted.clear();
  if (!record.bridge) return record;
  for (Member* member : {&record.bridge->log, &record.bridge->witness}) {
    if (const CopyReport* copy = find_copy(evidence, member->id)) member->address = copy->member.address;
  }
  return record;
}

}  // namespace

Result<Recovery> plan_recovery(const Evidence& evidence, bool force) {
  const Record& newest = newest_record(evidence);
  const bool is_stored = evidence.stored && &newest == &*evidence.stored && !newest.is_objection();
  const auto good_enough = force ? control::State::kUnprotected : control::State::kHolding;
  if (is_stored && newest.halted.empty() && is_running(evidence, newest, good_enough))
    return Recovery{.record = newest};

  const Result<std::vector<Member>> replicas = safe_replicas(evidence, newest, is_stored);
  if (replicas) return Recovery{Recovery::Kind::kSafe, successor(evidence, newest, *replicas, kSafeMargin)};

  const Member source = CCR_TRY(most_advanced_copy(evidence, newest));
  const std::string& doubt = replicas.error().message;
  if (!force) {
    return fail("{}; if that cannot be mended, --force goes on from the copy on {}, which may lose replies",
                doubt, source.host);
  }
  Record record = successor(evidence, newest, {source}, kForcedMargin);
  if (record.bridge && record.bridge->log.id == source.id) {
    record.replicas.clear();
  } else {
    record.bridge.reset();
  }
  ++record.generation;
  record.distrusted = 0;
  record.replies_lost = false;
  return Recovery{Recovery::Kind::kForced, std::move(record), doubt};
}

}  // namespace ccr::cli
