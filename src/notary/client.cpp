#include "notary/client.h"

#include <fmt/ranges.h>

#include "notary/provenance.h"
#include "notary/roster.h"
#include "notary/round.h"
#include "protocol/record/sealing.h"

namespace ccr::notary {
namespace {

using protocol::Lookup;
using protocol::Notary;
using protocol::Record;
using protocol::Sealing;
using protocol::Signature;

constexpr Duration kCopyPatience = 1s;  // a copy soon asks again
constexpr Duration kPatience = 3s;
constexpr int kFirstRecordRounds = 5;

// Carries out a Sealing's steps.
class SealingDriver {
 public:
  SealingDriver(directory::Directory& directory, Links& links, Roster& roster, Duration patience)
      : directory_(directory), links_(links), roster_(roster), patience_(patience) {}

  Result<Lookup> run(const Result<Lookup>& stored, const Record& known, protocol::CopyId self) {
    Sealing sealing(known, self);
    Sealing::Step step = sealing.on_etcd(vet(stored, known));
    while (!std::holds_alternative<Sealing::Done>(step)) {
      const auto* put = std::get_if<Sealing::PutBack>(&step);
      step = put != nullptr
                 ? sealing.on_etcd(vet(directory_.put_back(put->record, put->revision), put->record))
                 : collect(sealing, std::get<Sealing::Collect>(step));
    }
    auto& [lookup, news] = std::get<Sealing::Done>(step);
    if (news) {
      for (const Notary& notary : news->notaries) links_.tell(roster_.address_of(notary), news->request);
    }
    return std::move(lookup);
  }

  Result<> check_secret() const { return secret_; }
  bool has_any_moved() const {
    return std::ranges::any_of(asked_,
                               [&](const auto& one) { return roster_.address_of(one.first) != one.second; });
  }

 private:
  std::string address_to_ask(const Notary& notary) {
    return asked_.emplace_back(notary, roster_.address_of(notary)).second;
  }

  Result<Lookup> vet(const Result<Lookup>& stored, const Record& known) {
    return check_provenance(
        {directory_, links_, std::bind_front(&SealingDriver::address_to_ask, this), patience_}, stored,
        known);
  }

  Sealing::Step collect(Sealing& sealing, const Sealing::Collect& step) {
    Round round(links_, patience_);
    for (const Notary& notary : step.notaries) round.ask(address_to_ask(notary), step.request);
    while (true) {
      const Result<Signature> answer = round.next().as<Signature>();
      if (!answer && answer.error().code == EKEYREJECTED) secret_ = tl::unexpected(answer.error());
      if (std::optional<Sealing::Step> next = sealing.on_answer(answer)) return std::move(*next);
    }
  }

  directory::Directory& directory_;
  Links& links_;
  Roster& roster_;
  Duration patience_;
  std::vector<std::pair<Notary, std::string>> asked_;  // and where
  Result<> secret_;
};

}  // namespace

Client::Client(directory::Directory& directory, const net::Security& security)
    : directory_(directory),
      links_(std::make_unique<Links>(security)),
      roster_(std::make_unique<Roster>(directory, *links_)) {}

Client::~Client() = default;

Result<Lookup> Client::seal(const Result<Lookup>& stored, const Record& known, protocol::CopyId self) {
  SealingDriver driver(directory_, *links_, *roster_, self != 0 ? kCopyPatience : kPatience);
  Result<Lookup> lookup = driver.run(stored, known, self);
  if (!lookup || lookup->awaited.empty()) return lookup;
  if (lookup->state == Lookup::State::kUnsealed) CCR_TRY(driver.check_secret());
  roster_->refresh_if_due();
  return driver.has_any_moved() ? driver.run(stored, known, self) : lookup;
}

Result<Lookup> Client::lookup(const protocol::Spec& spec) {
  return seal(directory_.lookup(spec.name, spec.id));
}

Result<Lookup> Client::lookup(const Record& known) {
  return seal(directory_.lookup(known.spec.name, known.spec.id), known);
}

Result<Lookup> Client::swap(const Lookup& parent, const Record& next) {
  const bool keeps_claims = next.spec.claims() == parent.record.spec.claims();
  return seal(keeps_claims ? directory_.swap(next, parent.revision)
                           : directory_.swap_and_claim(next, parent.revision),
              parent.record);
}

Result<Lookup> Client::create(Record first) {
  first.sealers = first.notaries = CCR_TRY(choose_notaries(first));
  const Lookup stored = CCR_TRY(directory_.create(first));
  for (int round = 1;; ++round) {
    Lookup created = CCR_TRY(seal(stored, {.version = 0}, first.primary.id));
    if (created.state == Lookup::State::kFound) return created;
    if (created.state != Lookup::State::kUnsealed) return fail("{} has been deleted", first.spec.name);
    if (round == kFirstRecordRounds)
      return fail("its notaries on {} did not sign its record", fmt::join(created.awaited, ", "));
  }
}

Result<Lookup> Client::put_back(const Record& held) { return seal(directory_.put_back_lost(held)); }

Result<std::vector<Notary>> Client::choose_notaries(const Record& record) {
  for (const protocol::Member& member : record.members()) roster_->take_interest(member.host);
  CCR_TRY(roster_->refresh());
  std::map<std::string, Notary> answered;  // by address
  std::set<std::string> unfit;
  std::vector<Notary> chosen;
  for (size_t known_unfit = SIZE_MAX; std::exchange(known_unfit, unfit.size()) != unfit.size();) {
    const std::vector<std::string> best = roster_->candidates(record, unfit);
    Round round(*links_, kPatience);
    size_t asked = 0;
    for (const std::string& address : best) {
      if (answered.contains(address)) continue;
      round.ask(address, Beat{});
      ++asked;
    }
    for (; asked > 0; --asked) {
      const Round::Arrival arrival = round.next();
      const Result<Presence> presence = arrival.as<Presence>();
      if (presence && presence->can_write) answered[arrival.address] = presence->self;
    }
    if (!best.empty()) chosen.clear();
    for (const std::string& address : best) {
      const auto found = answered.find(address);
      if (found == answered.end() || std::ranges::count(chosen, found->second.disk, &Notary::disk) > 0) {
        unfit.insert(address);
      } else {
        chosen.push_back(found->second);
      }
    }
  }
  if (chosen.empty()) return fail("no host can serve as a notary: `ccr doctor` says why");
  std::ranges::sort(chosen, {}, &Notary::host);
  return chosen;
}

std::map<std::string, Result<Holdings>> Client::read(const std::set<std::string>& addresses,
                                                     std::optional<protocol::WorkloadId> only,
                                                     Duration timeout) {
  Round round(*links_, timeout);
  for (const std::string& address : addresses) round.ask(address, Query{only.value_or(0)});
  std::map<std::string, Entries> entries;
  std::map<std::string, Result<Holdings>> all;
  while (all.size() < addresses.size()) {
    const Round::Arrival arrival = round.next();
    if (Result<Held> held = arrival.as<Held>()) {
      entries[arrival.address][held->workload] = std::move(held->entry);
      continue;
    }
    all[arrival.address] = arrival.as<Presence>().map([&](const Presence& presence) {
      return Holdings{presence.self, std::move(entries[arrival.address]), presence.can_write};
    });
  }
  return all;
}

std::vector<std::string> Client::tell_deleted(const Record& last) {
  return tell(last.notaries, Deletion{last.spec.id});
}

std::vector<std::string> Client::tell_sealed(const Record& sealed, const std::vector<Notary>& notaries) {
  return tell(notaries, protocol::SignRequest{sealed, true});
}

Result<Signature> Client::promise(const std::string& address, const protocol::PromiseRequest& request) {
  Round round(*links_, kPatience);
  round.ask(address, request);
  return round.next().as<Signature>();
}

std::vector<std::string> Client::tell(const std::vector<Notary>& notaries, const Request::Body& request) {
  Round round(*links_, kPatience);
  for (const Notary& notary : notaries) round.ask(roster_->address_of(notary), request);
  protocol::Tally told(notaries);
  for (size_t answered = 0; answered < notaries.size(); ++answered) {
    if (const Result<Signature> signature = round.next().as<Signature>())
      told.add(signature->disk, signature->boot);
  }
  return told.missing();
}

}  // namespace ccr::notary
