#include "directory/claims.h"

#include "base/stop.h"
#include "directory/etcd.h"
#include "directory/keys.h"

namespace ccr::directory {
namespace {

using protocol::Lookup;
using protocol::Spec;

constexpr std::chrono::seconds kReservationLife = 5s;
constexpr Duration kRenewalInterval = 1s;

Result<Spec> owner_of(const KeyValue& claim) {
  Spec owner{.name = CCR_TRY(decode_value<std::string>(claim))};
  return reading_json(claim.key + " in etcd", [&]() -> Result<Spec> {
    owner.id = std::strtoull(Json::parse(claim.value).value("order", "").c_str(), nullptr, 16);
    return owner;
  });
}

bool is_in_force(const Lookup& lookup) { return lookup.state == Lookup::State::kFound && lookup.is_latest; }

}  // namespace

Reservation::~Reservation() {
  if (renewer_.joinable()) std::ignore = directory_.etcd().revoke_lease(lease_);
}

Result<> Reservation::take(const Spec& spec) {
  Etcd& etcd = directory_.etcd();
  CCR_TRY(etcd.grant_lease(lease_, kReservationLife));
  renewer_ = std::jthread([&etcd, lease = lease_](const std::stop_token& stop) {
    while (sleep_unless_stopped(kRenewalInterval, stop)) std::ignore = etcd.renew_lease(lease);
  });
  const std::string own = owner_value(spec);
  for (const std::string& key : keys::claims(spec)) {
    // An earlier command may have left it behind.
    if (CCR_TRY(etcd.commit({{txn::value_is(key, own)}, {txn::put(key, own, lease_)}})).succeeded) continue;
    if (CCR_TRY(etcd.commit({{txn::revision_is(key, 0)}, {txn::put(key, own, lease_)}})).succeeded) continue;
    CCR_TRY(directory_.check_unclaimed(spec));
    return fail("{} keeps changing hands", spec.claims().front());
  }
  return {};
}

Result<std::vector<Claim>> claims_in_the_way(Directory& directory, const Spec& spec) {
  const std::vector<std::string> wanted = keys::claims(spec);
  std::vector<Json> reads(wanted.size());
  std::ranges::transform(wanted, reads.begin(), txn::get);
  const TxnResult result = CCR_TRY(directory.etcd().read(std::move(reads)));
  std::vector<Claim> claims;
  for (size_t index = 0; index < wanted.size(); ++index) {
    const KeyValue* claim = result.ranges[index].first();
    if (claim == nullptr || claim->value == owner_value(spec)) continue;
    Spec owner = CCR_TRY(owner_of(*claim));
    claims.push_back(
        {spec.claims()[index], std::move(owner), claim->key, claim->revision, claim->lease != 0});
  }
  return claims;
}

Result<> drop_if_void(Directory& directory, const Claim& claim, const Lookup& owner) {
  Txn drop{.then = {txn::erase(claim.key)}};
  if (owner.state == Lookup::State::kMissing) {
    drop.when.push_back(txn::value_is(keys::set_aside(claim.owner.id), encode_value(claim.owner.name)));
  } else if (owner.state != Lookup::State::kDeleted) {
    if (claim.is_leased || !is_in_force(owner) ||
        std::ranges::count(keys::claims(owner.record.spec), claim.key) > 0)
      return {};
    drop.when = is_unchanged(claim.owner.name, owner.revision);
  }
  drop.when.push_back(txn::revision_is(claim.key, claim.revision));
  CCR_TRY(directory.etcd().commit(drop));
  return {};
}

Result<> tidy_claims(Directory& directory, const Spec& workload, const Lookup& sealed) {
  const TxnResult all =
      CCR_TRY(directory.etcd().read({txn::get_prefix(keys::kAddresses), txn::get_prefix(keys::kPorts)}));
  const std::string own = owner_value(workload);
  std::map<std::string, int64_t> leased;  // and their revisions
  for (const Range& range : all.ranges) {
    for (const KeyValue& claim : range.entries) {
      if (claim.value != own) continue;
      if (claim.lease != 0) leased[claim.key] = claim.revision;
      CCR_TRY(drop_if_void(directory, {"", workload, claim.key, claim.revision, claim.lease != 0}, sealed));
    }
  }
  if (!is_in_force(sealed)) return {};
  Txn write{.when = is_unchanged(workload.name, sealed.revision)};
  for (const std::string& key : keys::claims(sealed.record.spec))
    write.then.push_back(txn::nested({{txn::revision_is(key, leased[key])}, {txn::put(key, own)}}));
  CCR_TRY(directory.etcd().commit(write));
  return {};
}

}  // namespace ccr::directory
