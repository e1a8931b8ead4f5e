// Workloads' records. listings.cpp has hosts and gateways, events.cpp events, and follower.cpp follows
// changes.
#include "directory/directory.h"

#include <future>

#include "directory/etcd.h"
#include "directory/host_lists.h"
#include "directory/keys.h"
#include "directory/proofs.h"

namespace ccr::directory {
namespace {

using protocol::Lookup;
using protocol::Record;
using protocol::Spec;
using protocol::WorkloadId;

constexpr int kMaxCreateRaces = 5;
constexpr size_t kRecordsPerThread = 200;

std::string order_of(WorkloadId id, uint64_t version) { return fmt::format("{:016x}-{:020}", id, version); }

std::string order_of(WorkloadId id, protocol::GenerationId generation, uint64_t version) {
  return fmt::format("{}-{:020}", order_of(id, generation), version);
}

// These hold if the record under that name has this id, and a version or a rank below the limit. Values sort
// by their format first, so the one is for a record without notaries, and the other for a record with them.
std::vector<Json> is_version_below(const Spec& spec, uint64_t limit) {
  const std::string key = keys::kWorkloads + spec.name;
  return {txn::value_above(key, value_prefix(order_of(spec.id, 0))),
          txn::value_below(key, value_prefix(order_of(spec.id, limit)))};
}
std::vector<Json> is_rank_below(const Spec& spec, uint64_t format, protocol::GenerationId generation,
                                uint64_t version) {
  const std::string key = keys::kWorkloads + spec.name;
  return {txn::value_above(key, value_prefix(order_of(spec.id, 0, 0), format)),
          txn::value_below(key, value_prefix(order_of(spec.id, generation, version), format))};
}

uint64_t format_of(const Record& record) {
  return record.has_notaries() ? directory::format_of(record.spec) : kFormat;
}
std::string order_of(const Record& record) {
  return record.has_notaries() ? order_of(record.spec.id, generation_of(record), record.version)
                               : order_of(record.spec.id, record.version);
}

Json mark_changed() { return txn::put(keys::kChanged, encode_value(nullptr)); }

std::vector<Json> lookup_reads(const std::string& name, WorkloadId id) {
  return {txn::get(keys::kWorkloads + name), txn::get(keys::tombstone(id)), txn::get_prefix(keys::floors(id)),
          txn::get(keys::kRestored)};
}

// For Lookup::revision.
int64_t revision_of(const KeyValue& record, const Range& restore) {
  return record.revision < restore.revision() ? -restore.revision() : record.revision;
}

// Each does nothing if another workload has it by now.
Json erase_record(const Spec& spec) {
  std::vector<Json> erase(1, txn::erase(keys::kWorkloads + spec.name));
  if (!spec.rack.empty()) erase.push_back(txn::erase(keys::rack_records(spec.rack) + spec.name));
  Json erasure = txn::nested({is_version_below(spec, UINT64_MAX), erase});
  for (const uint64_t format : {kNotarisedFormat, kAddressFormat})
    erasure = txn::nested(
        {is_rank_below(spec, format, UINT64_MAX, UINT64_MAX), erase, std::vector<Json>(1, erasure)});
  return erasure;
}
Json erase_claims(const Spec& spec) {
  std::vector<Json> erasures;
  for (const std::string& claim : keys::claims(spec))
    erasures.push_back(txn::nested({{txn::value_is(claim, owner_value(spec))}, {txn::erase(claim)}}));
  return txn::nested({.then = std::move(erasures)});
}

std::vector<Json> put_record(const Secret& secret, const Record& record) {
  const Spec& spec = record.spec;
  const std::string value = with_proof(secret, encode_value(record, order_of(record), format_of(record)));
  std::vector<Json> puts{txn::put(keys::kWorkloads + spec.name, value), mark_changed()};
  if (!spec.rack.empty()) puts.push_back(txn::put(keys::rack_records(spec.rack) + spec.name, value));
  return puts;
}

Txn claims_write(const Spec& spec) {
  Txn write;
  for (const std::string& claim : keys::claims(spec))
    write.then.push_back(txn::put(claim, owner_value(spec)));
  return write;
}

// Adds the record to what `write` writes, and ends with lookup_reads() either way.
Txn record_write(const Secret& secret, const Record& record, Txn write) {
  const std::vector<Json> reads = lookup_reads(record.spec.name, record.spec.id);
  std::ranges::move(put_record(secret, record), std::back_inserter(write.then));
  write.otherwise = reads;
  write.then.insert(write.then.end(), reads.begin(), reads.end());
  return write;
}

Result<Lookup> decode_found(const Secret& secret, const KeyValue& entry, const Range& restore) {
  return Lookup{.record = CCR_TRY(decode_record(entry)),
                .revision = revision_of(entry, restore),
                .lacks_proof = lacks_proof(secret, entry.value)};
}

// A fleet's take a third of a second on one core.
std::vector<Result<Lookup>> decode_all(const Secret& secret, const std::vector<KeyValue>& entries,
                                       const Range& restore) {
  std::vector<Result<Lookup>> decoded(entries.size());
  const auto decode_from = [&](size_t first) {
    for (size_t index = first; index < std::min(first + kRecordsPerThread, entries.size()); ++index)
      decoded[index] = decode_found(secret, entries[index], restore);
  };
  std::vector<std::future<void>> others;
  for (size_t first = kRecordsPerThread; first < entries.size(); first += kRecordsPerThread)
    others.push_back(std::async(decode_from, first));
  decode_from(0);
  for (std::future<void>& other : others) other.get();
  return decoded;
}

Result<Lookup> decode_lookup(const Secret& secret, const TxnResult& result, WorkloadId id) {
  if (result.ranges[1].first() != nullptr) return Lookup{.state = Lookup::State::kDeleted};
  if (result.ranges[0].first() == nullptr) return Lookup{.state = Lookup::State::kMissing};
  Lookup lookup = CCR_TRY(decode_found(secret, *result.ranges[0].first(), result.ranges[3]));
  if (lookup.record.spec.id != id) return Lookup{.state = Lookup::State::kMissing};
  for (const KeyValue& entry : result.ranges[2].entries) {
    if (entry.key != keys::floor(id, lookup.record.generation)) continue;
    lookup.floor = CCR_TRY(decode_value<uint64_t>(entry));
  }
  return lookup;
}

// `call` ends with lookup_reads().
Result<Lookup> look_up_by(Etcd& etcd, const Secret& secret, const std::string& name, WorkloadId id,
                          const std::function<Result<TxnResult>()>& call) {
  return decode_lookup(secret, CCR_TRY(etcd.unless_restored(call, lookup_reads(name, id))), id);
}

Result<Lookup> write_if_unchanged(Etcd& etcd, const Secret& secret, const Record& record, int64_t revision,
                                  Txn also) {
  const Spec& spec = record.spec;
  std::ranges::move(is_unchanged(spec.name, revision), std::back_inserter(also.when));
  const Txn write = record_write(secret, record, std::move(also));
  return look_up_by(etcd, secret, spec.name, spec.id, [&] { return etcd.commit(write, Urgency::kFailover); });
}

// Revisions start again when etcd is rebuilt, so a stale one could match by chance. Versions do not.
// A record without notaries never replaces one that has them.
Result<Lookup> write_over(Etcd& etcd, const Secret& secret, const Record& record, int64_t revision,
                          uint64_t version_limit, const Txn& also = {}) {
  const Spec& spec = record.spec;
  const auto write_if = [&](std::vector<Json> conditions) {
    conditions.insert(conditions.end(), also.when.begin(), also.when.end());
    return write_if_unchanged(etcd, secret, record, revision, {std::move(conditions), also.then});
  };
  if (!record.has_notaries()) return write_if(is_version_below(spec, version_limit));
  const auto write_over_format = [&](uint64_t format) {
    return write_if(is_rank_below(spec, format, generation_of(record), version_limit));
  };
  Lookup stored = CCR_TRY(write_over_format(format_of(record)));
  // `ccr set` with --survive or --address changes the format.
  if (stored.revision == revision && stored.record.has_notaries() &&
      format_of(stored.record) != format_of(record))
    return write_over_format(format_of(stored.record));
  if (stored.revision != revision || stored.record.has_notaries()) return stored;
  const bool was_forced_since = generation_of(record) > generation_of(stored.record);
  return write_if(is_version_below(spec, was_forced_since ? UINT64_MAX : version_limit));
}

// The records, and then the mark of a restore.
Result<TxnResult> read_records(Etcd& etcd, Json records) {
  const std::vector<Json> reads{std::move(records), txn::get(keys::kRestored)};
  return etcd.unless_restored([&] { return etcd.read(reads); }, reads);
}

tl::unexpected<Error> taken(std::string message) { return tl::unexpected(Error{std::move(message), EEXIST}); }

Result<> check_claim(const Spec& spec, size_t index, const Range& claim) {
  if (claim.first() == nullptr || claim.first()->value == owner_value(spec)) return {};
  const std::string owner = CCR_TRY(decode_value<std::string>(*claim.first()));
  return taken(fmt::format("{} belongs to the workload {}", spec.claims()[index], owner));
}

// Conditions that hold until one of its claims changes hands.
Result<std::vector<Json>> while_unclaimed(Etcd& etcd, const Spec& spec) {
  const std::vector<std::string> claims = keys::claims(spec);
  std::vector<Json> steps(claims.size());
  std::ranges::transform(claims, steps.begin(), txn::get);
  const TxnResult result = CCR_TRY(etcd.read(steps));
  for (size_t index = 0; index < claims.size(); ++index) {
    CCR_TRY(check_claim(spec, index, result.ranges[index]));
    steps[index] = txn::revision_is(claims[index], result.ranges[index].revision());
  }
  return steps;
}

}  // namespace

std::string owner_value(const Spec& spec) { return encode_value(spec.name, order_of(spec.id, 0)); }

std::vector<Json> is_unchanged(const std::string& name, int64_t revision) {
  const std::string key = keys::kWorkloads + name;
  if (revision < 0)
    return {txn::revision_is(keys::kRestored, -revision), txn::revision_below(key, -revision)};
  return {txn::revision_is(key, revision), txn::revision_below(keys::kRestored, revision)};
}

// Missing fields get defaults, so nearly any object would pass for a record. One with a wrong order must not
// be sealed, since no swap could replace it.
Result<Record> decode_record(const KeyValue& entry) {
  Record record = CCR_TRY(decode_value<Record>(entry));
  if (record.spec.id == 0 || entry.key != keys::kWorkloads + record.spec.name)
    return fail("cannot read {} in etcd: it is not that workload's record", entry.key);
  if (record.has_notaries() && !entry.value.starts_with(value_prefix(order_of(record), format_of(record))))
    return fail("cannot read {} in etcd: its format and order do not match the record", entry.key);
  return record;
}

Result<std::unique_ptr<Directory>> Directory::open(const Config& config,
                                                   std::optional<net::Security> secret) {
  std::unique_ptr<Etcd> etcd = CCR_TRY(Etcd::open(config));
  std::unique_ptr<Directory> directory(new Directory(std::move(etcd)));
  directory->secret_ = std::move(secret);
  return directory;
}

Directory::Directory(std::unique_ptr<Etcd> etcd)
    : etcd_(std::move(etcd)), host_lists_(std::make_unique<HostLists>(*etcd_)), place_in_line_(random_id()) {}
Directory::~Directory() = default;

Result<Lookup> Directory::lookup(const std::string& name, WorkloadId id) {
  return look_up_by(*etcd_, secret_, name, id,
                    [&] { return etcd_->read(lookup_reads(name, id), Urgency::kFailover); });
}

Result<Lookup> Directory::lookup_if_writable(const std::string& name, WorkloadId id) {
  const Duration slack = etcd_->stretch(WriteProof::kInterval) - WriteProof::kInterval;  // a Contact has none
  return look_up_by(*etcd_, secret_, name, id, [&] {
    return etcd_->read_if_writable(lookup_reads(name, id), Urgency::kFailover, slack);
  });
}

Result<Lookup> Directory::swap(const Record& record, int64_t expected_revision) {
  return write_over(*etcd_, secret_, record, expected_revision, record.version);
}

Result<Lookup> Directory::swap_and_claim(const Record& record, int64_t expected_revision) {
  Txn claims = claims_write(record.spec);
  claims.when = CCR_TRY(while_unclaimed(*etcd_, record.spec));
  return write_over(*etcd_, secret_, record, expected_revision, record.version, claims);
}

Result<Lookup> Directory::put_back(const Record& sealed, int64_t expected_revision) {
  return write_over(*etcd_, secret_, sealed, expected_revision, sealed.version + 1,
                    claims_write(sealed.spec));
}

Result<Lookup> Directory::put_over_unproven(const Record& held, int64_t expected_revision) {
  return write_if_unchanged(*etcd_, secret_, held, expected_revision, claims_write(held.spec));
}

Result<Lookup> Directory::replace(const UnreadableRecord& damaged, const Record& record) {
  const Spec& spec = record.spec;
  if (damaged.is_newer) return fail("{}", damaged.problem);
  // The port's key tells this workload from a namesake that was deleted.
  const Txn write = record_write(secret_, record,
                                 {{txn::revision_is(keys::kWorkloads + spec.name, damaged.revision),
                                   txn::value_is(keys::claims(spec).front(), owner_value(spec))}});
  return decode_lookup(secret_, CCR_TRY(etcd_->commit(write)), spec.id);
}

Result<Lookup> Directory::create(const Record& record) { return insert(record, record.primary.host); }
Result<Lookup> Directory::put_back_lost(const Record& record) { return insert(record, ""); }

Result<Lookup> Directory::insert(const Record& record, const std::string& unless_draining) {
  const Spec& spec = record.spec;
  Txn write = record_write(secret_, record, claims_write(spec));
  const std::vector<std::string> claims = keys::claims(spec);
  const std::string draining = keys::kDraining + unless_draining;
  write.otherwise.push_back(txn::get(draining));
  for (const std::string& claim : claims) {
    write.when.push_back(txn::revision_is(claim, 0));
    write.otherwise.push_back(txn::get(claim));
  }
  for (const std::string& key : {keys::kWorkloads + spec.name, keys::tombstone(spec.id), draining})
    write.when.push_back(txn::revision_is(key, 0));
  write.then.push_back(txn::erase(keys::set_aside(spec.id)));
  write.then.push_back(txn::erase(keys::claimant(spec.id)));
  for (int race = 0; race < kMaxCreateRaces; ++race) {
    const TxnResult result = CCR_TRY(etcd_->commit(write));
    Lookup lookup = CCR_TRY(decode_lookup(secret_, result, spec.id));
    if (lookup.state == Lookup::State::kFound) return lookup;
    if (lookup.state == Lookup::State::kDeleted) return taken(spec.name + " has been deleted");
    if (result.ranges[0].first() != nullptr)
      return taken("a workload named " + spec.name + " exists already");
    const std::span<const Range> owners = std::span(result.ranges).last(claims.size());
    for (size_t index = 0; index < claims.size(); ++index) {
      CCR_TRY(check_claim(spec, index, owners[index]));
      // Perhaps only the record was lost, and the port is still this workload's.
      write.when[index] = txn::revision_is(claims[index], owners[index].revision());
    }
    if (result.ranges.rbegin()[std::ssize(claims)].first() != nullptr)
      return tl::unexpected(Error{record.primary.host + " is being drained", EAGAIN});
  }
  return fail("{} keeps changing hands", spec.claims().front());
}

Result<bool> Directory::remove(const Spec& spec, std::optional<int64_t> revision) {
  Txn write{.then = {txn::put(keys::tombstone(spec.id), encode_value(spec.name)),
                     txn::erase_prefix(keys::floors(spec.id)), txn::erase(keys::files(spec.id)),
                     erase_record(spec), erase_claims(spec), mark_changed()}};
  if (secret_) {
    const net::Signature signature = secret_->sign(as_bytes(keys::tombstone(spec.id)));
    write.then.push_back(txn::put(keys::signature(spec.id), encode_value(signature)));
  }
  if (revision) write.when = is_unchanged(spec.name, *revision);
  return CCR_TRY(etcd_->commit(write)).succeeded;
}

Result<> Directory::set_aside(const Spec& spec) {
  CCR_TRY(etcd_->commit({.then = {txn::put(keys::set_aside(spec.id), encode_value(spec.name)),
                                  erase_record(spec), erase_claims(spec), mark_changed()}}));
  return {};
}

Result<> Directory::raise_floor(WorkloadId id, uint64_t generation, uint64_t progress) {
  const std::string key = keys::floor(id, generation);
  const std::string order = fmt::format("{:020}", progress);
  const Txn raise{.when = {txn::value_above(key, value_prefix(order))},
                  .otherwise = {txn::put(key, encode_value(progress, order))}};
  CCR_TRY(etcd_->commit({{txn::revision_is(keys::tombstone(id), 0)}, {txn::nested(raise)}}));
  return {};
}

Result<std::optional<Lookup>> Directory::find(const std::string& name) {
  const TxnResult result = CCR_TRY(read_records(*etcd_, txn::get(keys::kWorkloads + name)));
  if (result.ranges[0].first() == nullptr) return std::nullopt;
  return CCR_TRY(decode_found(secret_, *result.ranges[0].first(), result.ranges[1]));
}

Result<bool> Directory::is_deleted(WorkloadId id) {
  const TxnResult result = CCR_TRY(etcd_->read({txn::get(keys::tombstone(id))}));
  return result.ranges[0].first() != nullptr;
}

Result<bool> Directory::is_deleted_with_secret(WorkloadId id) {
  const TxnResult result = CCR_TRY(etcd_->read({txn::get(keys::signature(id))}));
  if (!secret_ || result.ranges[0].first() == nullptr) return false;
  const Result<net::Signature> signature = decode_value<net::Signature>(*result.ranges[0].first());
  return signature && secret_->accepts(as_bytes(keys::tombstone(id)), *signature);
}

Result<> Directory::check_unclaimed(const Spec& spec) {
  CCR_TRY(while_unclaimed(*etcd_, spec));
  return {};
}

Result<Listing> Directory::list_each() {
  const TxnResult result = CCR_TRY(read_records(*etcd_, txn::get_prefix(keys::kWorkloads)));
  const std::vector<KeyValue>& entries = result.ranges[0].entries;
  std::vector<Result<Lookup>> decoded = decode_all(secret_, entries, result.ranges[1]);
  Listing listing;
  for (size_t index = 0; index < entries.size(); ++index) {
    const KeyValue& entry = entries[index];
    if (Result<Lookup>& found = decoded[index]) {
      listing.readable.push_back(std::move(*found));
    } else {
      listing.unreadable.push_back({entry.key.substr(keys::kWorkloads.size()), found.error().message,
                                    found.error().code == EPROTONOSUPPORT, entry.revision});
    }
  }
  return listing;
}

Result<std::vector<Lookup>> Directory::list() {
  Listing listing = CCR_TRY(list_each());
  if (!listing.unreadable.empty()) return fail("{}", listing.unreadable[0].problem);
  return std::move(listing.readable);
}

}  // namespace ccr::directory
