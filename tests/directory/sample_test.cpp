// What earlier versions wrote to etcd must stay readable. etcd-v1 is what `etcdctl get --prefix /ccr/`
// printed after a failover, a guest crash, a drain and a delete. etcd-v1-additions has the fields and keys
// that are new in 0.4.0, but for that of etcd-v1-recoveries. etcd-v2 is a cluster with notaries, after a
// forced recovery and while a witness lags. etcd-v3 is one of three racks, in which `app` has an address,
// publishes, and survives a rack. Never edit a sample: a new format gets a new one.
#include <gtest/gtest.h>

#include <atomic>
#include <fstream>
#include <thread>

#include "directory/dry_runs.h"
#include "directory/etcd.h"
#include "directory/founding.h"
#include "directory/keys.h"
#include "directory/own_drain.h"
#include "directory/registration.h"
#include "protocol/record/legacy.h"
#include "tests/directory/records.h"
#include "tests/directory/test_etcd.h"

namespace ccr::testing {
namespace {

namespace keys = directory::keys;

const std::string kSecret = "the secret of the sample's cluster";
const protocol::Record kGone = record_of("gone", 2, 9002);
const protocol::Record kAside = record_of("aside", 3, 9003);

class EtcdSample : public ::testing::Test {
 protected:
  void load(const std::string& sample) {
    std::ifstream file(CCR_SAMPLES "/" + sample + "/keys.txt");
    for (std::string key, value; std::getline(file, key) && std::getline(file, value);) {
      must(directory_.etcd().commit({.then = {directory::txn::put(key, value)}}));
      stored_[key] = Json::parse(value).at("value");
    }
  }

  // Each field of each value under the prefix was read. Fields may have been added since.
  void expect_whole(const std::string& prefix, const Json& read) {
    Json stored = Json::array();
    for (const auto& [key, value] : stored_) {
      if (key.starts_with(prefix)) stored.push_back(value);
    }
    ASSERT_FALSE(stored.empty()) << prefix;
    for (const Json& change : Json::diff(stored, read)) EXPECT_EQ(change.at("op"), "add") << prefix << change;
  }

  void save() const {
    std::filesystem::create_directory(CCR_SAMPLES "/etcd-new");
    std::ofstream file(CCR_SAMPLES "/etcd-new/keys.txt");
    const directory::TxnResult all = must(directory_.etcd().read({directory::txn::get_prefix("/ccr/")}));
    for (const directory::KeyValue& entry : all.ranges[0].entries)
      file << entry.key << '\n' << entry.value << '\n';
  }

  std::unique_ptr<directory::Directory> with_secret(const std::string& secret) const {
    const Path file = etcd_.folder.write(secret, secret);
    std::filesystem::permissions(file, std::filesystem::perms::owner_read);
    return must(directory::Directory::open(etcd_.config, must(net::Security::load(file))));
  }

  TestEtcd etcd_;
  directory::Directory& directory_ = *etcd_.directory;
  std::map<std::string, Json> stored_;
};

TEST_F(EtcdSample, OpensWhole) {
  load("etcd-v1");
  std::vector<protocol::Record> records;
  for (const protocol::Lookup& listed : must(directory_.list())) {
    const protocol::Spec& spec = listed.record.spec;
    const protocol::Lookup found = must(directory_.lookup(spec.name, spec.id));
    EXPECT_EQ(found.floor, stored_.at(keys::floor(spec.id, found.record.generation)));
    EXPECT_TRUE(error_of(directory_.check_unclaimed({.port = spec.port})).ends_with("workload " + spec.name));
    records.push_back(found.record);
  }
  expect_whole(keys::kWorkloads, records);
  stored_.at(keys::kHosts + "host4")["draining"] = stored_.at(keys::kDraining + "host4");
  expect_whole(keys::kHosts, must(directory_.hosts()));
  expect_whole(keys::kGateways, must(directory_.gateways()));
  expect_whole(keys::kEvents, must(directory_.events("", 1000)));
  EXPECT_EQ(must(directory_.lookup("gone", 0x2683835495708277)).state, protocol::Lookup::State::kDeleted);
}

TEST_F(EtcdSample, ARecordWithNotariesOpensWholeAndCanBeSwapped) {
  load("etcd-v2");
  const protocol::Lookup book = must(directory_.list()).at(0);
  expect_whole(keys::kWorkloads, std::vector{book.record});
  expect_whole(keys::kHosts, must(directory_.hosts()));
  expect_whole(keys::kGateways, must(directory_.gateways()));
  EXPECT_EQ(must(directory_.swap(book.record, book.revision)).revision, book.revision);
  EXPECT_EQ(must(directory_.swap(next_version(book.record), book.revision)).record,
            next_version(book.record));
}

TEST_F(EtcdSample, RecordsWithRacksAndAnAddressOpenWholeAndCanBeSwapped) {
  load("etcd-v3");
  std::vector<protocol::Record> records;
  for (const protocol::Lookup& listed : must(directory_.list())) {
    records.push_back(listed.record);
    const protocol::Record next = next_version(listed.record);
    EXPECT_EQ(must(directory_.swap(next, listed.revision)).record, next);
  }
  expect_whole(keys::kWorkloads, records);
  expect_whole(keys::kRackRecords, records);
  expect_whole(keys::kHosts, must(directory_.hosts()));
  expect_whole(keys::kGateways, must(directory_.gateways()));
  const protocol::Spec& app = records.at(0).spec;
  EXPECT_TRUE(app.survives_rack && !app.publications.empty());
  EXPECT_TRUE(error_of(directory_.check_unclaimed({.address = "10.92.1.1/24"})).ends_with("workload app"));

  for (const protocol::Record& record : records) must(directory_.remove(record.spec));
  const Json copies = directory::txn::get_prefix(keys::kRackRecords);
  EXPECT_TRUE(must(directory_.etcd().read({copies})).ranges.at(0).entries.empty());
}

TEST_F(EtcdSample, AProofHoldsUnderItsOwnSecretAlone) {
  load("etcd-v3-proof");
  EXPECT_TRUE(must(is_founded(directory_)));
  EXPECT_TRUE(must(directory::OwnDrain(directory_, "host1", {}).read()));
  const protocol::Lookup book = must(with_secret(kSecret)->lookup("book", 1));
  expect_whole(keys::kWorkloads, std::vector{book.record});
  EXPECT_FALSE(book.lacks_proof);
  EXPECT_TRUE(must(with_secret("the secret of another cluster")->lookup("book", 1)).lacks_proof);
}

TEST_F(EtcdSample, TheAdditionsOpenWhole) {
  load("etcd-v1-additions");
  const Json mark =
      directory::txn::put(keys::kRestored, directory::encode_value(stored_.at(keys::kRestored)));
  must(directory_.etcd().commit({.then = {mark}}));  // again, since it was written after the record
  const protocol::Lookup book = must(directory_.lookup("book", 1));
  expect_whole(keys::kWorkloads, std::vector{book.record});
  EXPECT_TRUE(book.predates_restore());
  EXPECT_TRUE(must(directory_.is_draining(directory::GatewayInfo::mark_of("edge"))));
  expect_whole(keys::kGateways, must(directory_.gateways_named("edge")));
  EXPECT_TRUE(must(with_secret(kSecret)->is_deleted_with_secret(kGone.spec.id)));
  EXPECT_FALSE(must(with_secret("the secret of another cluster")->is_deleted_with_secret(kGone.spec.id)));
}

TEST_F(EtcdSample, ADryRunBindsUntilAForcedRecovery) {
  using directory::Outlook;
  load("etcd-v2-dry-run");
  const Outlook shown = must(read_dry_run(directory_, 1));
  EXPECT_EQ(shown, (Outlook{3, false, {4, 70}}));
  EXPECT_TRUE((Outlook{3, false, {4, 69}}).is_worse_than(shown));
  EXPECT_FALSE((Outlook{3, false, {4, 70}}).is_worse_than(shown));
  EXPECT_FALSE((Outlook{3, true}).is_worse_than(shown));
  EXPECT_FALSE((Outlook{4, false, {4, 69}}).is_worse_than(shown));

  must(write_dry_run(directory_, 1, {3, true}));
  const Outlook safe = must(read_dry_run(directory_, 1));
  EXPECT_TRUE((Outlook{3, false, {9, 1000}}).is_worse_than(safe)) << "bug 1209";
  EXPECT_FALSE((Outlook{3, true}).is_worse_than(safe));
}

TEST_F(EtcdSample, AnAncestorIsStillKnownByItsDigest) {
  load("etcd-v1-additions");
  const protocol::Record book = must(directory_.lookup("book", 1)).record;
  protocol::Record parent = book;
  --parent.version;
  EXPECT_FALSE(protocol::are_forks(parent, book));
  ++parent.primary.id;
  EXPECT_TRUE(protocol::are_forks(parent, book));
}

TEST_F(EtcdSample, ARecoveryStillKnowsWhatItMissed) {
  load("etcd-v1-recoveries");
  const protocol::Record book = must(directory_.lookup("book", 1)).record;
  expect_whole(keys::kWorkloads, std::vector{book});
  protocol::Record unseen{.version = 4, .replicas = book.replicas};
  EXPECT_FALSE(protocol::are_forks(unseen, book));
  ++unseen.replicas[1].id;
  EXPECT_TRUE(protocol::are_forks(unseen, book));
}

// A record that is merely lost is never announced as removed.
TEST_F(EtcdSample, AWorkloadThatWasSetAsideIsRemoved) {
  must(directory_.create(kAside));
  load("etcd-v1-additions");
  std::atomic<bool> is_known = false, is_removed = false;
  const std::jthread follower([&](const std::stop_token& stop) {
    directory_.follow_workloads(
        [&](const directory::WorkloadChanges& changes) {
          is_known = true;
          if (changes.removed == std::vector{kAside.spec.id}) is_removed = true;
        },
        stop);
  });
  ASSERT_TRUE(eventually([&] { return is_known.load(); }));
  must(directory_.etcd().commit(
      {.then = {directory::txn::erase(keys::kWorkloads + kAside.spec.name),
                directory::txn::put(keys::kChanged, directory::encode_value(nullptr))}}));
  EXPECT_TRUE(eventually([&] { return is_removed.load(); }));
}

protocol::Record record_with_every_addition() {
  using protocol::Role;
  protocol::Record record = record_of("book", 1, 9001);
  record.spec.conversion = 0xfedcba9876543210;
  record.primary = {11, Role::kPrimary, "host1", "10.0.0.1:7000"};
  record.replicas = {{12, Role::kStandby, "host2", "10.0.0.2:7000"},
                     {13, Role::kWitness, "host3", "10.0.0.3:7000"}};
  record.crash = {.count = 3,
                  .term = 1,
                  .reason = "SIGABRT",
                  .suspended = true,
                  .timer_cancelled_in = 1,
                  .in_close = true,
                  .doubts = 2};
  record.dispute = {.open = true, .agreeing = {12, 13}};
  record.outdone = {8, 9};
  record.successions = 4;
  record.successions_barred = 5;
  record.recoveries = {{.after = 3, .witness = 13}};
  return record;
}

// These write tests/samples/etcd-new.
TEST_F(EtcdSample, DISABLED_WriteWithAProof) {
  must(found_cluster(directory_));
  must(directory_.set_draining("host1", true));
  must(with_secret(kSecret)->create(notarised(record_of("book", 1, 9000), 0, 1)));
  save();
}

TEST_F(EtcdSample, DISABLED_Write) {
  protocol::Lookup book = must(directory_.create(record_with_every_addition()));
  for (int swaps = 0; swaps < 40; ++swaps)
    book = must(directory_.swap(protocol::descended_from(book.record, book.record), book.revision));
  must(with_secret(kSecret)->remove(must(directory_.create(kGone)).record.spec));
  must(directory_.set_aside(must(directory_.create(kAside)).record.spec));
  must(directory_.set_draining(directory::GatewayInfo::mark_of("edge"), true));
  etcd_.restore(etcd_.back_up());
  const auto fresh = must(directory::Directory::open(etcd_.config));
  ASSERT_TRUE(must(fresh->lookup("book", 1)).predates_restore());

  directory::GatewayInfo gateway{.name = "edge",
                                 .address = "10.0.0.4",
                                 .id = 21,
                                 .draining = true,
                                 .left = {{"book", 1, {"10.0.1.1:40000"}}},
                                 .machine = "one"};
  const auto owner = must(directory::Registration::start(*fresh, gateway));
  gateway.address = "10.0.0.5";
  gateway.id = 22;
  gateway.machine = "other";
  const auto namesake = must(directory::Registration::start(*fresh, gateway, {}, {}, true));

  save();
}

}  // namespace
}  // namespace ccr::testing
