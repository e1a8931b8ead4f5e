#include "notary/provenance.h"

#include <spdlog/spdlog.h>

#include <set>
#include <thread>

#include "notary/round.h"

namespace ccr::notary {
namespace {

using protocol::Lookup;
using protocol::Notary;
using protocol::Record;

// For an author of 0.6.0 to reach a notary. To a slower one it only looks as if etcd had lost its swap.
constexpr Duration kGrace = 500ms;
constexpr Duration kAskAgainAfter = 5ms;
constexpr int kMaxRounds = 8;

// Asks what the notaries hold: those that the doubted record names, and those of each record that turns up.
class Inquiry {
 public:
  Inquiry(const Inquirer& inquirer, const Record& doubted, const Record& known)
      : inquirer_(inquirer), doubted_(doubted), round_(inquirer.links, inquirer.patience) {
    ask(doubted.sealers);
    ask(doubted.notaries);
    consider(known);
    for (const Time grace = Clock::now() + kGrace; unanswered_ > 0 && !is_settled();)
      take(round_.next(), grace);
  }

  bool is_held() const { return is_held_; }
  bool is_deleted() const { return is_deleted_; }
  const std::optional<Record>& latest() const { return latest_; }
  bool is_outdated() const { return latest_ && rank_of(*latest_) > rank_of(doubted_); }
  Result<> check_secret() const { return answered_.empty() ? secret_ : Result<>(); }

  protocol::Tally tally(const std::vector<Notary>& notaries) const {
    protocol::Tally tally(notaries);
    for (const auto& [disk, boot] : answered_) tally.add(disk, boot);
    return tally;
  }

 private:
  bool is_settled() const { return is_held_ || is_deleted_ || is_outdated(); }

  void ask(const std::vector<Notary>& notaries) {
    for (const Notary& notary : notaries) {
      if (const auto [address, is_new] = asked_.insert(inquirer_.address_of(notary)); is_new)
        ask_at(*address);
    }
  }

  void ask_at(const std::string& address) {
    round_.ask(address, Query{doubted_.spec.id});
    ++unanswered_;
  }

  void consider(const Record& record) {
    is_held_ |= record == doubted_;
    if (!record.has_notaries() || (latest_ && rank_of(*latest_) >= rank_of(record))) return;
    latest_ = record;
    ask(record.notaries);
  }

  void take(const Round::Arrival& arrival, Time grace) {
    if (const Result<Held> held = arrival.as<Held>()) {
      is_deleted_ |= held->entry.is_deleted;
      if (held->entry.record) consider(*held->entry.record);
      return;
    }
    --unanswered_;
    const Result<Presence> presence = arrival.as<Presence>();
    if (!presence && presence.error().code == EKEYREJECTED) secret_ = tl::unexpected(presence.error());
    if (!presence) return;
    // A notary's first answer is taken at once, since the next in line may end the inquiry.
    if (!answered_.emplace(presence->self.disk, presence->self.boot).second && Clock::now() < grace)
      std::this_thread::sleep_for(kAskAgainAfter);
    if (Clock::now() < grace) ask_at(arrival.address);
  }

  const Inquirer& inquirer_;
  const Record& doubted_;
  Round round_;
  std::set<std::string> asked_;
  size_t unanswered_ = 0;
  std::set<std::pair<protocol::DiskId, protocol::BootId>> answered_;
  std::optional<Record> latest_;
  bool is_held_ = false;
  bool is_deleted_ = false;
  Result<> secret_;
};

// A Sealing asks nobody to sign a record that the one it knows outranks.
bool is_doubtful(const Lookup& stored, const Record& known) {
  return stored.state == Lookup::State::kFound && stored.lacks_proof && stored.record.has_notaries() &&
         (!known.has_notaries() || rank_of(stored.record) > rank_of(known));
}

// Had anything later than their last record been sealed, every quorum of its notaries would show that. But
// not a forced recovery, of which etcd may be all that tells (N7).
std::vector<std::string> awaited_by(const Inquiry& inquiry, const Record& doubted) {
  if (inquiry.is_outdated()) return {};
  if (const std::optional<Record>& latest = inquiry.latest();
      latest && generation_of(*latest) == generation_of(doubted)) {
    const protocol::Tally tally = inquiry.tally(latest->notaries);
    return tally.is_quorum() ? std::vector<std::string>() : tally.missing();
  }
  std::vector<std::string> hosts = inquiry.tally(doubted.notaries).missing();
  if (hosts.empty()) std::ranges::transform(doubted.notaries, std::back_inserter(hosts), &Notary::host);
  return hosts;
}

}  // namespace

Result<Lookup> check_provenance(const Inquirer& inquirer, Result<Lookup> stored, const Record& known) {
  for (int round = 0; stored && is_doubtful(*stored, known); ++round) {
    if (round == kMaxRounds) return fail("the record keeps changing");
    const Record doubted = stored->record;
    const Inquiry inquiry(inquirer, doubted, known);
    if (inquiry.is_held()) break;
    CCR_TRY(inquiry.check_secret());
    stored->awaited = inquiry.is_deleted() ? std::vector<std::string>() : awaited_by(inquiry, doubted);
    const std::optional<Record>& latest = inquiry.latest();
    if (latest && latest->spec.name != doubted.spec.name)
      return fail("etcd's record of {0} has the id of {1}, and is forged: delete the key /ccr/workloads/{0}",
                  doubted.spec.name, latest->spec.name);
    if (inquiry.is_deleted() || !stored->awaited.empty() || !latest) {
      stored->state = inquiry.is_deleted() ? Lookup::State::kDeleted : Lookup::State::kUnsealed;
      break;
    }
    if (!inquiry.is_outdated()) {
      spdlog::warn("{}: etcd has a record that no notary knows, with no proof of the secret; it is replaced",
                   doubted.spec.name);
    }
    stored = inquirer.directory.put_over_unproven(*latest, stored->revision);
  }
  return stored;
}

}  // namespace ccr::notary
