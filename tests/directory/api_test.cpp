// What etcd's API documents and a healthy cluster never shows: its errors, its quota and its leases.
#include <civetweb.h>
#include <gmock/gmock.h>

#include <deque>
#include <thread>

#include "directory/contact.h"
#include "directory/etcd.h"
#include "directory/keys.h"
#include "directory/registration.h"
#include "directory/routine.h"
#include "tests/directory/records.h"
#include "tests/directory/test_etcd.h"

namespace ccr::testing {
namespace {

using ::testing::HasSubstr;

struct Reply {
  int status;
  std::string body;
  Duration delay{};
};

// Gives its replies in turn, and then the last one again. With several threads it must have only one.
class ScriptedMember {
 public:
  explicit ScriptedMember(std::deque<Reply> replies, const char* threads = "1")
      : replies_(std::move(replies)) {
    const mg_callbacks callbacks{.begin_request = answer};
    std::array<const char*, 5> options{"listening_ports", "127.0.0.1:0", "num_threads", threads, nullptr};
    server_.reset(mg_start(&callbacks, this, options.data()));
    mg_server_port listening{};
    CCR_CHECK(mg_get_server_ports(server_.get(), 1, &listening) == 1);
    address = fmt::format("127.0.0.1:{}", listening.port);
    etcd = must(directory::Etcd::open({{address}}));
  }

  std::string address;
  std::unique_ptr<directory::Etcd> etcd;

 private:
  static int answer(mg_connection* connection) {
    auto& replies = static_cast<ScriptedMember*>(mg_get_request_info(connection)->user_data)->replies_;
    const Reply reply = replies.front();
    if (replies.size() > 1) replies.pop_front();
    std::array<char, 4096> request{};
    mg_read(connection, request.data(), request.size());
    std::this_thread::sleep_for(reply.delay);
    const std::string text = fmt::format("HTTP/1.1 {} -\r\nConnection: close\r\nContent-Length: {}\r\n\r\n{}",
                                         reply.status, reply.body.size(), reply.body);
    mg_write(connection, text.data(), text.size());
    return reply.status;
  }

  std::deque<Reply> replies_;
  std::unique_ptr<mg_context, decltype(&mg_stop)> server_{nullptr, mg_stop};
};

// Whether errors have the field "error", as they do before etcd 3.6.
class EtcdError : public ::testing::TestWithParam<bool> {
 protected:
  static Reply error(int status, int code, const std::string& text) {
    Json body{{"code", code}, {"message", "etcdserver: " + text}};
    if (GetParam()) body["error"] = body["message"];
    return {status, body.dump()};
  }
};

TEST_P(EtcdError, OneThatPassesIsTriedAgain) {
  for (const Reply& first :
       {error(429, 8, "too many requests"), error(400, 9, "not leader"), error(503, 14, "leader changed")}) {
    const ScriptedMember member({first, {200, R"({"header":{"revision":"7"},"succeeded":true})"}});
    EXPECT_EQ(member.etcd->commit({}).value_or(directory::TxnResult{}).revision, 7) << first.body;
  }
}

TEST_P(EtcdError, OnlyALeasesOwnErrorsCountAsSuccess) {
  EXPECT_TRUE(ScriptedMember({error(400, 9, "lease already exists")}).etcd->grant_lease(1, 5s));
  EXPECT_TRUE(ScriptedMember({error(404, 5, "requested lease not found")}).etcd->revoke_lease(1));
  EXPECT_FALSE(ScriptedMember({error(400, 9, "user name not found")}).etcd->grant_lease(1, 5s));
  EXPECT_FALSE(ScriptedMember({error(404, 5, "member not found")}).etcd->revoke_lease(1));
}

INSTANTIATE_TEST_SUITE_P(BothForms, EtcdError, ::testing::Bool());

// With the status that etcd 3.6 gives it, for a call and for a stream.
TEST(EtcdLearner, IsPassedOver) {
  const Json refusal{{"code", 9}, {"message", "etcdserver: rpc not supported for learner"}};
  const ScriptedMember learner({{400, refusal.dump()}});
  const ScriptedMember streaming({{400, Json{{"error", refusal}}.dump()}});
  // The voter is busy once, so the call goes round all three, wherever it starts.
  const Reply busy{429, R"({"code":8,"message":"etcdserver: too many requests"})"};
  const Reply well{200, R"({"header":{"cluster_id":"5"},"members":[{},{},{}]})"};
  const ScriptedMember voter({well, busy, well});
  const auto etcd = must(directory::Etcd::open({{learner.address, streaming.address, voter.address}}));
  EXPECT_EQ(error_of(etcd->commit({})), "");
}

TEST(EtcdGateway, ItsAbsenceIsNamed) {
  EXPECT_THAT(error_of(ScriptedMember({{404, "404 page not found\n"}}).etcd->commit({})),
              HasSubstr("enable-grpc-gateway"));
}

TEST(EtcdQuota, AFullEtcdCountsAsUnusableUntilItsAlarmIsDisarmed) {
  const TestEtcd etcd;
  directory::Directory& directory = *etcd.directory;
  const protocol::Lookup book = must(directory.create(record_of("book", 1, 9000)));
  const auto registration = must(directory::Registration::start(directory, directory::HostInfo{"a", "a:1"}));
  const Json member =
      must(directory.etcd().call("maintenance/status", Json::object()))["header"]["member_id"];
  const auto set_alarm = [&](const char* action) {
    // etcd 3.4 answers this without the header that a call expects.
    std::ignore = directory.etcd().call("maintenance/alarm",
                                        {{"action", action}, {"memberID", member}, {"alarm", "NOSPACE"}});
  };

  set_alarm("ACTIVATE");
  EXPECT_THAT(error_of(directory.swap(next_version(book.record), book.revision)),
              HasSubstr("space exceeded"));
  ASSERT_TRUE(eventually([&] { return !registration->alive(); }));
  EXPECT_THAT(error_of(directory.lookup_if_writable("book", 1)), HasSubstr("out of space"));
  EXPECT_EQ(must(directory.hosts()).size(), 1);

  set_alarm("DEACTIVATE");
  EXPECT_TRUE(eventually(
      [&] { return registration->alive() && directory.lookup_if_writable("book", 1).has_value(); }));
}

TEST(EtcdWrites, CountAsSlowUntilAQuickOneWhichIsTriedAtOnce) {
  directory::WriteProof proof;
  const Time start = Clock::now();
  ASSERT_TRUE(proof.claim(start));
  proof.report({}, start + 1s);
  EXPECT_TRUE(proof.verdict());
  ASSERT_TRUE(proof.claim(start + 1s));
  EXPECT_TRUE(proof.is_slow());
  proof.report({}, start + 1010ms);
  EXPECT_FALSE(proof.is_slow());
  EXPECT_FALSE(proof.claim(start + 2s));
}

TEST(EtcdWrites, ThatAreRefusedAreTriedAgainWithinHalfASecond) {
  directory::WriteProof proof;
  const Time start = Clock::now();
  ASSERT_TRUE(proof.claim(start));
  proof.report(fail("etcd is out of space"), start + 10ms);
  EXPECT_FALSE(proof.claim(start + 100ms));
  EXPECT_FALSE(proof.verdict());
  ASSERT_TRUE(proof.claim(start + 500ms));
  proof.report({}, start + 510ms);
  EXPECT_TRUE(proof.verdict());
  EXPECT_FALSE(proof.claim(start + 2s));
}

TEST(EtcdWrites, ThatSucceedSlowlyGiveAStandbyNoContactInBetween) {
  const ScriptedMember member({{200, R"({"header":{"revision":"7"},"responses":[{"response_range":{}}]})",
                                directory::WriteProof::kSlow}},
                              "16");
  const auto directory = must(directory::Directory::open({{member.address}}));
  directory::Contact::Work tests;
  directory::Contact contact(*directory, [&](const auto& work) { tests = work; });
  contact.test([] { ADD_FAILURE() << "a test has passed"; });
  const std::jthread reader(tests);
  ASSERT_TRUE(
      eventually([&] { return contact.is_lost(Clock::now()) && directory->etcd().has_slow_writes(); }));
  for (const Time end = Clock::now() + 2s; Clock::now() < end; std::this_thread::sleep_for(10ms))
    ASSERT_TRUE(contact.is_lost(Clock::now()));
}

TEST(EtcdContact, IsTestedOnlyWhenAskedAndOnceForAllWhoWait) {
  const TestEtcd etcd;
  std::vector<directory::Contact::Work> started;
  directory::Contact contact(*etcd.directory, [&](const auto& work) { started.push_back(work); });
  EXPECT_FALSE(contact.is_lost(Clock::now()));
  EXPECT_TRUE(started.empty());
  int passed = 0;
  for (int asker = 0; asker < 3; ++asker) contact.test([&] { ++passed; });
  ASSERT_EQ(started.size(), 1);
  EXPECT_EQ(passed, 0);
  started[0]({});
  EXPECT_EQ(passed, 3);
}

TEST(EtcdRoutines, AreRarerInALargeFleetUnlessEtcdMayHaveBeenRestored) {
  TestEtcd etcd;
  directory::Etcd& client = etcd.directory->etcd();
  must(client.count_fleet());
  EXPECT_EQ(client.stretch(3s), 3s);
  for (const std::string& prefix : {directory::keys::kHosts, directory::keys::kWorkloads}) {
    directory::Txn listing;
    for (int index = 0; index < 100; ++index)
      listing.then.push_back(directory::txn::put(prefix + std::to_string(index), ""));
    must(client.commit(listing));
  }
  must(client.count_fleet());
  EXPECT_EQ(client.stretch(3s), 12s);
  must(client.commit({.then = {directory::txn::erase_prefix("/ccr/")}}));

  directory::Routine routine(client, 3s);
  const Time start = Clock::now();
  EXPECT_TRUE(routine.is_due(start));
  routine.begin(start);
  EXPECT_FALSE(routine.is_due(start + 9s));
  EXPECT_TRUE(routine.is_due(start + 12s));
  const std::shared_ptr<directory::Directory> kept = etcd.directory;
  etcd.restart();
  ASSERT_TRUE(eventually([&] { return kept->list().has_value(); }));
  EXPECT_FALSE(routine.is_due(start + 2s));
  EXPECT_TRUE(routine.is_due(start + 3s));
}

TEST(EtcdWrites, AreProvenOncePerProcessAndStoreNothing) {
  const TestEtcd etcd;
  const auto directory = etcd.member_alone(etcd.leader());
  must(directory->create(record_of("book", 1, 9000)));
  const auto status = [&] { return must(directory->etcd().call("maintenance/status", Json::object())); };
  const Json before = status();
  const Time start = Clock::now();
  for (int lookup = 0; lookup < 200; ++lookup) must(directory->lookup_if_writable("book", 1));
  const int64_t intervals = (Clock::now() - start) / directory::WriteProof::kInterval;
  const Json after = status();
  const auto growth = [&](const char* field) {
    return directory::txn::integer(after, field) - directory::txn::integer(before, field);
  };
  EXPECT_GE(growth("raftIndex"), 1);
  EXPECT_LE(growth("raftIndex"), 10 * (1 + intervals));  // a slow try is repeated
  EXPECT_EQ(after["header"]["revision"], before["header"]["revision"]);
}

TEST(EtcdLeases, OldEventsGoEvenIfTheirLeaseNeverRunsOut) {
  const TestEtcd etcd;
  for (const int age : {9, 6}) {
    const int64_t unix_ms =
        (std::chrono::system_clock::now().time_since_epoch() - std::chrono::days(age)) / 1ms;
    const std::string value = directory::encode_value(directory::LoggedEvent{.text = std::to_string(age)});
    must(etcd.directory->etcd().commit(
        {.then = {directory::txn::put(fmt::format("/ccr/events/{:015}-0", unix_ms), value)}}));
  }
  must(etcd.directory->add_event({.text = "today"}));
  const auto says = [](const char* text) { return ::testing::Field(&directory::LoggedEvent::text, text); };
  EXPECT_THAT(must(etcd.directory->events("", 9)), ::testing::ElementsAre(says("6"), says("today")));
}

}  // namespace
}  // namespace ccr::testing
