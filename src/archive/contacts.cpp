#include "archive/contacts.h"

#include <ranges>

#include "archive/feed.h"
#include "base/json.h"
#include "base/thread.h"
#include "control/client.h"

namespace ccr::archive {
namespace {

using Addresses = std::set<std::string>;

std::string folder_of(protocol::WorkloadId workload) { return fmt::format("hosts/{:016x}/", workload); }

Result<Addresses> read_addresses(const Archive& archive, const std::string& name) {
  const Digested object = CCR_TRY(archive.get(name));
  const Json json = CCR_TRY(net::decode_json(object.bytes.view()));
  return reading_json(name, [&]() -> Result<Addresses> { return json.get<Addresses>(); });
}

// Older ones stand in for those that cannot be read. 0.5.0 stored none.
Result<Addresses> last_contacts(const Archive& archive, protocol::WorkloadId workload) {
  const auto listed = CCR_TRY(archive.stamps(folder_of(workload), folder_of(workload) + "~"));
  Result<Addresses> addresses;
  for (const auto& [name, stamp] : std::views::reverse(listed)) {
    addresses = read_addresses(archive, name);
    if (addresses) break;
  }
  return addresses;
}

using Copies = std::vector<control::CopyReport>;

struct Answers {
  Copies copies;
  std::vector<ClaimNews> news;

  std::vector<ClaimNews> open_claims() const {
    ClaimLedger ledger;
    for (const ClaimNews& one : news) ledger.note(one, ClaimLedger::Source::kHost);
    std::vector<ClaimNews> open = ledger.all();
    std::erase_if(open, std::not_fn(&ClaimNews::is_replaced));
    return open;
  }
};

// Tells each host the news, if there is any, and returns what those that answer have.
class Messenger {
 public:
  Messenger(const net::Security& security, std::vector<ClaimNews> news, std::stop_token stop)
      : security_(security), news_(std::move(news)), stop_(std::move(stop)) {}

  // The workload may have moved since, so it goes on to the hosts that those name.
  Result<Answers> visit(protocol::WorkloadId workload, Addresses next) const {
    Answers all;
    for (Addresses seen; !next.empty();
         std::erase_if(next, [&](const auto& one) { return seen.contains(one); })) {
      std::vector<std::future<Answers>> answers;
      for (const std::string& address : std::exchange(next, {})) {
        seen.insert(address);
        answers.push_back(CCR_TRY(start_async([=, this] { return visit_host(workload, address); })));
      }
      for (std::future<Answers>& answer : answers) {
        Answers host = answer.get();
        std::ranges::move(host.news, std::back_inserter(all.news));
        for (control::CopyReport& copy : host.copies) {
          next.merge(contacts_in(copy.record));
          all.copies.push_back(std::move(copy));
        }
      }
    }
    return all;
  }

 private:
  Answers visit_host(protocol::WorkloadId workload, const std::string& address) const {
    const Result<control::HostReport> report = control::Client(security_, address, stop_).report(workload);
    if (!report) return {};
    const Result<std::vector<ClaimNews>> known =
        Feed(security_, {.address = address}, "").trade_claims(workload, news_, true);
    if (known || news_.empty()) return {report->copies, known.value_or(std::vector<ClaimNews>())};
    for (const control::CopyReport& copy : report->copies) {  // as 0.6.0 takes it
      const ClaimNews& last = news_.back();
      std::ignore = Feed(security_, copy.member, last.url)
                        .report({.claims = last.claims, .is_replaced = last.is_replaced});
    }
    return {report->copies, {}};
  }

  const net::Security& security_;
  const std::vector<ClaimNews> news_;
  const std::stop_token stop_;
};

Addresses all_contacts(const Archive& archive, const protocol::Record& record) {
  Addresses addresses = last_contacts(archive, record.spec.id).value_or(Addresses());
  addresses.merge(contacts_in(record));
  return addresses;
}

}  // namespace

Addresses contacts_in(const protocol::Record& record) {
  Addresses addresses;
  for (const protocol::Member& member : record.members()) addresses.insert(member.address);
  for (const protocol::Notary& notary : record.notaries) addresses.insert(notary.address);
  return addresses;
}

Result<> store_contacts(const Archive& archive, const protocol::Record& record) {
  const std::string name =
      fmt::format("{}{:020}-{:020}", folder_of(record.spec.id), generation_of(record), record.version);
  const Result<Digest> written = archive.write(name, as_bytes(json_text(contacts_in(record))));
  if (!written && written.error().code != EEXIST) return tl::unexpected(written.error());
  return {};
}

Result<> tell_former_owners(const Archive& archive, const net::Security& security,
                            const std::stop_token& stop) {
  const LogHeader last = CCR_TRY(archive.last_readable()).header;
  const Messenger messenger(security, {ClaimNews{archive.url(), last.claims, true}}, stop);
  Result<> outcome;
  for (const protocol::WorkloadId workload : last.former_owners) {
    if (workload == last.owner) continue;
    const Result<Answers> told =
        last_contacts(archive, workload).and_then(std::bind_front(&Messenger::visit, &messenger, workload));
    if (outcome && !told) outcome = tl::unexpected(told.error());
  }
  return outcome;
}

Result<std::vector<ClaimNews>> ask_after_claims(const Archive& archive, const net::Security& security,
                                                const protocol::Record& record) {
  return Messenger(security, {}, {})
      .visit(record.spec.id, all_contacts(archive, record))
      .map(&Answers::open_claims);
}

// Each ends under its own URL, which may be another site's for this store, or another archive's.
Result<> tell_of_take_back(const Archive& archive, const net::Security& security,
                           const protocol::Record& record, uint64_t claims, std::vector<ClaimNews> ended) {
  for (ClaimNews& one : ended) one = {one.url, one.claims + 1};
  ended.push_back({archive.url(), claims});
  CCR_TRY(Messenger(security, std::move(ended), {}).visit(record.spec.id, all_contacts(archive, record)));
  return {};
}

// A later halt has the same look in a record, but the guest has served in between.
Mark judge_mark(const LogHeader& mark, const Copies& copies) {
  Mark verdict = Mark::kUnknown;
  for (const control::CopyReport& copy : copies) {
    const protocol::Record& record = copy.record;
    const bool is_later = mark.halted_at != 0 ? rank_of(record) >= std::pair(mark.generation, mark.halted_at)
                                              : copy.primary.has_value();  // 0.5.0 noted no version
    if (!is_later) continue;
    if (record.handed_over.empty()) return Mark::kHasEnded;
    if (!copy.primary || !mark.halted_progress || generation_of(record) != mark.generation) continue;
    if (copy.progress > *mark.halted_progress) return Mark::kHasEnded;
    const auto follows_it = [&](const control::CopyReport& other) {
      return record.has_replica(other.member.id) && other.term == copy.term;
    };
    if (copy.primary->in_sync || std::ranges::any_of(copies, follows_it)) verdict = Mark::kStands;
  }
  return verdict;
}

Result<Mark> ask_after_mark(const Archive& archive, const LogHeader& mark, const net::Security& security,
                            const std::stop_token& stop) {
  const Addresses addresses = CCR_TRY(last_contacts(archive, mark.workload));
  const Answers answers = CCR_TRY(Messenger(security, {}, stop).visit(mark.workload, addresses));
  const auto is_lost_by_store = [&](const ClaimNews& claim) { return claim.claims > mark.claims; };
  if (std::ranges::any_of(answers.open_claims(), is_lost_by_store)) return Mark::kHasEnded;
  return judge_mark(mark, answers.copies);
}

}  // namespace ccr::archive
