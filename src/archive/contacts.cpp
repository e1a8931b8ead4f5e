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

class Messenger {
 public:
  Messenger(const net::Security& security, std::string url, uint64_t claims, std::stop_token stop)
      : security_(security), url_(std::move(url)), claims_(claims), stop_(std::move(stop)) {}

  // The workload may have moved since, so it goes on to the hosts that those name.
  Result<> tell(protocol::WorkloadId workload, Addresses next) const {
    for (Addresses told; !next.empty();
         std::erase_if(next, [&](const auto& one) { return told.contains(one); })) {
      std::vector<std::future<Addresses>> answers;
      for (const std::string& address : std::exchange(next, {})) {
        told.insert(address);
        answers.push_back(CCR_TRY(start_async([=, this] { return tell_host(workload, address); })));
      }
      for (std::future<Addresses>& answer : answers) next.merge(answer.get());
    }
    return {};
  }

 private:
  Addresses tell_host(protocol::WorkloadId workload, const std::string& address) const {
    const Result<control::HostReport> report = control::Client(security_, address, stop_).report(workload);
    if (!report) return {};
    Addresses named;
    for (const control::CopyReport& copy : report->copies) {
      named.merge(contacts_in(copy.record));
      if (copy.member.role != protocol::Role::kWitness)
        std::ignore = Feed(security_, copy.member, url_).report({.claims = claims_, .is_replaced = true});
    }
    return named;
  }

  const net::Security& security_;
  const std::string url_;
  const uint64_t claims_;
  const std::stop_token stop_;
};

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
  const Messenger messenger(security, archive.url(), last.claims, stop);
  Result<> outcome;
  for (const protocol::WorkloadId workload : last.former_owners) {
    Result<> told =
        last_contacts(archive, workload).and_then(std::bind_front(&Messenger::tell, &messenger, workload));
    if (outcome) outcome = std::move(told);
  }
  return outcome;
}

}  // namespace ccr::archive
