#include "tests/sim/notaries.h"

#include "tests/sim/cluster.h"

namespace ccr::sim {
namespace {

// As in src/notary.
constexpr Duration kRoundLimit = 1s;
constexpr Duration kGoneAfter = 750ms;
constexpr Duration kDiskIsStuckAfter = 2s;
constexpr Duration kFirstBeat = 5ms;
constexpr Duration kBeatsEndAfter = 5s;

Signature signed_by(const NotaryState& notary, Signature signature) {
  signature.disk = notary.disk.id;
  signature.boot = notary.boot;
  return signature;
}

// Whether a record is sealed need not be on the disk.
bool is_dirty(const NotaryState& notary) {
  const NotaryEntry& stored = notary.disk.entry;
  return notary.entry.note != stored.note || notary.entry.note_generation != stored.note_generation ||
         notary.entry.record != stored.record;
}

}  // namespace

struct Notaries::Round {
  Process& client;
  Sealing sealing;
  Etcd::Reply reply;
  int steps = 0;
};

Etcd::Reply Notaries::sealing(Process& client, Record known, CopyId self, Etcd::Reply reply) {
  const auto round = std::make_shared<Round>(client, Sealing(std::move(known), self), std::move(reply));
  return [this, round](const Result<Lookup>& lookup) { take_step(round, round->sealing.on_etcd(lookup)); };
}

void Notaries::take_step(const std::shared_ptr<Round>& round, const Sealing::Step& step) {
  const auto on_answer = [this, round, number = ++round->steps](const Result<Signature>& answer) {
    if (number != round->steps) return;
    if (const std::optional<Sealing::Step> next = round->sealing.on_answer(answer)) take_step(round, *next);
  };
  const auto on_etcd = [this, round](const Result<Lookup>& lookup) {
    take_step(round, round->sealing.on_etcd(lookup));
  };
  const auto collect = [&](const Sealing::Collect& from, const Answer& answer) {
    for (const Notary& notary : from.notaries) sign(round->client, notary, from.request, answer);
  };
  std::visit(Overloaded{
                 [&](const Sealing::PutBack& put) {
                   cluster_.etcd.put_back(round->client, put.record, put.revision, on_etcd);
                 },
                 [&](const Sealing::Collect& from) { collect(from, on_answer); },
                 [&](const Sealing::Done& done) {
                   if (done.news) collect(*done.news, nullptr);
                   if (done.lookup) cluster_.observer.check_lookup(*done.lookup);
                   round->reply(done.lookup);
                 },
             },
             step);
}

void Notaries::sign(Process& client, const Notary& to, const SignRequest& request, const Answer& answer) {
  const auto run = [this, request = std::make_shared<SignRequest>(request)](NotaryState& notary) {
    return [this, request, signature = signed_by(notary, notary.entry.sign(*request))] {
      if (signature.verdict == Signature::Verdict::kSigned) cluster_.on_signed(request->record, signature);
      return signature;
    };
  };
  ask(client, to, run, answer);
}

void Notaries::note(Process& client, const Notary& to, const NoteRequest& request, const Answer& answer) {
  const auto run = [this, request](NotaryState& notary) {
    return [this, request, signature = signed_by(notary, notary.entry.take_note(request))] {
      if (signature.verdict == Signature::Verdict::kSigned) cluster_.observer.on_noted(request, signature);
      return signature;
    };
  };
  ask(client, to, run, answer);
}

Duration Notaries::latency(const Machine& from, const Machine& to) {
  const Duration longest = &from == &to ? 50us : cluster_.shape.latency + from.lag;
  return cluster_.world.random.between(20us, longest) + from.distance_to(to);
}

// A request that has timed out may still be served, by a host that was paused or whose disk had stalled.
void Notaries::ask(Process& client, const Notary& to, const Request& request, const Answer& answer) {
  Host& host = cluster_.host_named(to.host);
  Answer send = [](const Result<Signature>&) {};
  if (answer) {
    const auto once = [unused = std::make_shared<Answer>(answer)](const Result<Signature>& result) {
      if (*unused) std::exchange(*unused, nullptr)(result);
    };
    client.post(kRoundLimit, [once] { once(fail("the notary did not answer")); });
    send = [this, &client, &host, once](const Result<Signature>& result) {
      if (host.machine.reaches(client.machine()))
        client.post(latency(host.machine, client.machine()), [once, result] { once(result); });
    };
  }
  cluster_.world.after(latency(client.machine(), host.machine), [this, &client, &host, request, send] {
    if (client.machine().reaches(host.machine)) serve(host, request, send);
  });
}

void Notaries::serve(Host& host, const Request& request, const Answer& send) {
  if (!host.machine.running) return send(fail("nothing listens there"));
  if (host.machine.paused()) return host.machine.on_resume([=, this, &host] { serve(host, request, send); });
  NotaryState& notary = host.notary;
  const std::function<Signature()> signature = request(notary);
  if (notary.waiting.empty() && !is_dirty(notary)) return send(signature());
  notary.waiting.emplace_back(
      [signature, send](bool is_synced) { is_synced ? send(signature()) : send(fail("its disk is full")); });
  if (notary.waiting.size() == 1) sync(host);
}

void Notaries::sync(Host& host) {
  const Duration time =
      host.disk_stalls > 0 ? 50ms : cluster_.world.random.between(100us, cluster_.shape.sync_time);
  cluster_.world.after(time, [this, &host, boot = host.notary.boot] {
    NotaryState& notary = host.notary;
    if (notary.boot != boot) return;
    if (host.machine.paused() || (host.disk_stalls > 0 && !host.disk_full)) return sync(host);
    host.disk_full ? notary.entry = notary.disk.entry : notary.disk.entry = notary.entry;
    for (const auto& answer : std::exchange(notary.waiting, {})) answer(!host.disk_full);
  });
}

void Notaries::start(Host& host) {
  if (host.notary.disk.id == 0) host.notary.disk.id = cluster_.new_id();
  host.notary.boot = cluster_.new_id();
  host.notary.entry = host.notary.disk.entry;
}

void Notaries::crash(Host& host) {
  NotaryState& notary = host.notary;
  if (!notary.waiting.empty() && host.can_write() && cluster_.world.random.one_in(2))
    notary.disk.entry = notary.entry;
  notary = {.disk = notary.disk};
}

// Beats are not played. A host learns what they would have shown whenever one of its copies asks.
NotaryHealth Notaries::health(Host& asker, const Notary& notary) {
  const Time now = cluster_.world.now();
  const Host& host = cluster_.host_named(notary.host);
  const NotaryState::Sighting fresh{now, now, now, now};
  NotaryState::Sighting& seen = asker.notary.sightings.try_emplace(notary.disk, fresh).first->second;
  if (now - std::exchange(seen.last_asked, now) > kBeatsEndAfter) seen = fresh;
  if (now - seen.first_asked < kFirstBeat) return {};
  if (host.answers(asker.machine)) {
    seen.last_answer = now;
    seen.as = host.as_notary();
    if (host.can_write()) seen.last_write = now;
    if (host.disk_full) seen.last_write = now - kDiskIsStuckAfter;
  } else if (!host.machine.running && asker.machine.talks_to(host.machine)) {
    seen.last_answer = now - kGoneAfter;
  }
  if (now - seen.last_answer >= kGoneAfter || now - seen.last_write >= kDiskIsStuckAfter ||
      (seen.as && seen.as->disk != notary.disk))
    return {NotaryHealth::State::kGone};
  return seen.as ? NotaryHealth{NotaryHealth::State::kWell, *seen.as, host.is_drained} : NotaryHealth();
}

std::set<Signer> Notaries::would_sign(const Record& record, const Machine& asker) {
  std::set<Signer> signers;
  for (const Host* host : cluster_.all_hosts()) {
    const std::optional<Record>& held = host->notary.entry.record;
    if (host->answers(asker) && host->can_write() &&
        (!held || rank_of(*held) < rank_of(record) || held == record))
      signers.emplace(host->notary.disk.id, host->notary.boot);
  }
  return signers;
}

// It must first learn that the last record is sealed.
bool Notaries::could_seal(const Machine& asker) {
  const Record& last = cluster_.record();
  bool knows_last = is_quorum(would_sign(last, asker), last.sealers);
  std::vector<Record> candidates{descended_from(last, last)};
  for (const Host* host : cluster_.all_hosts()) {
    const NotaryEntry& entry = host->notary.entry;
    if (!host->answers(asker) || !entry.record) continue;
    const bool is_later = rank_of(*entry.record) > rank_of(last);  // and so has a sealed parent
    if (is_later) candidates.push_back(*entry.record);
    knows_last |= is_later || (entry.record == last && entry.is_sealed);
  }
  return knows_last && std::ranges::any_of(candidates, [&](const Record& next) {
           return is_quorum(would_sign(next, asker), next.sealers);
         });
}

bool Notaries::lack_quorum(const std::vector<Notary>& list, const Machine& asker) {
  return !is_quorum(would_sign({.generation_id = UINT64_MAX}, asker), list);
}

std::vector<Record> Notaries::undecided() {
  std::vector<Record> records;
  std::pair<GenerationId, uint64_t> decided;
  for (const Host* host : cluster_.all_hosts()) {
    const NotaryEntry& entry = host->notary.entry;
    if (entry.is_sealed) decided = std::max(decided, rank_of(*entry.record));
    if (entry.record && std::ranges::count(records, *entry.record) == 0) records.push_back(*entry.record);
  }
  std::erase_if(records, [&](const Record& record) { return rank_of(record) <= decided; });
  std::ranges::sort(records, {}, rank_of);
  return records;
}

std::vector<Host*> Notaries::by_merit(const Record& record) {
  const std::vector<Member> members = record.members();
  std::vector<Host*> hosts;
  for (const bool has_copy : {true, false}) {
    std::ranges::copy_if(cluster_.all_hosts(), std::back_inserter(hosts), [&](const Host* host) {
      return !host->is_drained &&
             (std::ranges::count(members, host->machine.name(), &Member::host) > 0) == has_copy;
    });
  }
  return hosts;
}

std::vector<Site> Notaries::sites_of(const std::vector<Notary>& list) {
  std::vector<Site> sites;
  sites.reserve(list.size());
  for (const Notary& notary : list)
    sites.push_back({notary.host, cluster_.rack_of(cluster_.host_named(notary.host))});
  return sites;
}

std::vector<Notary> Notaries::best_of(const std::vector<Notary>& ranked, const Record& record) {
  std::vector<Notary> best;
  for (const Site& site : choose_seats(sites_of(ranked), record.spec.rack))
    best.push_back(*std::ranges::find(ranked, site.host, &Notary::host));
  return best;
}

std::vector<Notary> Notaries::spares(Host& asker, const Record& record) {
  std::vector<Notary> found;
  for (const Host* host : by_merit(record)) {
    if (std::ranges::count(record.notaries, host->notary.disk.id, &Notary::disk) > 0) continue;
    const NotaryHealth seen = health(asker, host->as_notary());
    if (seen.state == NotaryHealth::State::kWell) found.push_back(seen.current);
  }
  if (cluster_.shape.racks == 0) return found;
  std::vector<Notary> ranked;
  std::ranges::copy_if(record.notaries, std::back_inserter(ranked),
                       [&](const Notary& one) { return health(asker, one).is_fit(); });
  ranked.insert(ranked.end(), found.begin(), found.end());
  std::vector<Notary> best = best_of(ranked, record);
  std::erase_if(best, [&](const Notary& one) { return std::ranges::count(found, one) == 0; });
  return best;
}

std::vector<Notary> Notaries::spread(Host& asker, const Record& record) {
  const auto crowding = [&](const std::vector<Notary>& list) {
    return crowding_of(sites_of(list), record.spec.rack);
  };
  if (cluster_.shape.racks == 0 || crowding(record.notaries) == Crowding()) return {};
  std::vector<Notary> ranked = record.notaries;
  std::ranges::copy(spares(asker, record), std::back_inserter(ranked));
  const std::vector<Notary> best = best_of(ranked, record);
  return crowding(best) < crowding(record.notaries) ? best : std::vector<Notary>();
}

std::vector<Notary> Notaries::first_list(const Record& record) {
  std::vector<Notary> list;
  for (const Host* host : by_merit(record)) {
    if (host->answers(host->machine) && host->can_write()) list.push_back(host->as_notary());
  }
  return best_of(list, record);
}

}  // namespace ccr::sim
