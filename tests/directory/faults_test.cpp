#include <gmock/gmock.h>

#include <csignal>
#include <thread>

#include "directory/etcd.h"
#include "directory/registration.h"
#include "tests/directory/records.h"
#include "tests/directory/test_etcd.h"

namespace ccr::testing {
namespace {

using Versions = std::map<protocol::WorkloadId, uint64_t>;

// What a gateway would believe.
class View {
 public:
  explicit View(directory::Directory& directory)
      : thread_([this, &directory](const std::stop_token& stop) {
          directory.follow_workloads([this](const auto& changes) { apply(changes); }, stop);
        }) {}

  bool reaches(const Versions& versions) {
    return eventually([&] {
      const std::lock_guard lock(mutex_);
      return versions_ == versions;
    });
  }

 private:
  void apply(const directory::WorkloadChanges& changes) {
    const std::lock_guard lock(mutex_);
    for (const protocol::WorkloadId id : changes.removed) versions_.erase(id);
    for (const protocol::Record& record : changes.changed) versions_[record.spec.id] = record.version;
  }

  std::mutex mutex_;
  Versions versions_;
  std::jthread thread_;
};

// A member to break, and the signal to do it with. It prints how long a failover's two calls then take.
class MemberFault : public ::testing::TestWithParam<std::tuple<bool, int>> {};

TEST_P(MemberFault, DoesNotStopAFailover) {
  const auto [hits_leader, signal] = GetParam();
  const TestEtcd etcd;
  directory::Directory& directory = *etcd.directory;
  const protocol::Record book = must(directory.create(record_of("book", 1, 9000))).record;
  View view(directory);
  ASSERT_TRUE(view.reaches({{1, 1}}));

  etcd.signal(hits_leader ? etcd.leader() : directory.etcd().preferred_member(), signal);
  const Time start = Clock::now();
  ASSERT_TRUE(eventually([&] {
    return directory.lookup("book", 1)
        .and_then([&](const auto& before) { return directory.swap(next_version(book), before.revision); })
        .has_value();
  }));
  const Duration swapped = Clock::now() - start;
  EXPECT_TRUE(view.reaches({{1, 2}}));
  fmt::print("swapped after {:.3f} s, followed after {:.3f} s\n", to_seconds(swapped),
             to_seconds(Clock::now() - start));
}

INSTANTIATE_TEST_SUITE_P(Each, MemberFault,
                         ::testing::Combine(::testing::Bool(), ::testing::Values(SIGKILL, SIGSTOP)),
                         [](const auto& test) {
                           return fmt::format("{}{}", std::get<0>(test.param) ? "Leader" : "MemberInUse",
                                              std::get<1>(test.param) == SIGKILL ? "Killed" : "Frozen");
                         });

TEST(EtcdLoss, RemovesNoWorkloadAndIsOutlivedByRegistrations) {
  TestEtcd etcd;
  directory::Directory& directory = *etcd.directory;
  const auto registration = must(directory::Registration::start(directory, directory::HostInfo{"a", "a:1"}));
  View view(directory);
  const protocol::Record lost = must(directory.create(record_of("lost", 1, 9001))).record;
  must(directory.remove(must(directory.create(record_of("reused", 2, 9002))).record.spec));
  must(directory.create(record_of("reused", 3, 9002)));
  ASSERT_TRUE(view.reaches({{1, 1}, {3, 1}}));

  etcd.stop();
  EXPECT_THAT(error_of(directory.list()), ::testing::HasSubstr("cannot reach etcd at http://127.0.0.1"));
  etcd.restart_empty();
  must(directory.create(record_of("new", 4, 9004)));
  EXPECT_TRUE(view.reaches({{1, 1}, {3, 1}, {4, 1}}));
  EXPECT_TRUE(eventually([&] { return must(directory.hosts()).size() == 1; }));

  must(directory.create(next_version(lost)));
  must(directory.remove(record_of("reused", 3, 9002).spec));
  EXPECT_TRUE(view.reaches({{1, 2}, {4, 1}}));
}

}  // namespace
}  // namespace ccr::testing
