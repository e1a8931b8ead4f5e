#include "protocol/recovery/best_copy.h"

#include <algorithm>
#include <tuple>

#include "protocol/record/current_spec.h"
#include "protocol/record/legacy.h"
#include "protocol/record/outdone.h"
#include "protocol/replication/handback.h"

namespace ccr::protocol::recovery {
namespace {

bool is_spoilt(const CopyAnswer& bridge) { return bridge.problem.starts_with(kHandbackFailed); }

// So have those of two forced recoveries that did not see each other.
bool have_parted(const Record& one, const Record& other) {
  if (one.generation_id > other.generation_id) return have_parted(other, one);
  return are_forks(one, other) ||
         (one.generation_id < other.generation_id && one.generation >= other.generation);
}

struct Fork {
  const Record* one = nullptr;
  const Record* other = nullptr;
};

// A forced recovery has settled any of an earlier generation.
std::optional<Fork> find_fork(const Evidence& evidence, uint64_t generation) {
  std::vector<const Record*> records = evidence.hosts_records();
  std::erase_if(records, [&](const Record* record) { return record->generation < generation; });
  std::ranges::sort(records, std::greater(), &Record::version);
  for (const Record* one : records) {
    for (const Record* other : records) {
      if (have_parted(*one, *other)) return Fork{one, other};
    }
  }
  return std::nullopt;
}

// The whole copies that have parted from that record.
std::vector<std::string> describe_forks_of(const Evidence& evidence, const Record& record) {
  std::vector<std::string> copies;
  for (const CopyAnswer& copy : evidence.copies) {
    if (copy.complete && have_parted(copy.record, record))
      copies.push_back(fmt::format("{} (term {}, epoch {})", copy.member.host, copy.term, copy.epoch));
  }
  return copies;
}

// The handback checks that the two share a history. A witness's later term speaks against that, unless it
// came of a handback, or of a restore that was refused.
bool can_extend(const Record& record, const CopyAnswer& bridge, const CopyAnswer& copy) {
  if (!bridge.follows || is_spoilt(bridge) || copy.member.role != Role::kWitness) return false;
  if (copy.index < *bridge.follows) return false;
  if (copy.spec && bridge.spec && !describe_one_image(*copy.spec, *bridge.spec)) return false;
  if (copy.member.id == record.distrusted) return copy.index <= bridge.index;  // a restore adds an entry
  const bool is_lapsed = record.bridge && record.bridge->witness.id == copy.member.id;
  return copy.index < bridge.index && (is_lapsed || copy.term <= bridge.term);
}

// Every bridge counts: a mirror is named only once its original fails, and a handback unnames even a stale
// one.
std::vector<Source> find_sources(const Evidence& evidence, const Record& record) {
  const CopyAnswer* named = usable_bridge(evidence, record);
  std::vector<Source> sources;
  for (const CopyAnswer& copy : evidence.copies) {
    if (!copy.complete) continue;
    const size_t before = sources.size();
    for (const CopyAnswer& bridge : evidence.copies) {
      const bool is_recorded = &bridge == named && copy.member.id == record.bridge->witness.id;
      if (is_recorded || can_extend(record, bridge, copy)) sources.push_back({&copy, &bridge});
    }
    if (sources.size() == before) sources.push_back({&copy});
  }
  return sources;
}

// It may lose its image as it is stopped, and a replica that still follows it has all that it has released.
bool is_needless_primary(const Evidence& evidence, const CopyAnswer& copy) {
  const auto follows = [&](const Member& member) {
    const CopyAnswer* replica = evidence.find_copy(member.id);
    return replica != nullptr && replica->complete && replica->member.boot == member.boot &&
           mark_of(*replica).term == copy.term;
  };
  return copy.primary && copy.record.has_notaries() && !copy.record.dispute.open &&
         std::ranges::any_of(copy.record.replicas, follows);
}

// Hosts report at different moments, and replies may flow until the fence. Only such a copy is sure to get
// them, whatever its report says.
bool gets_every_reply(const Evidence& evidence, const Record& last, const CopyAnswer& copy) {
  const auto awaits_it = [&](const Record* record) {
    return rank_of(*record) < rank_of(last) || std::ranges::count(record->replicas, copy.member) > 0 ||
           (copy.primary && record->primary.id == copy.member.id);
  };
  return last.has_notaries() && mark_of(copy) >= evidence.last_note(last) &&
         !stems_from_rollback(last, copy) && std::ranges::all_of(evidence.all_records(), awaits_it);
}

// The record whose generation its entries are of. A copy that force has outdone takes the new record, and
// keeps the old entries.
const Record& origin_of(const CopyAnswer& copy, const Record& last, const std::vector<Source>& sources) {
  const Record* origin = copy.record.version == 0 && last.names(copy.member.id) ? &last : &copy.record;
  if (mark_of(copy).term + kForcedMargin > origin->term) return *origin;
  for (const Source& source : sources) {
    const CopyAnswer& other = source.end();
    if (other.record.version != 0 && mark_of(other).term >= mark_of(copy).term &&
        generation_of(other.record) < generation_of(*origin))
      origin = &other.record;
  }
  return *origin;
}

}  // namespace

bool stems_from_rollback(const Record& last, const CopyAnswer& copy) {
  return (last.distrusted != 0 || last.replies_lost) && copy.whole && copy.whole->term >= last.term;
}

const CopyAnswer* usable_bridge(const Evidence& evidence, const Record& record) {
  if (!record.bridge) return nullptr;
  const CopyAnswer* log = evidence.find_copy(record.bridge->log.id);
  const CopyAnswer* witness = evidence.find_copy(record.bridge->witness.id);
  const bool are_whole = log != nullptr && !is_spoilt(*log) && witness != nullptr && witness->complete;
  return are_whole ? log : nullptr;
}

std::string describe_spoilt_bridges(const Evidence& evidence) {
  std::string text;
  for (const CopyAnswer& copy : evidence.copies) {
    if (!is_spoilt(copy)) continue;
    text += fmt::format("; the bridge on {} may hold later replies, and is passed over ({})",
                        copy.member.host, copy.problem);
  }
  return text;
}

bool has_forked(const Evidence& evidence, uint64_t generation) {
  const std::optional<Fork> fork = find_fork(evidence, generation);
  return fork && fork->one->generation_id == fork->other->generation_id;
}

// Neither term nor length tells which way has the replies that matter.
Result<Evidence> keep_side(Evidence evidence, const Record& last, const std::string& side) {
  const std::optional<Fork> fork = find_fork(evidence, last.generation);
  if (!fork && side.empty()) return evidence;
  if (!fork) return fail("its copies have not forked, so leave out --from");
  const std::vector<std::string> first = describe_forks_of(evidence, *fork->other);
  const std::vector<std::string> second = describe_forks_of(evidence, *fork->one);
  if (side.empty() && (first.empty() || second.empty())) return evidence;
  const auto chosen = std::ranges::find_if(evidence.copies, [&](const CopyAnswer& copy) {
    return copy.member.host == side && copy.complete &&
           (have_parted(copy.record, *fork->one) || have_parted(copy.record, *fork->other));
  });
  if (chosen == evidence.copies.end()) {
    return fail(
        "it has gone two ways, each of which may have answered clients: on {}; and on {}. `--force --from "
        "HOST` goes on from that host's, and keeps the other's disks",
        fmt::join(first, ", "), fmt::join(second, ", "));
  }
  std::erase_if(evidence.copies,
                [kept = chosen->record](const CopyAnswer& copy) { return have_parted(copy.record, kept); });
  return evidence;
}

// A later term has all that an earlier one released, while a longer log in an earlier term may not.
Result<Source> most_advanced_source(const Evidence& evidence, const Record& last) {
  std::vector<Source> sources = find_sources(evidence, last);
  std::erase_if(sources, [&](const Source& source) { return is_needless_primary(evidence, *source.copy); });
  if (sources.empty()) return fail("no running host has a whole copy");
  // A stale folder has led to a halt, and its original or its mirror is here.
  const auto is_wronged = [&](const Source& source) {
    return source.copy->member.id == last.distrusted &&
           std::ranges::all_of(sources, [&](const Source& other) {
             return other.copy == source.copy || other.end().index < source.end().index;
           });
  };
  // A refused term began from an older history, which can be of this term at best.
  Term sound_term = std::min(evidence.last_note(last).term, last.term - 1);
  for (const Source& source : sources) {
    if (!stems_from_rollback(last, source.end()))
      sound_term = std::max(sound_term, mark_of(source.end()).term);
  }
  return std::ranges::max(sources, {}, [&](const Source& source) {
    const CopyAnswer& end = source.end();
    Mark mark = mark_of(end);
    if (stems_from_rollback(last, end)) mark.term = sound_term;
    // An upgrade that was only rehearsed, or failed, leaves whole copies with the term and index of real
    // ones.
    const bool runs_the_program = describe_one_image(source.copy->spec.value_or(last.spec), last.spec);
    const Record& origin = origin_of(end, last, sources);
    return std::tuple(end.whole.has_value(), origin.generation_id, origin.generation, is_wronged(source),
                      mark.term, runs_the_program, gets_every_reply(evidence, last, end), mark.index,
                      last.names(source.copy->member.id), end.member.role != Role::kWitness,
                      source.copy->index);
  });
}

// A bridge and its witness are of use only together, so neither counts without the other.
std::vector<CopyId> find_outdone(const Evidence& evidence, const Record& last, const Source& best) {
  if (stems_from_rollback(last, best.end())) return {};
  std::set<CopyId> ids;
  const auto add = [&](const CopyAnswer& copy) {
    if (stems_from_rollback(last, copy)) return;
    if (copy.record.generation == last.generation &&
        copy.record.generation_id == best.copy->record.generation_id)
      ids.insert(copy.member.id);
  };
  for (const Source& source : find_sources(evidence, last)) {
    const bool is_lapsed = last.bridge && last.bridge->witness.id == source.copy->member.id;
    if (source.bridge != nullptr) add(*source.bridge);
    if (source.bridge != nullptr || !is_lapsed) add(*source.copy);
  }
  for (const CopyAnswer& bridge : evidence.copies) {
    const bool is_behind = bridge.term <= best.end().term && bridge.index <= best.end().index;
    if (bridge.follows && is_behind && !is_spoilt(bridge)) add(bridge);
  }
  for (const Stretch& log : evidence.stopgaps) {
    if (log.generation == generation_of(best.copy->record) && log.last <= mark_of(best.end()))
      ids.insert(log.id());
  }
  return {ids.begin(), ids.end()};
}

}  // namespace ccr::protocol::recovery
