#include "protocol/recovery/evidence.h"

#include <algorithm>

#include "protocol/record/legacy.h"
#include "protocol/record/sealing.h"

namespace ccr::protocol::recovery {
namespace {

const Record* highest_with_notaries(std::vector<const Record*> records) {
  std::erase_if(records, [](const Record* record) { return !record->has_notaries(); });
  if (records.empty()) return nullptr;
  return std::ranges::max(records, {}, [](const Record* record) { return rank_of(*record); });
}

Result<Signature> sign(std::vector<NotaryAnswer>& answers, const Notary& asked, const SignRequest& request) {
  for (auto& [notary, entry, can_sign] : answers) {
    if (notary.disk != asked.disk || !can_sign) continue;
    Signature signature = entry.sign(request);
    signature.disk = notary.disk;
    signature.boot = notary.boot;
    return signature;
  }
  return fail("it does not answer");
}

Result<Lookup> rehearse_sealing(std::vector<NotaryAnswer> answers, const Record& known,
                                const Record& stored) {
  Sealing sealing(known, 0);
  Sealing::Step step = sealing.on_etcd(Lookup{.record = stored});
  while (!std::holds_alternative<Sealing::Done>(step)) {
    std::optional<Sealing::Step> next;
    if (const auto* round = std::get_if<Sealing::Collect>(&step)) {
      for (size_t index = 0; !next && index < round->notaries.size(); ++index)
        next = sealing.on_answer(sign(answers, round->notaries[index], round->request));
    } else {
      next = sealing.on_etcd(Lookup{.record = std::get<Sealing::PutBack>(step).record});
    }
    CCR_CHECK(next.has_value());
    step = std::move(*next);
  }
  return std::get<Sealing::Done>(step).lookup;
}

LastRecord ask_notaries(const Evidence& evidence, const Record& highest) {
  const Record* sealed = evidence.newest_sealed();
  const Record& held = sealed != nullptr ? *sealed : highest;
  const bool is_credible = evidence.credible_records().size() == evidence.all_records().size();
  if (!is_credible && generation_of(*evidence.stored) > generation_of(held))
    return {held, "etcd has a forced record of which no host that answers knows"};
  const Record& stored =
      is_credible && evidence.stored && evidence.stored->has_notaries() ? *evidence.stored : held;
  const Result<Lookup> lookup =
      rehearse_sealing(evidence.notaries, sealed != nullptr ? *sealed : Record{.version = 0}, stored);
  if (!lookup) return {held, lookup.error().message};
  if (lookup->is_latest) return {.record = lookup->record, .is_proven = true};

  LastRecord last{.record = held, .awaited = lookup->awaited};
  std::erase_if(last.awaited, [&](const std::string& host) {  // it has answered, with a rival
    const auto& named =
        lookup->state == Lookup::State::kUnsealed ? lookup->record.sealers : lookup->record.notaries;
    return std::ranges::any_of(evidence.notaries, [&](const NotaryAnswer& answer) {
      const auto same = std::ranges::find(named, answer.notary.disk, &Notary::disk);
      return answer.can_sign && same != named.end() && same->host == host;
    });
  });
  last.doubt = last.awaited.empty()
                   ? "etcd went back amid a change, and its notaries have signed different records"
                   : describe_awaited_notaries(last.awaited);
  const auto has_promised = [&](const NotaryAnswer& one) { return one.entry.fence >= rank_of(held); };
  if (std::ranges::any_of(evidence.notaries, has_promised))
    last.doubt = "a forced recovery has begun, and must be run again if it was cut short";
  return last;
}

// The stored one, unless a host has seen a later one. A swap may land in a restored etcd before that is
// marked, and no copy takes up such a record, so there the hosts go first.
const Record& newest_legacy_record(const Evidence& evidence) {
  const std::optional<Record>& stored = evidence.stored;
  const Record* newest =
      stored && (!evidence.predates_restore || stored->is_objection()) ? &*stored : nullptr;
  for (const Record* known : evidence.hosts_records()) {
    if (newest == nullptr || is_later(*known, *newest)) newest = known;
  }
  if (newest == nullptr) return *stored;
  const bool is_outdated = evidence.predates_restore && stored &&
                           (newest->version == 0 || newest->generation < stored->generation ||
                            (stored->version > newest->version && !stored->halted.empty()));
  return is_outdated ? *stored : *newest;
}

// Once etcd has gone back, a host that remembers nothing is no answer, whichever version it ran.
std::vector<HostAnswer> hosts_answers(const Evidence& evidence) {
  std::map<std::string, HostAnswer> by_host;
  if (evidence.stored && evidence.has_kept(*evidence.stored)) {
    for (const std::string& host : evidence.answered) by_host.try_emplace(host);
  }
  for (const auto& [host, record] : evidence.last_records) by_host[host].add(record);
  for (const CopyAnswer& copy : evidence.copies) {
    HostAnswer& answer = by_host[copy.member.host];
    answer.add(copy.record);
    answer.term = std::max(answer.term, copy.term);
    answer.copies.push_back(copy.member.id);
  }
  for (const auto& [host, note] : evidence.old_notes) {
    HostAnswer& answer = by_host[host];
    answer.term = std::max(answer.term, note.term);
    answer.copies.push_back(note.author);
  }
  for (const Record* record : evidence.all_records()) {
    for (const Member& member : members_and_bridge(*record)) {
      if (evidence.stuck.contains(member.id)) by_host.erase(member.host);
    }
  }
  std::vector<HostAnswer> answers;
  answers.reserve(by_host.size());
  for (auto& [host, answer] : by_host) answers.emplace_back(std::move(answer)).host = host;
  return answers;
}

// 0.4.0 removed its note before a bridge replaced its witness. A running primary or standby speaks for its
// host's note, which is not reported.
bool may_have_heir(const Evidence& evidence, const Record& record) {
  if (!record.bridge || evidence.last_records.contains(record.bridge->log.host)) return false;
  return std::ranges::none_of(evidence.copies, [&](const CopyAnswer& copy) {
    return copy.member.host == record.bridge->log.host && copy.member.role != Role::kWitness &&
           record.names(copy.member.id);
  });
}

LastRecord ask_members(const Evidence& evidence) {
  LastRecord last{newest_legacy_record(evidence)};
  const Record& record = last.record;
  const std::vector<HostAnswer> answers = hosts_answers(evidence);
  const HostsVerdict verdict = weigh_answers(record, answers);
  last.awaited = verdict.awaited;
  if (last.awaited.empty() && evidence.stored && evidence.stored->version > record.version)
    last.awaited = weigh_answers(*evidence.stored, answers).awaited;
  if (record.version == 0) {
    last.doubt = "no copy remembers a record";
  } else if (!last.awaited.empty()) {
    last.doubt = fmt::format("it waits for {}, where it may have gone on without the others",
                             fmt::join(last.awaited, ", "));
  } else if (verdict.has_later_term) {
    const auto& later = *std::ranges::max_element(answers, {}, &HostAnswer::term);
    last.doubt =
        fmt::format("the copy on {} has accepted term {}, whose record is unknown", later.host, later.term);
  } else if (!evidence.has_kept(record) && may_have_heir(evidence, record)) {
    last.doubt = fmt::format("the bridge on {} may have gone on without the others", record.bridge->log.host);
  } else {
    last.is_proven = true;
  }
  return last;
}

}  // namespace

// Notes and floors end epochs, so it makes no difference to them whether that entry does.
void Evidence::on_extended(const Member& witness, const Mark& last) {
  for (CopyAnswer& copy : copies) {
    if (copy.member != witness || !copy.complete || copy.whole >= last) continue;
    extended_from.try_emplace(witness.id, copy.whole.value_or(Mark()));
    copy.whole = last;
    copy.index = last.index;
    copy.term = std::max(copy.term, last.term);
  }
}

std::vector<const Record*> Evidence::hosts_records() const {
  std::vector<const Record*> records;
  records.reserve(copies.size() + last_records.size() + notaries.size());
  for (const CopyAnswer& copy : copies) records.push_back(&copy.record);
  for (const auto& [host, record] : last_records) records.push_back(&record);
  for (const NotaryAnswer& answer : notaries) {
    if (answer.entry.record && answer.entry.is_sealed) records.push_back(&*answer.entry.record);
  }
  return records;
}

std::vector<const Record*> Evidence::all_records() const {
  std::vector<const Record*> records = hosts_records();
  if (stored) records.push_back(&*stored);
  for (const NotaryAnswer& answer : notaries) {
    if (answer.entry.record && !answer.entry.is_sealed) records.push_back(&*answer.entry.record);
  }
  return records;
}

std::vector<const Record*> Evidence::credible_records() const {
  std::vector<const Record*> records = all_records();
  if (!lacks_proof || !stored || !stored->has_notaries()) return records;
  std::vector<const Record*> held = records;
  std::erase(held, &*stored);
  const bool is_held = std::ranges::any_of(held, [&](const Record* one) { return *one == *stored; });
  return is_held || highest_with_notaries(held) == nullptr ? records : held;
}

bool Evidence::knows_deletion() const {
  return std::ranges::any_of(notaries, [](const NotaryAnswer& answer) { return answer.entry.is_deleted; });
}

const Record* Evidence::newest_sealed() const { return highest_with_notaries(hosts_records()); }

Mark Evidence::last_note(const Record& record) const {
  Mark note = progress_in(record.floor) == 0 ? record.floor : Mark();
  for (const NotaryAnswer& answer : notaries) {
    if (answer.entry.note_generation == generation_of(record)) note = std::max(note, answer.entry.note);
  }
  return note;
}

// The most advanced, if a data folder was copied.
const CopyAnswer* Evidence::find_copy(CopyId id) const {
  const auto found = std::ranges::max_element(copies, {}, [&](const CopyAnswer& copy) {
    return std::tuple(copy.member.id == id, copy.term, copy.index);
  });
  return found == copies.end() || found->member.id != id ? nullptr : &*found;
}

bool Evidence::is_silent(const Member& member) const {
  return stuck.contains(member.id) || (silent.contains(member.address) && find_copy(member.id) == nullptr);
}

bool Evidence::is_running(const Record& record, Service at_least) const {
  const CopyAnswer* copy = find_copy(record.primary.id);
  return copy != nullptr && copy->primary && copy->term == record.term && *copy->primary >= at_least;
}

LastRecord find_last_record(const Evidence& evidence) {
  const Record* highest = highest_with_notaries(evidence.credible_records());
  LastRecord last = highest != nullptr ? ask_notaries(evidence, *highest) : ask_members(evidence);
  if (last.record.has_notaries() && evidence.stored && are_forks(*evidence.stored, last.record)) {
    last.is_proven = false;
    last.doubt = "etcd went back before it had notaries, and it has since gone two ways";
  }
  if (!evidence.knows_deletion()) return last;
  return {.record = std::move(last.record), .doubt = "it was deleted", .is_deleted = true};
}

Result<> check_stopped(const Evidence& evidence) {
  if (evidence.roll.empty()) return fail("{}", kIsUnopened);
  if (evidence.outdated.empty()) return {};
  return fail("it may still run without notaries, so upgrade ccr on {} first",
              fmt::join(evidence.outdated, ", "));
}

Result<uint64_t> call_roll(const Evidence& evidence, const Record& last) {
  CCR_TRY(check_stopped(evidence));
  std::set<std::string> absent = evidence.roll;
  std::erase_if(absent, [&](const std::string& host) { return evidence.answered.contains(host); });
  if (!absent.empty())
    return fail("it waits for {}, where it may have gone on without the others", fmt::join(absent, ", "));

  std::set<std::string> unlisted = evidence.answered;
  std::set<std::string> renamed;
  const std::vector<HostAnswer> answers = hosts_answers(evidence);
  for (const Record* record : evidence.all_records()) {
    for (const Member& member : members_and_bridge(*record)) {
      const auto has_its_disk = [&](const HostAnswer& answer) {
        return answer.host != member.host && std::ranges::count(answer.copies, member.id) > 0;
      };
      (std::ranges::any_of(answers, has_its_disk) ? renamed : unlisted).insert(member.host);
    }
  }
  std::erase_if(unlisted, [&](const std::string& host) {
    return evidence.roll.contains(host) || renamed.contains(host);
  });
  if (!unlisted.empty()) return fail("--hosts leaves out {}", fmt::join(unlisted, ", "));

  uint64_t progress = evidence.stored && evidence.stored->generation == last.generation ? evidence.floor : 0;
  for (const auto& [host, note] : evidence.old_notes) {
    if (note.generation == last.generation) progress = std::max(progress, note.progress);
  }
  return progress;
}

std::string describe_awaited_notaries(const std::vector<std::string>& hosts) {
  return fmt::format("too few of its notaries answer with their disks, so it waits for {}",
                     fmt::join(hosts, ", "));
}

}  // namespace ccr::protocol::recovery
