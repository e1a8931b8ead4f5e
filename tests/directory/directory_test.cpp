#include <gmock/gmock.h>

#include <csignal>
#include <thread>

#include "directory/claimants.h"
#include "directory/etcd.h"
#include "directory/registration.h"
#include "tests/directory/records.h"
#include "tests/directory/test_etcd.h"

namespace ccr::testing {
namespace {

using directory::Registration;
using protocol::Lookup;
using ::testing::ElementsAre;
using ::testing::Field;
using ::testing::HasSubstr;

class DirectoryTest : public ::testing::Test {
 protected:
  static void SetUpTestSuite() { etcd = std::make_unique<TestEtcd>(); }
  static void TearDownTestSuite() { etcd.reset(); }
  void SetUp() override { must(directory.etcd().commit({.then = {directory::txn::erase_prefix("/ccr/")}})); }

  static inline std::unique_ptr<TestEtcd> etcd;
  directory::Directory& directory = *etcd->directory;
  const protocol::Record book = record_of("book", UINT64_MAX - 1, 9000);
};

TEST_F(DirectoryTest, NamesAndPortsAreUnique) {
  const Lookup created = must(directory.create(book));
  EXPECT_EQ(created.record, book);
  EXPECT_EQ(must(directory.create(book)).revision, created.revision);
  EXPECT_THAT(error_of(directory.create(record_of("book", 2, 9001))), HasSubstr("book exists already"));
  EXPECT_THAT(error_of(directory.create(record_of("other", 2, 9000))),
              HasSubstr("belongs to the workload book"));
  EXPECT_EQ(must(directory.list()).size(), 1);
  EXPECT_TRUE(directory.check_unclaimed(record_of("third", 3, 9001).spec));
}

TEST_F(DirectoryTest, AnAddressIsUniqueAndTakesNoPort) {
  protocol::Record first = record_of("first", 1, 9000);
  protocol::Record second = record_of("second", 2, 9001);
  first.spec.address = second.spec.address = "10.0.5.17/24";
  must(directory.create(book));
  EXPECT_EQ(must(directory.create(first)).record, first);
  EXPECT_THAT(error_of(directory.create(second)),
              HasSubstr("address 10.0.5.17 belongs to the workload first"));
  EXPECT_TRUE(must(directory.remove(first.spec, std::nullopt)));
  EXPECT_EQ(must(directory.create(second)).record, second);
}

TEST_F(DirectoryTest, AClaimantIsEitherBarredOrCreated) {
  EXPECT_FALSE(must(bar_claimant(directory, book.spec.id)));
  must(note_claimant(directory, book.spec));
  must(directory.create(book));
  must(directory.remove(book.spec));
  EXPECT_FALSE(must(bar_claimant(directory, book.spec.id)));

  const protocol::Record slow = record_of("book", 2, 9000);
  must(note_claimant(directory, slow.spec));
  EXPECT_TRUE(must(bar_claimant(directory, slow.spec.id)));
  EXPECT_THAT(error_of(directory.create(slow)), HasSubstr("has been deleted"));
  EXPECT_TRUE(must(bar_claimant(directory, slow.spec.id)));
}

TEST_F(DirectoryTest, OneOfManySwapsWinsAndAllLearnWhich) {
  const Lookup created = must(directory.create(book));
  std::vector<Lookup> after(8);
  {
    std::vector<std::jthread> threads(after.size());
    for (size_t index = 0; index < after.size(); ++index) {
      threads[index] = std::jthread([&, index] {
        protocol::Record proposal = next_version(book);
        proposal.primary.id = index + 1;
        after[index] = must(directory.swap(proposal, created.revision));
      });
    }
  }
  const Lookup stored = must(directory.lookup("book", book.spec.id));
  EXPECT_EQ(stored.record.version, 2);
  for (const Lookup& seen : after) EXPECT_EQ(seen.record, stored.record);
}

TEST_F(DirectoryTest, AMatchingRevisionAloneDoesNotAllowASwap) {
  const Lookup created = must(directory.create(next_version(book)));
  EXPECT_EQ(must(directory.swap(next_version(book), created.revision)).revision, created.revision);
  protocol::Record namesake = record_of("book", 2, 9000);
  namesake.version = 9;
  EXPECT_EQ(must(directory.swap(namesake, created.revision)).state, Lookup::State::kMissing);
  EXPECT_EQ(must(directory.swap(record_of("absent", 3, 9003), 0)).state, Lookup::State::kMissing);
  EXPECT_THAT(must(directory.list()), ElementsAre(Field(&Lookup::revision, created.revision)));
}

TEST_F(DirectoryTest, SwapsAreOrderedAcrossFormatsAndGenerations) {
  Lookup stored = must(directory.create(next_version(book)));
  const auto wins = [&](const protocol::Record& record) {
    stored = must(directory.swap(record, stored.revision));
    return stored.record == record;
  };
  EXPECT_FALSE(wins(notarised(book, 0, 2)));
  EXPECT_TRUE(wins(notarised(book, 0, 3)));
  protocol::Record legacy = book;
  legacy.version = 9;
  EXPECT_FALSE(wins(legacy));
  EXPECT_TRUE(wins(notarised(book, 0, 10)));
  EXPECT_FALSE(wins(notarised(book, 0, 9)));
  EXPECT_TRUE(wins(notarised(book, 7, 1)));
  EXPECT_FALSE(wins(notarised(book, 6, 11)));
  EXPECT_EQ(must(directory.swap(notarised(record_of("book", UINT64_MAX, 9000), 8, 1), stored.revision)).state,
            Lookup::State::kMissing);
  must(directory.remove(book.spec));
  EXPECT_TRUE(must(directory.list()).empty());
}

TEST_F(DirectoryTest, AGenerationThatHasNoIdIsOrderedByItsCount) {
  protocol::Record given_up = book;
  given_up.version = 300;
  protocol::Record recovered = notarised(book, 0, 110);
  recovered.generation = 1;
  const Lookup stored = must(directory.swap(recovered, must(directory.create(given_up)).revision));
  EXPECT_EQ(stored.record, recovered);
  EXPECT_EQ(must(directory.swap(notarised(book, 0, 301), stored.revision)).record, recovered);
}

TEST_F(DirectoryTest, APutBackGetsOverABeatenRecordButNotOverALaterOne) {
  const Lookup beaten = must(directory.create(notarised(book, 0, 5)));
  protocol::Record sealed = beaten.record;
  ++sealed.term;
  EXPECT_EQ(must(directory.swap(sealed, beaten.revision)).record, beaten.record);
  EXPECT_EQ(must(directory.put_back(notarised(book, 0, 4), beaten.revision)).record, beaten.record);
  EXPECT_EQ(must(directory.put_back(sealed, beaten.revision - 1)).record, beaten.record);
  EXPECT_EQ(must(directory.put_back(sealed, beaten.revision)).record, sealed);
}

TEST_F(DirectoryTest, ALostRecordReturnsThoughItsPrimarysHostIsDrained) {
  protocol::Record record = notarised(book, 0, 5);
  record.primary.host = "a";
  must(directory.set_draining("a", true));
  EXPECT_THAT(error_of(directory.create(record)), HasSubstr("drained"));
  EXPECT_EQ(must(directory.put_back_lost(record)).record, record);
}

TEST_F(DirectoryTest, RemovalIsFinalAndSparesASuccessor) {
  must(directory.create(book));
  must(directory.remove(book.spec));
  EXPECT_THAT(error_of(directory.create(book)), HasSubstr("deleted"));
  must(directory.create(record_of("book", 2, 9000)));
  must(directory.remove(book.spec));
  EXPECT_EQ(must(directory.lookup("book", book.spec.id)).state, Lookup::State::kDeleted);
  EXPECT_EQ(must(directory.lookup("book", 2)).state, Lookup::State::kFound);
  EXPECT_EQ(must(directory.lookup("book", 3)).state, Lookup::State::kMissing);
  EXPECT_THAT(error_of(directory.check_unclaimed(record_of("other", 4, 9000).spec)),
              HasSubstr("port 9000 belongs to the workload book"));
}

TEST_F(DirectoryTest, RemovalAtARevisionSparesARecordThatHasChanged) {
  const Lookup created = must(directory.create(book));
  const Lookup swapped = must(directory.swap(next_version(book), created.revision));
  EXPECT_FALSE(must(directory.remove(book.spec, created.revision)));
  EXPECT_EQ(must(directory.lookup("book", book.spec.id)).state, Lookup::State::kFound);
  EXPECT_TRUE(must(directory.remove(book.spec, swapped.revision)));
  EXPECT_EQ(must(directory.lookup("book", book.spec.id)).state, Lookup::State::kDeleted);
}

TEST_F(DirectoryTest, AFloorOnlyRisesWithinItsGeneration) {
  const Lookup created = must(directory.create(book));
  for (const uint64_t progress : {9, 100, 20}) must(directory.raise_floor(book.spec.id, 0, progress));
  EXPECT_EQ(must(directory.lookup("book", book.spec.id)).floor, 100);
  protocol::Record forced = next_version(book);
  forced.generation = 1;
  EXPECT_EQ(must(directory.swap(forced, created.revision)).floor, 0);

  must(directory.remove(book.spec));
  must(directory.raise_floor(book.spec.id, 1, 5));
  EXPECT_EQ(must(directory.etcd().read({directory::txn::get_prefix("/ccr/floors/")})).ranges[0].count, 0);
}

TEST_F(DirectoryTest, ANewerFormatOrNonsenseIsRefused) {
  for (const auto& [value, message] :
       {std::pair(R"({"format":4,"value":{}})", "upgrade"),
        {"[", "cannot read"},
        {R"({"format":2,"order":"","value":{"spec":{"id":1,"name":"book"},"notaries":[{}]}})", "order"}}) {
    must(directory.etcd().commit({.then = {directory::txn::put("/ccr/workloads/book", value)}}));
    EXPECT_THAT(error_of(directory.lookup("book", 1)), HasSubstr(message));
  }
}

TEST_F(DirectoryTest, AWildcardAddressOnAnotherMachineIsNoRestart) {
  const auto edge_on = [](const std::string& machine) {
    return directory::GatewayInfo{.name = "edge", .address = "0.0.0.0", .machine = machine};
  };
  const auto first = must(Registration::start(directory, edge_on("one")));
  EXPECT_THAT(error_of(Registration::start(directory, edge_on("two"))), HasSubstr("in use at"));
  first->leave_listed();
  EXPECT_EQ(error_of(Registration::start(directory, edge_on("one"))), "");
}

TEST_F(DirectoryTest, AGatewayOutwaitsItsEntryFromBeforeAReboot) {
  directory::GatewayInfo edge{.name = "edge", .address = "0.0.0.0", .machine = "first boot"};
  must(Registration::start(directory, edge))->leave_listed();
  edge.machine = "second boot";
  EXPECT_EQ(error_of(Registration::start(directory, edge)), "");
}

TEST_F(DirectoryTest, AGatewayThatServesIsListedBesideItsNamesakeUntilTheNameIsFree) {
  const directory::GatewayInfo first{.name = "edge", .address = "10.0.0.1", .id = 1};
  const directory::GatewayInfo second{.name = "edge", .address = "10.0.0.2", .id = 2};
  auto owner = must(Registration::start(directory, first));
  const auto displaced = must(Registration::start(directory, second, {}, {}, true));
  EXPECT_THAT(must(directory.gateways_named("edge")), ::testing::UnorderedElementsAre(first, second));
  EXPECT_TRUE(must(directory.gateways_named("edg")).empty());

  owner.reset();
  EXPECT_TRUE(eventually([&] {
    const auto read = must(directory.etcd().read(
        {directory::txn::get("/ccr/gateways/edge"), directory::txn::get_prefix("/ccr/gateways/")}));
    return read.ranges[0].count == 1 && read.ranges[1].count == 1;
  }));
}

TEST_F(DirectoryTest, ARegistrationHoldsItsNameAndWritesOnlyRealChanges) {
  directory::HostInfo host{.name = "a", .address = "a:1", .memory_capacity = 100 * kGiB};
  auto registration = must(Registration::start(directory, host));
  EXPECT_THAT(error_of(Registration::start(directory, directory::HostInfo{"a", "b:1"})),
              HasSubstr("in use at a:1"));

  must(directory.set_draining("a", true));
  host.memory_used = 50 * kGiB + kMiB;
  registration->update(host);
  EXPECT_TRUE(eventually([&] { return must(directory.hosts()).at(0).memory_used == 50 * kGiB; }));
  registration.reset();
  EXPECT_TRUE(must(directory.hosts()).empty());

  registration = must(Registration::start(directory, host));
  EXPECT_TRUE(must(directory.hosts()).at(0).draining);
}

TEST_F(DirectoryTest, ARestartTakesOverItsOwnRegistration) {
  const auto before = must(
      Registration::start(directory, directory::GatewayInfo{.name = "g", .address = "10.0.0.1", .id = 1}));
  const auto after = must(
      Registration::start(directory, directory::GatewayInfo{.name = "g", .address = "10.0.0.1", .id = 2}));
  EXPECT_EQ(must(directory.gateways()).at(0).id, 2);
}

TEST_F(DirectoryTest, EventsComeOldestFirstAndExpire) {
  for (int64_t time = 1; time <= 5; ++time)
    must(directory.add_event({time % 2 == 0 ? "even" : "odd", "", "\xff", time}));
  const auto at = [](int64_t time) { return Field(&directory::LoggedEvent::unix_ms, time); };
  EXPECT_THAT(must(directory.events("", 2)), ElementsAre(at(4), at(5)));
  EXPECT_THAT(must(directory.events("even", 9)), ElementsAre(at(2), at(4)));
  EXPECT_NE(
      must(directory.etcd().read({directory::txn::get_prefix("/ccr/events/")})).ranges[0].first()->lease, 0);
}

TEST(DirectoryConfig, MistakesAreNamed) {
  EXPECT_THAT(error_of(directory::Directory::open({{"ftp://a:1"}})), HasSubstr("not an etcd address"));
  EXPECT_THAT(error_of(directory::Directory::open({{"a:1"}, "ca.pem"})), HasSubstr("not an https://"));
  EXPECT_THAT(error_of(directory::Directory::open({{"https://a:1"}, "", "cert.pem"})), HasSubstr("together"));
}

TEST(DirectoryConfig, TlsChecksBothEnds) {
  const TestEtcd etcd(true);
  EXPECT_EQ(error_of(etcd.directory->create(record_of("book", 1, 9000))), "");
  const auto anonymous = must(directory::Directory::open({etcd.config.endpoints, etcd.config.ca_file}));
  EXPECT_THAT(error_of(anonymous->list()), HasSubstr("cannot reach etcd"));
  directory::Config distrustful = etcd.config;
  distrustful.ca_file.clear();
  EXPECT_THAT(error_of(must(directory::Directory::open(distrustful))->list()), HasSubstr("certificate"));
  etcd.signal(0, SIGSTOP);  // a silent member must not hide the cause
  EXPECT_THAT(error_of(must(directory::Directory::open(distrustful))->list()), HasSubstr("certificate"));
}

}  // namespace
}  // namespace ccr::testing
