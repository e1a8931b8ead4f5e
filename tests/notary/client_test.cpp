// A real etcd, and six real notaries in this process.
#include "notary/client.h"
#include "base/stop.h"

#include <gmock/gmock.h>

#include "directory/claims.h"
#include "directory/etcd.h"
#include "directory/keys.h"
#include "notary/roster.h"
#include "notary/upkeep.h"
#include "tests/directory/records.h"
#include "tests/notary/running_notary.h"

namespace ccr::testing {
namespace {

namespace keys = directory::keys;
using protocol::Lookup;
using protocol::Notary;
using protocol::Record;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using Health = protocol::NotaryHealth::State;

class NotaryClient : public ::testing::Test {
 protected:
  NotaryClient() {
    for (const char* name : {"a", "b", "c", "d", "e"}) start(name, name);
  }

  // Each start takes a new address.
  void start(const std::string& file, const std::string& name) {
    hosts_.erase(file);
    const Notary self = hosts_.try_emplace(file, etcd_.folder.path / file, name, next_port_++, security_)
                            .first->second.service.self();
    put(keys::kHosts + file, directory::HostInfo{.name = name, .address = self.address, .disk = self.disk});
  }

  void put(const std::string& key, const Json& value) {
    must(directory_->etcd().commit({.then = {directory::txn::put(key, directory::encode_value(value))}}));
  }
  void erase(const std::string& key) {
    must(directory_->etcd().commit({.then = {directory::txn::erase(key)}}));
  }
  void roll_etcd_back_to(const Record& record) {
    for (const std::string& key : {keys::kWorkloads + "book", keys::tombstone(1), keys::signature(1)})
      erase(key);
    must(directory_->put_back_lost(record));
  }
  Lookup swap(const Lookup& parent) {
    return must(client_.swap(parent, protocol::descended_from(parent.record, parent.record)));
  }
  // Only the host f signs it.
  Record force(const Lookup& given_up) {
    start("f", "f");
    Record forced = given_up.record;
    forced.generation_id = 1;
    forced.former_notaries = forced.notaries;
    forced.sealers = forced.notaries = {hosts_.at("f").service.self()};
    EXPECT_EQ(must(client_.swap(given_up, forced)).record, forced);
    return forced;
  }
  notary::Client newcomer() { return {*directory_, security_}; }

  TestEtcd etcd_;
  FreePorts ports_;
  uint16_t next_port_ = ports_.first;
  const net::Security security_ = secret_in(etcd_.folder);
  const std::unique_ptr<directory::Directory> directory_ =
      must(directory::Directory::open(etcd_.config, security_));
  std::map<std::string, RunningNotary> hosts_;
  notary::Client client_{*directory_, security_};
  const std::jthread roster_{[this](const std::stop_token& stop) {
    while (sleep_unless_stopped(5ms, stop)) {
      if (client_.roster().is_wanted()) client_.roster().refresh_if_due();
    }
  }};
  const Record book_ = record_of("book", 1, 9000);
};

TEST_F(NotaryClient, ASwapNeedsThreeOfFiveAndAnybodyFinishesIt) {
  const Lookup first = must(client_.create(book_));
  EXPECT_EQ(first.record.notaries.size(), 5);
  hosts_.erase("a");
  hosts_.erase("b");
  const Lookup second = swap(first);
  EXPECT_EQ(second.record.version, 2);
  EXPECT_TRUE(second.is_latest);

  hosts_.erase("c");
  const Lookup third = swap(second);
  EXPECT_EQ(third.state, Lookup::State::kUnsealed);
  EXPECT_THAT(third.awaited, ElementsAre("a", "b", "c"));
  start("a", "renamed");
  EXPECT_EQ(must(newcomer().lookup(book_.spec)).state, Lookup::State::kUnsealed);
  start("b", "b");
  const Lookup finished = must(newcomer().lookup(book_.spec));
  EXPECT_EQ(finished.state, Lookup::State::kFound);
  EXPECT_EQ(finished.record.version, 3);
}

TEST_F(NotaryClient, WhatEtcdHasLostOrRolledBackIsPutBack) {
  const Lookup first = must(client_.create(book_));
  const Record last = swap(swap(first)).record;
  roll_etcd_back_to(first.record);
  EXPECT_EQ(must(newcomer().lookup(book_.spec)).record, last);
  EXPECT_EQ(must(directory_->lookup("book", 1)).record, last);

  erase(keys::kWorkloads + "book");
  EXPECT_EQ(must(newcomer().put_back(first.record)).record, last);
  const Notary& one = last.notaries[0];
  const notary::Holdings held = must(client_.read({one.address}, {}, 1min).at(one.address));
  EXPECT_EQ(held.notary, one);
  EXPECT_EQ(held.entries.at(1).record, last);
}

// `etcd_.directory` lacks the secret, as a stranger does, and writes no proof, as 0.6.0 does.
TEST_F(NotaryClient, ARecordFromAWriterWithoutTheSecretIsReplacedAndNeverSigned) {
  const Record sealed = must(client_.create(book_)).record;
  start("f", "f");
  for (const bool names_own_sealers : {false, true}) {
    for (const Record& known : {sealed, Record{.spec = book_.spec, .version = 0}}) {
      Record forged = protocol::descended_from(sealed, sealed);
      forged.spec.port_map = {{9000, 7000}, {9666, 7001}};
      if (names_own_sealers) forged.sealers = {hosts_.at("f").service.self()};
      must(etcd_.directory->swap(forged, must(directory_->lookup("book", 1)).revision));
      EXPECT_EQ(must(client_.lookup(known)).record, sealed);
      EXPECT_EQ(must(directory_->lookup("book", 1)).record, sealed);
    }
  }
  EXPECT_TRUE(hosts_.at("f").service.entries().empty());
}

TEST_F(NotaryClient, AForcedRecordWithoutAProofOnlyStopsTheWorkload) {
  const Lookup first = must(client_.create(book_));
  Record forged = first.record;
  forged.generation_id = 1;
  must(etcd_.directory->swap(forged, first.revision));
  EXPECT_EQ(must(client_.lookup(first.record)).state, Lookup::State::kUnsealed);
  notary::Service& service = hosts_.at("a").service;
  ASSERT_TRUE(eventually([&] { return service.entries().contains(1); }));
  notary::Upkeep(service, *directory_, client_).step(Clock::now());
  EXPECT_EQ(service.entries().at(1).record, first.record);
}

TEST_F(NotaryClient, ARecordWithoutAProofIsFinishedIfOneNotaryHoldsItAndPutBackIfEtcdLosesIt) {
  const Lookup first = must(client_.create(book_));
  const Record second = protocol::descended_from(first.record, first.record);
  must(etcd_.directory->swap(second, first.revision));
  notary::Service& service = hosts_.at("e").service;
  service.tell(protocol::SignRequest{second, false});
  ASSERT_TRUE(eventually([&] { return service.entries()[1].record == second; }));
  EXPECT_TRUE(must(newcomer().lookup(book_.spec)).is_latest);
  erase(keys::kWorkloads + "book");
  must(etcd_.directory->put_back_lost(first.record));
  EXPECT_EQ(must(newcomer().lookup(book_.spec)).record, second);
}

TEST_F(NotaryClient, ANotaryRenewsTheProofOfAHaltedRecord) {
  Record halted = book_;
  halted.halted = "by hand";
  const Lookup first = must(client_.create(halted));
  must(etcd_.directory->put_over_unproven(first.record, first.revision));
  ASSERT_TRUE(must(directory_->lookup("book", 1)).lacks_proof);
  notary::Service& service = hosts_.at("a").service;
  ASSERT_TRUE(eventually([&] { return service.entries().contains(1); }));
  notary::Upkeep(service, *directory_, client_).step(Clock::now());
  const Lookup renewed = must(directory_->lookup("book", 1));
  EXPECT_FALSE(renewed.lacks_proof);
  EXPECT_EQ(renewed.record, first.record);
}

TEST_F(NotaryClient, ClaimsAreWrittenWithTheRecordAndCountOnlyWhileItHasThem) {
  const auto with_port = [](const Lookup& parent, uint16_t port) {
    Record next = protocol::descended_from(parent.record, parent.record);
    next.spec.port = port;
    return next;
  };
  const auto is_free = [&](uint16_t port) {
    const protocol::Spec third{.id = 3, .name = "third", .port = port};
    for (const directory::Claim& claim : must(claims_in_the_way(*directory_, third)))
      must(drop_if_void(*directory_, claim, must(client_.lookup(claim.owner))));
    return directory_->check_unclaimed(third).has_value();
  };
  const Lookup first = must(client_.create(book_));
  must(client_.create(record_of("other", 2, 9002)));
  EXPECT_THAT(error_of(client_.swap(first, with_port(first, 9002))),
              HasSubstr("belongs to the workload other"));
  const Lookup moved = must(client_.swap(first, with_port(first, 9001)));
  EXPECT_EQ(must(client_.swap(first, with_port(first, 9003))).record, moved.record);
  EXPECT_TRUE(is_free(9000) && !is_free(9001) && is_free(9003));

  erase(keys::kPorts + "9001");
  roll_etcd_back_to(first.record);
  EXPECT_TRUE(is_free(9000) && !is_free(9001));

  const Lookup last = must(client_.lookup(book_.spec));
  must(directory_->remove(must(client_.swap(last, with_port(last, 9004))).record.spec));
  EXPECT_TRUE(is_free(9001) && is_free(9004) && !is_free(9002));
}

TEST_F(NotaryClient, AReservationCountsUntilItEndsAndLastsOnceTheRecordHasIt) {
  const Lookup first = must(client_.create(book_));
  Record next = protocol::descended_from(first.record, first.record);
  next.spec.port = 9001;
  const protocol::Spec rival{.id = 3, .name = "rival", .port = 9001};
  for (const bool is_swapped : {false, true}) {
    {
      directory::Reservation reservation(*directory_);
      must(reservation.take(next.spec));
      must(drop_if_void(*directory_, must(claims_in_the_way(*directory_, rival)).at(0),
                        must(client_.lookup(book_.spec))));
      EXPECT_FALSE(directory::Reservation(*directory_).take(rival));
      if (is_swapped) must(client_.seal(directory_->swap(next, first.revision)));  // claims nothing, as 0.6.0
      must(tidy_claims(*directory_, book_.spec, must(client_.lookup(book_.spec))));
    }
    EXPECT_EQ(directory_->check_unclaimed(rival).has_value(), !is_swapped);
  }
}

TEST_F(NotaryClient, ADeletionOutlastsAnOlderEtcd) {
  const Record first = must(client_.create(book_)).record;
  hosts_.erase("a");
  must(directory_->remove(book_.spec));
  EXPECT_THAT(client_.tell_deleted(first), ElementsAre("a"));
  roll_etcd_back_to(first);
  EXPECT_EQ(must(client_.lookup(book_.spec)).state, Lookup::State::kDeleted);
}

TEST_F(NotaryClient, OnlyASignedTombstoneIsKeptForGood) {
  must(client_.create(book_));
  notary::Service& service = hosts_.at("a").service;
  ASSERT_TRUE(eventually([&] { return service.entries().contains(1); }));
  for (directory::Directory* remover : {etcd_.directory.get(), directory_.get()}) {
    EXPECT_FALSE(service.entries().at(1).is_deleted);
    must(remover->remove(book_.spec));
    notary::Upkeep(service, *directory_, client_).step(Clock::now());
  }
  EXPECT_TRUE(service.entries().at(1).is_deleted);
}

TEST_F(NotaryClient, TheOldNotariesLearnOfAForcedRecord) {
  const Lookup first = must(client_.create(book_));
  notary::Service& absent = hosts_.at("a").service;
  ASSERT_TRUE(eventually([&] { return absent.entries().contains(1); }));
  const Record forced = force(first);
  EXPECT_TRUE(client_.tell_sealed(forced, {hosts_.at("b").service.self()}).empty());
  EXPECT_EQ(hosts_.at("b").service.entries().at(1).record, forced);
  EXPECT_EQ(absent.entries().at(1).record, first.record);
  notary::Upkeep(absent, *directory_, client_).step(Clock::now());
  EXPECT_EQ(absent.entries().at(1).record, forced);
}

TEST_F(NotaryClient, TheyLearnOfItThoughItsOwnNotariesAreAway) {
  const Lookup first = must(client_.create(book_));
  notary::Service& absent = hosts_.at("a").service;
  ASSERT_TRUE(eventually([&] { return absent.entries().contains(1); }));
  const Record forced = force(first);
  hosts_.erase("f");
  notary::Upkeep(absent, *directory_, client_).step(Clock::now());
  EXPECT_EQ(absent.entries().at(1).record, forced);
}

TEST_F(NotaryClient, ItsNotariesTellEachFormerOneThatReturnsThoughEtcdIsDown) {
  const Lookup first = must(client_.create(book_));
  const Record forced = force(first);
  hosts_.erase("a");
  notary::Upkeep upkeep(hosts_.at("f").service, *directory_, client_);
  Time now = Clock::now();
  upkeep.step(now);
  next_port_ = must(net::Address::parse(first.record.notaries[0].address)).port;
  start("a", "a");
  etcd_.stop();
  EXPECT_TRUE(eventually([&] {
    upkeep.step(now += 1min);
    return hosts_.at("a").service.entries()[1].record == forced;
  }));
}

TEST_F(NotaryClient, ANotaryPutsAForcedRecordBackAsSoonAsItReachesARestoredEtcd) {
  const Lookup first = must(client_.create(book_));
  const Path backup = etcd_.back_up();
  Record forced = force(first);
  notary::Upkeep upkeep(hosts_.at("f").service, *directory_, client_);
  const Time now = Clock::now();
  upkeep.step(now);
  etcd_.restore(backup);
  EXPECT_TRUE(eventually([&] {
    upkeep.step(now);
    return directory_->lookup("book", 1).value_or(first).record == forced;
  }));
}

TEST_F(NotaryClient, AForcedRecordThatWasNeverSealedDoesNotUndoTheNextOneFromASlowerClock) {
  const Record second = force(must(client_.create(book_)));
  Record failed = second;
  failed.generation_id += 1;
  failed.primary = {};
  start("g", "g");
  notary::Service& service = hosts_.at("g").service;
  service.tell(protocol::SignRequest{failed, false});
  ASSERT_TRUE(eventually([&] { return service.entries().contains(1); }));
  notary::Upkeep(service, *directory_, client_).step(Clock::now());
  EXPECT_EQ(must(directory_->lookup("book", 1)).record, second);
}

TEST_F(NotaryClient, AnOldDaemonHoldsNoNotariesBack) {
  put(keys::kGateways + "old", {{"name", "old"}});
  EXPECT_EQ(must(client_.create(book_)).record.notaries.size(), 5U);
}

TEST_F(NotaryClient, ANotaryIsItsDiskWhateverItsNameAndAddress) {
  const Record record = must(client_.create(book_)).record;
  start("a", "renamed");
  hosts_.erase("b");
  std::filesystem::remove(etcd_.folder.path / "b");
  next_port_ = must(net::Address::parse(record.notaries[1].address)).port;
  start("b", "b");
  notary::Roster& roster = client_.roster();
  EXPECT_TRUE(
      eventually([&] { return roster.health(record.notaries[0]).current == hosts_.at("a").service.self(); }));
  EXPECT_TRUE(
      eventually([&] { return roster.spares(record) == std::vector{hosts_.at("b").service.self()}; }));
  EXPECT_EQ(roster.health(record.notaries[1]).state, Health::kGone);
}

TEST_F(NotaryClient, AnotherSecretIsNamedAsTheCause) {
  must(client_.create(book_));
  notary::Client stranger(*directory_, secret_in(etcd_.folder, "the secret of another cluster"));
  EXPECT_THAT(error_of(stranger.lookup(book_.spec)), HasSubstr("secret"));
}

}  // namespace
}  // namespace ccr::testing
