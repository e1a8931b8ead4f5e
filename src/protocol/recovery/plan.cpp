#include "protocol/recovery/plan.h"

#include <algorithm>
#include <functional>

#include "protocol/record/current_spec.h"
#include "protocol/record/legacy.h"
#include "protocol/record/outdone.h"
#include "protocol/recovery/best_copy.h"

namespace ccr::protocol::recovery {
namespace {

// How far the new version and term go past those reported. Without notaries one swap may have applied unseen.
constexpr uint64_t kLegacyMargin = 2;
constexpr int kRandomBits = 16;  // of a generation's id
constexpr size_t kMaxFormerNotaries = 3 * kNotaries;

// Its files may have gone back since the record named it (W1).
bool has_restarted(const Record& record, const Member& member, const CopyAnswer& copy) {
  return record.has_notaries() && member.role == Role::kWitness && copy.member.boot != member.boot;
}

// A primary is a standby once the new record has deposed it. The next primary names a witness's boot.
Member as_replica(Member member) {
  if (member.role == Role::kPrimary) member.role = Role::kStandby;
  member.boot = 0;
  return member;
}

// A record from which those replicas take over by the ordinary rules.
Record without_primary(const Evidence& evidence, Record record, std::vector<Member> replicas) {
  record.primary = {};
  record.replicas = std::move(replicas);
  record.settled = false;
  record.halted.clear();
  record.crash.suspended = false;
  const auto follow = [&](Member& member) {
    const CopyAnswer* copy = evidence.find_copy(member.id);
    if (copy != nullptr)
      std::tie(member.host, member.address) = std::tie(copy->member.host, copy->member.address);
  };
  std::ranges::for_each(record.replicas, follow);
  if (record.bridge) {
    follow(record.bridge->log);
    follow(record.bridge->witness);
  }
  return record;
}

void leap_ahead(const Evidence& evidence, Record& record, uint64_t margin) {
  for (const Record* known : evidence.all_records()) {
    record.version = std::max(record.version, known->version);
    record.term = std::max(record.term, known->term);
  }
  for (const CopyAnswer& copy : evidence.copies) record.term = std::max(record.term, copy.term);
  record.version += margin;
  record.term += margin;
}

// A witness stays whatever its state, and so does a standby that may be whole. The next primary steps aside
// those that it must (R3, R12).
std::vector<Member> remaining_replicas(const Evidence& evidence, const Record& last) {
  std::vector<Member> replicas = last.replicas;
  std::erase_if(replicas, [&](const Member& member) {
    if (member.id == last.distrusted) return true;
    if (evidence.is_silent(member) || (last.has_notaries() && member.role == Role::kWitness)) return false;
    const CopyAnswer* copy = evidence.find_copy(member.id);
    return copy == nullptr || !copy->complete;
  });
  return replicas;
}

// A primary has all that it has released, unless it stems from a disk that went back, or has inherited a
// bridge, which goes on without it.
const CopyAnswer* trusted_primary(const Evidence& evidence, const Record& last) {
  const CopyAnswer* copy = evidence.find_copy(last.primary.id);
  if (copy == nullptr || !copy->complete || last.distrusted != 0) return nullptr;
  if (last.bridge && last.bridge->log.host != last.primary.host) return nullptr;
  return mark_of(*copy) >= evidence.last_note(last) ? copy : nullptr;
}

bool can_take_logs(const Record& last, const CopyAnswer& copy) {
  return copy.member.role == Role::kWitness && copy.complete && !stems_from_rollback(last, copy) &&
         copy.spec.value_or(last.spec).conversion == last.spec.conversion;
}

bool is_sound_witness(const Record& last, const CopyAnswer& copy) {
  return can_take_logs(last, copy) && copy.member.id != last.distrusted &&
         (copy.record.version == 0 || generation_of(copy.record) == generation_of(last));
}

// With one witness in sync, nothing was released beyond the notes and the floor (W4). They prove nothing if
// that witness reached them, and was found to lack replies all the same.
bool do_notes_cover_all(const Evidence& evidence, const Record& last) {
  const Mark note = evidence.last_note(last);
  const CopyAnswer* distrusted = evidence.find_copy(last.distrusted);
  if (!last.has_notaries() || last.witnesses().size() != 1 || note == Mark()) return false;
  const auto extended = evidence.extended_from.find(last.distrusted);
  if (extended != evidence.extended_from.end()) return extended->second < note;
  return distrusted == nullptr || mark_of(*distrusted) < note;
}

// Any witness that reaches them then has every reply, whether or not the record names it (W6).
const CopyAnswer* caught_up_witness(const Evidence& evidence, const Record& last) {
  if (!do_notes_cover_all(evidence, last)) return nullptr;
  const CopyAnswer* best = nullptr;
  for (const CopyAnswer& copy : evidence.copies) {
    if (is_sound_witness(last, copy) && (best == nullptr || mark_of(copy) > mark_of(*best))) best = &copy;
  }
  return best != nullptr && mark_of(*best) >= evidence.last_note(last) ? best : nullptr;
}

std::string describe_absent_logs(const Evidence& evidence, const Record& last) {
  std::set<std::string> hosts;
  for (const Member& member : last.members()) hosts.insert(member.host);
  for (const Notary& notary : last.notaries) hosts.insert(notary.host);  // a former primary's is one
  std::erase_if(hosts, [&](const std::string& host) { return evidence.answered.contains(host); });
  if (hosts.empty() || !do_notes_cover_all(evidence, last)) return "";
  return fmt::format("; {} may have a stopgap log or an older copy, which together would do",
                     fmt::join(hosts, ", "));
}

// The restore that was refused left its term on each disk that it judged. So the furthest witness is another
// disk if it lacks that term. The next restore tests it against the notes, or against etcd's floor.
bool has_another_disk(const Evidence& evidence, const Record& last) {
  std::vector<const CopyAnswer*> witnesses;
  for (const Member& witness : last.witnesses()) {
    if (const CopyAnswer* copy = evidence.find_copy(witness.id)) witnesses.push_back(copy);
  }
  if (!last.has_notaries() || witnesses.empty() || (last.witnesses().size() > 1 && !evidence.has_kept(last)))
    return false;
  const CopyAnswer& furthest = *std::ranges::max(
      witnesses, {}, [](const CopyAnswer* copy) { return std::pair(mark_of(*copy), copy->term); });
  return furthest.term < last.term && mark_of(furthest) >= evidence.last_note(last);
}

Result<Recovery> plan_safely(const Evidence& evidence, const Record& parent) {
  Record last = parent;
  if (has_another_disk(evidence, last)) last.distrusted = 0;
  if (last.replies_lost) return fail("its copies stem from a disk that was rolled back");
  if (has_forked(evidence, last.generation)) return fail("etcd went back, and it has since gone two ways");
  std::vector<Member> replicas = remaining_replicas(evidence, last);
  std::vector<std::string> sources;
  if (const auto trusted = trusted_replicas(evidence, last)) {
    for (const Member& member : replicas) {
      const CopyAnswer* copy = evidence.find_copy(member.id);
      if (std::ranges::count(*trusted, copy) > 0)
        sources.push_back(fmt::format("the {} on {}", name_of(member.role), copy->member.host));
    }
  } else if (usable_bridge(evidence, last) != nullptr && last.bridge->witness.id != last.distrusted) {
    sources.push_back("the bridge on " + last.bridge->log.host);
  } else if (const CopyAnswer* primary = trusted_primary(evidence, last)) {
    std::erase_if(replicas, [](const Member& member) { return member.role == Role::kStandby; });
    replicas.push_back(as_replica(primary->member));
    sources.push_back("the primary on " + primary->member.host);
  } else if (const CopyAnswer* witness = caught_up_witness(evidence, last)) {
    replicas = {as_replica(witness->member)};
    sources.push_back("the witness on " + witness->member.host);
  } else {
    return fail("{}{}", trusted.error().message, describe_absent_logs(evidence, last));
  }

  Record record = without_primary(evidence, last, std::move(replicas));
  std::erase_if(record.lagging, [&](const Member& laggard) { return record.has_replica(laggard.id); });
  if (last.has_notaries()) {
    ++record.term;
    record = descended_from(last, std::move(record));
  } else {
    leap_ahead(evidence, record, kLegacyMargin);
    record.notarised_at = record.version;
    record.ancestors = {digest_of_unseen_swap(last)};
    if (!evidence.has_kept(last))
      record.recoveries.push_back({record.version - kLegacyMargin, last.last_witness()});
  }
  return Recovery{Recovery::Kind::kSafe, std::move(record), parent,
                  fmt::to_string(fmt::join(sources, " and "))};
}

std::string compare_with_notes(const Evidence& evidence, const LastRecord& last, const CopyAnswer& copy) {
  const Mark note = evidence.last_note(last.record);
  if (stems_from_rollback(last.record, copy))
    return "that copy stems from a disk that went back, so it lacks changes that were confirmed";
  if (note == Mark()) return "no notary says how far the workload had got";
  if (mark_of(copy) < note)
    return "that copy ends before the notaries' last note, so it lacks changes that were confirmed";
  // With two witnesses no reply waits for a note, so the last may be of any age.
  if (last.awaited.empty())
    return "that copy reaches the notaries' last note, but may lack any replies since that note";
  return fmt::format("that copy reaches the last note of the notaries that answer, but {} may know of more",
                     fmt::join(last.awaited, ", "));
}

// One whose log ends before its fill did was never a whole copy of anything, and cannot be mended.
bool has_failed_beyond(const CopyAnswer& other, const CopyAnswer& copy) {
  return !other.complete && !other.complete_at && !other.follows && !other.problem.empty() &&
         other.whole > mark_of(copy);
}

std::string describe_loss(const Evidence& evidence, const LastRecord& last, const CopyAnswer& copy) {
  std::set<std::string> further;
  for (const Stretch& log : evidence.stopgaps) {
    if (log.last > mark_of(copy)) further.insert("the stopgap log at " + log.address);
  }
  for (const CopyAnswer& other : evidence.copies) {
    if (has_failed_beyond(other, copy))
      further.insert(fmt::format("the copy on {} ({})", other.member.host, other.problem));
  }
  std::string text = compare_with_notes(evidence, last, copy);
  if (further.empty()) return text;
  return fmt::format("{}; it cannot take the later entries of {}, which may have been confirmed", text,
                     fmt::join(further, " and "));
}

// Each as it answers now, or its stand-in.
std::vector<Notary> present_notaries(const Evidence& evidence, const Record& record) {
  std::vector<Notary> seats = record.notaries;
  for (Notary& seat : seats) {
    const Notary named = seat;
    for (const auto& [notary, entry, can_sign] : evidence.notaries) {
      const bool is_named = std::ranges::count(record.notaries, notary.disk, &Notary::disk) > 0;
      if (!can_sign || !(is_named ? notary.disk == named.disk : stands_in_for(notary, named))) continue;
      seat = notary;
      if (is_named) break;
    }
  }
  return seats;
}

// A record that cannot be proven may well have been sealed, with its settings, archives and hand-over.
Record forced_record(const Evidence& evidence, const Record& last, const Source& source) {
  const Member member = as_replica(source.copy->member);
  const Record* newest = &last;
  for (const Record* known : evidence.credible_records()) {
    if (last.has_notaries() && known->has_notaries() && rank_of(*known) > rank_of(*newest)) newest = known;
  }
  Record record = without_primary(evidence, *newest, {member});
  for (const auto* list : {&last.notaries, &newest->sealers, &newest->notaries})
    record.former_notaries.insert(record.former_notaries.begin(), list->begin(), list->end());
  // So the fence of any later recovery meets one that has signed this record (N7).
  record.sealers = present_notaries(evidence, last);
  leap_ahead(evidence, record, kForcedMargin);
  for (const Record* known : evidence.all_records()) {
    record.generation = std::max(record.generation, known->generation);
    record.generation_id = std::max(record.generation_id, known->generation_id);
  }
  for (const NotaryAnswer& answer : evidence.notaries) {
    if (answer.entry.fence) record.generation_id = std::max(record.generation_id, answer.entry.fence->first);
  }
  ++record.generation;
  record.spec = with_image_of(source.copy->spec.value_or(record.spec), record.spec);
  record.bridge.reset();
  if (source.bridge != nullptr) {
    record.replicas.clear();
    record.bridge = {as_replica(source.bridge->member), member};
  }
  record.lagging.clear();
  record.floor = {};
  record.ancestors.clear();
  record.recoveries.clear();
  record.notarised_at = 0;
  record.distrusted = 0;
  record.dispute = {};
  record.replies_lost = false;
  return record;
}

// A primary that holds its output has all of it, and goes on once it has replicas.
bool goes_on_by_itself(const Evidence& evidence, const LastRecord& last) {
  const Record& record = last.record;
  if (!record.halted.empty() || !evidence.is_running(record, Service::kHolding)) return false;
  return record.has_notaries() && last.is_proven;
}

}  // namespace

Result<std::vector<const CopyAnswer*>> trusted_replicas(const Evidence& evidence, const Record& record) {
  std::vector<const CopyAnswer*> trusted;
  std::vector<const CopyAnswer*> restarted;
  std::vector<std::string> unheard;
  for (const Member& member : record.replicas) {
    if (member.id == record.distrusted) continue;
    if (const CopyAnswer* copy = evidence.find_copy(member.id); copy != nullptr && copy->complete) {
      (has_restarted(record, member, *copy) ? restarted : trusted).push_back(copy);
    } else if (member.role == Role::kWitness && !evidence.lost.contains(member.id)) {
      unheard.push_back(member.host);
    }
  }
  const auto reach = [](const CopyAnswer* copy) { return mark_of(*copy); };
  // A restore took the distrusted one because no other that has restarted holds more.
  if (!restarted.empty() && unheard.empty() && record.distrusted == 0) {
    const Mark furthest = reach(std::ranges::max(restarted, {}, reach));
    const auto is_further = [&](const CopyAnswer* copy) { return reach(copy) > furthest; };
    if (std::ranges::none_of(trusted, is_further)) {
      std::ranges::copy_if(restarted, std::back_inserter(trusted),
                           [&](const CopyAnswer* copy) { return reach(copy) == furthest; });
    }
  }
  if (trusted.empty() && record.distrusted != 0) return fail("its witness's disk was rolled back");
  if (trusted.empty() && restarted.empty()) {
    return fail("no recorded replica is present and whole{}{}", unheard.empty() ? "" : ", so it waits for ",
                fmt::join(unheard, ", "));
  }
  if (trusted.empty()) {
    return fail(
        "the witness on {} has restarted, so it waits for the one on {} to show that nothing is missing",
        restarted[0]->member.host, fmt::join(unheard, ", "));
  }
  std::ranges::sort(trusted, std::greater(), reach);
  const Member best = trusted[0]->member;
  const Mark note = evidence.last_note(record);
  std::erase_if(trusted, [&](const CopyAnswer* copy) { return reach(copy) < note; });
  if (trusted.empty()) return fail("the {} on {} was rolled back", name_of(best.role), best.host);
  return trusted;
}

// To be forsaken is no proof: a workload that has moved on leaves the same behind, if its hosts were wiped.
bool has_no_unknown_primary(const Evidence& evidence) {
  const LastRecord last = find_last_record(evidence);
  return last.is_proven || evidence.is_running(last.record, Service::kReleasing);
}

// An objection takes the place of the halt's reason, so the crash's own note decides.
bool was_stopped_by_timer(const Record& last) {
  return last.is_halted_by_timer() ||
         (last.crash.may_be_timers() && (last.is_suspended() || last.crash.term == last.term));
}

bool is_forsaken(const Evidence& evidence) {
  if (evidence.is_empty()) return false;
  const LastRecord last = find_last_record(evidence);
  if (last.is_deleted || last.record.has_notaries()) return last.is_deleted;
  if ((!evidence.stored && evidence.copies.empty()) || (last.is_proven && plan_safely(evidence, last.record)))
    return false;
  std::vector<Member> heard = last.record.members();
  std::erase_if(heard, [&](const Member& member) {
    return member.role == Role::kWitness || evidence.is_silent(member);
  });
  return !heard.empty() && std::ranges::none_of(heard, [&](const Member& member) {
    return evidence.find_copy(member.id) != nullptr || evidence.last_records.contains(member.host);
  });
}

Result<Recovery> plan_recovery(const Evidence& evidence, bool force, const std::string& side) {
  const LastRecord last = find_last_record(evidence);
  if (last.is_deleted) return fail("{}", last.doubt);
  if (goes_on_by_itself(evidence, last)) {
    const bool is_stored = evidence.stored == last.record;
    return Recovery{is_stored ? Recovery::Kind::kNotNeeded : Recovery::Kind::kPutBack, last.record,
                    last.record};
  }
  Result<Recovery> safe = last.is_proven ? plan_safely(evidence, last.record) : fail("{}", last.doubt);
  if (safe && !last.record.has_notaries()) {
    safe = call_roll(evidence, last.record).map([&](uint64_t progress) {
      safe->record.floor = progress_as_floor(progress);
      return *safe;
    });
  }
  if (safe) return safe;
  if (!last.record.has_notaries()) CCR_TRY(check_stopped(evidence));

  const Evidence chosen = CCR_TRY(keep_side(evidence, last.record, side));
  const std::string doubt = safe.error().message + describe_spoilt_bridges(chosen);
  const Result<Source> source = most_advanced_source(chosen, last.record);
  if (!source) return fail("{}; {}", source.error().message, doubt);
  const std::string origin = "the copy on " + source->end().member.host;
  const std::string loss = describe_loss(evidence, last, source->end());
  if (!force) {
    return fail("{}; if that cannot be mended, --force goes on from {}, which may lose replies: {}", doubt,
                origin, loss);
  }
  Record record = forced_record(evidence, last.record, *source);
  record.outdone = find_outdone(chosen, last.record, *source);
  const auto is_further = [&](const CopyAnswer& other) { return has_failed_beyond(other, source->end()); };
  return Recovery{Recovery::Kind::kForced,
                  std::move(record),
                  last.record,
                  origin,
                  doubt,
                  loss,
                  mark_of(source->end()),
                  std::ranges::any_of(evidence.copies, is_further)};
}

Result<Record> find_safe_record(const Evidence& evidence) {
  const LastRecord last = find_last_record(evidence);
  const auto may_have_gone_on = [&](const Member& member) {
    return member.role != Role::kWitness && evidence.find_copy(member.id) == nullptr;
  };
  const bool speaks_for_itself = !last.record.has_notaries() && last.is_proven &&
                                 last.record.primary.id != 0 &&
                                 std::ranges::none_of(last.record.members(), may_have_gone_on);
  return CCR_TRY(speaks_for_itself ? plan_safely(evidence, last.record) : plan_recovery(evidence, false))
      .record;
}

// A primary's image does not stand still.
Result<BestCopy> choose_copy(Evidence evidence, const std::string& side) {
  if (evidence.is_empty()) return fail("no running host has a whole copy");
  const LastRecord last = find_last_record(evidence);
  std::erase_if(evidence.copies, [](const CopyAnswer& copy) { return copy.primary.has_value(); });
  const Evidence chosen = CCR_TRY(keep_side(evidence, last.record, side));
  const Source source = CCR_TRY(most_advanced_source(chosen, last.record));
  if (source.bridge != nullptr)
    return fail("its best copy ends in a bridge of 0.4.0, which only --force reads");
  return BestCopy{source.copy->member, describe_loss(evidence, last, *source.copy)};
}

// Short of the notes, a log may lead off the history that went on, and cost a witness entries of that one.
std::vector<Extension> plan_extensions(const Evidence& evidence, bool force) {
  if (evidence.is_empty()) return {};
  const LastRecord last = find_last_record(evidence);
  const Record& record = last.record;
  if (!force && !(last.is_proven && do_notes_cover_all(evidence, record))) return {};
  std::vector<Extension> extensions;
  for (const CopyAnswer& copy : evidence.copies) {
    if (!(force ? can_take_logs(record, copy) : is_sound_witness(record, copy))) continue;
    // A copy takes a forced record before it gets any entry of that generation.
    const GenerationId generation = generation_of(copy.record.version != 0 ? copy.record : record);
    std::vector<Stretch> stretches = evidence.stopgaps;
    std::erase_if(stretches, [&](const Stretch& one) {
      return force ? one.generation > generation : one.generation != generation;
    });
    if (!stretches.empty())
      extensions.push_back({copy.member, stretches, force ? Mark() : evidence.last_note(record), true});
  }
  return extensions;
}

// Every history that can go on safely has the noted entry. After force, only that of its copy does.
std::vector<Extension> needed_extensions(const Evidence& evidence, const Recovery& plan,
                                         std::vector<Extension> rehearsed) {
  const bool is_forced = plan.kind == Recovery::Kind::kForced;
  const Mark note = evidence.last_note(plan.parent);
  std::erase_if(rehearsed, [&](const Extension& one) {
    return !plan.record.names(one.witness.id) || (!is_forced && one.least < note);
  });
  for (Extension& one : rehearsed) {
    one.dry_run = false;
    one.released = is_forced ? one.least.index : note.index;
  }
  return rehearsed;
}

void start_generation(Record& forced, std::vector<Notary> notaries, uint64_t unix_ms, uint64_t random) {
  std::vector<Notary> former;
  std::ranges::copy_if(forced.former_notaries, std::back_inserter(former), [&](const Notary& one) {
    const auto is_in = [&](const auto& all) { return std::ranges::count(all, one.disk, &Notary::disk) > 0; };
    return former.size() < kMaxFormerNotaries && !is_in(notaries) && !is_in(former);
  });
  forced.former_notaries = std::move(former);
  if (forced.sealers.empty()) forced.sealers = notaries;
  forced.notaries = std::move(notaries);
  const uint64_t drawn = (unix_ms << kRandomBits) | (random & ((uint64_t{1} << kRandomBits) - 1));
  forced.generation_id = std::max(forced.generation_id + 1, drawn);
}

}  // namespace ccr::protocol::recovery
