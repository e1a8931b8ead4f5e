// What a Roster learns of disks and racks from the hosts themselves.
#include <future>

#include "notary/roster.h"

namespace ccr::notary {
namespace {

using directory::HostInfo;

constexpr Duration kWordLasts = 15s;  // an entry outlasts its process by 5 s, or 7 s if etcd has restarted

}  // namespace

void Roster::listen_to(const protocol::Record& record) {
  for (const protocol::Member& member : record.members()) hear(member.address);
}

// The sighting is read under the mutex, so that an older one never follows a newer.
bool Roster::hear(const std::string& address) {
  const std::lock_guard lock(mutex_);
  const auto [state, presence] = links_.sighting(address);
  if (state != Sighting::State::kAnswers || !presence.housing) return false;
  take_word(presence.self, *presence.housing);
  return true;
}

Result<bool> Roster::ask_housing(const std::string& address) {
  const auto answer = std::make_shared<std::promise<Result<Reply::Body>>>();
  std::future<Result<Reply::Body>> awaited = answer->get_future();
  links_.ask(address, Beat{}, kAnswerLimit, [answer](Result<Reply::Body> reply) {
    if (!reply || !std::holds_alternative<Held>(*reply)) answer->set_value(std::move(reply));
  });
  const Reply::Body reply = CCR_TRY(awaited.get());
  const auto* presence = std::get_if<Presence>(&reply);
  if (presence == nullptr) return fail("{} did not say who it is", address);
  if (hear(address)) return true;
  const std::lock_guard lock(mutex_);
  const HostInfo* entry = listing_->find(presence->self.host);
  if (entry == nullptr || entry->boot != presence->self.boot) return false;
  take_word(presence->self, Housing::of(*entry));
  return true;
}

void Roster::believe(HostInfo report) {
  if (tracks_disks_) complete_(report);
  const std::lock_guard lock(mutex_);
  take_word({report.name, report.address, report.disk, report.boot}, Housing::of(report));
}

void Roster::take_word(const protocol::Notary& speaker, const Housing& housing) {
  if (!tracks_disks_) return;
  const Time now = Clock::now();
  std::erase_if(words_, [&](const auto& one) { return now - one.second.heard > kWordLasts; });
  const auto last = words_.find(speaker.host);
  const HostInfo* entry = listing_->find(speaker.host);
  const bool is_known = last != words_.end() && last->second.housing == housing;
  const bool is_listed = last == words_.end() && entry != nullptr && Housing::of(*entry) == housing &&
                         listing_->shared_disks.rack_of(speaker.host) == housing.rack;
  words_[speaker.host] = {speaker, housing, now};
  if (is_known || is_listed) return;
  Listing next = *listing_;
  learn_housing(next, with_words(next.hosts), {});
  listing_ = std::make_shared<const Listing>(std::move(next));
  ++listings_;
}

std::vector<HostInfo> Roster::with_words(std::vector<HostInfo> hosts) const {
  const Time now = Clock::now();
  for (const auto& [name, word] : words_) {
    if (now - word.heard > kWordLasts) continue;
    auto host = std::ranges::find(hosts, name, &HostInfo::name);
    if (host == hosts.end()) host = hosts.insert(host, {.name = name, .roles = {protocol::Role::kWitness}});
    host->address = word.speaker.address;
    host->boot = word.speaker.boot;
    word.housing.put_in(*host);
  }
  return hosts;
}

// A host that is in neither the listing nor a word keeps its rack: it would have had to restart to move.
void Roster::learn_housing(Listing& listing, const std::vector<HostInfo>& hosts,
                           const std::vector<HostInfo>& answered) {
  const auto& known_racks = listing.shared_disks.racks;
  auto racks = known_racks ? *known_racks : protocol::SharedDisks::Racks();
  for (const HostInfo& host : hosts) racks[host.name] = Housing::of(host).rack;
  listing.disks.learn(hosts, answered);
  listing.shared_disks = listing.disks.shared_disks(hosts);
  listing.shared_disks.racks = std::make_shared<const protocol::SharedDisks::Racks>(std::move(racks));
  listing.lacks_answers = !listing.disks.hosts_to_ask(hosts).empty();
}

}  // namespace ccr::notary
