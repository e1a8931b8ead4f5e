// A gateway with --rack must learn all about its racks' workloads, whoever writes them, and read no other's.
#include <gmock/gmock.h>

#include <random>

#include "directory/etcd.h"
#include "directory/keys.h"
#include "tests/directory/records.h"
#include "tests/directory/test_etcd.h"

namespace ccr::testing {
namespace {

using protocol::Record;
using protocol::WorkloadId;
namespace keys = directory::keys;
namespace txn = directory::txn;

class RackFollower : public ::testing::Test {
 protected:
  Record create(const std::string& name, const std::string& rack) {
    ++last_id_;
    Record record = record_of(name, last_id_, static_cast<uint16_t>(9000 + last_id_));
    record.spec.rack = rack;
    return stored[name] = must(writer.create(record)).record;
  }
  void swap(const std::string& name) {
    const protocol::Lookup before = must(writer.lookup(name, stored.at(name).spec.id));
    stored[name] = must(writer.swap(next_version(before.record), before.revision)).record;
  }
  void remove(const std::string& name) { must(writer.remove(stored.extract(name).mapped().spec)); }

  // These two as 0.5.0 does, which knows of no copy.
  void write_alone(const Record& record) {
    const std::string order = fmt::format("{:016x}-{:020}", record.spec.id, record.version);
    must(writer.etcd().commit(
        {.then = {txn::put(keys::kWorkloads + record.spec.name, directory::encode_value(record, order)),
                  txn::put(keys::kChanged, "")}}));
    stored[record.spec.name] = record;
  }
  void remove_alone(const std::string& name) {
    must(writer.etcd().commit({.then = {txn::erase(keys::kWorkloads + name), txn::put(keys::kChanged, ""),
                                        txn::put(keys::tombstone(stored.at(name).spec.id), "")}}));
    stored.erase(name);
  }
  void create_alone(const std::string& name, const std::string& rack) {
    Record record = record_of(name, ++last_id_, 9000);
    record.spec.rack = rack;
    write_alone(record);
  }

  void follow() {
    follower_ = std::jthread([this](const std::stop_token& stop) {
      reader_->follow_workloads(std::bind_front(&RackFollower::note, this), stop, {}, {"a", "b"});
    });
  }
  bool catches_up() {
    std::map<WorkloadId, Record> wanted;
    for (const auto& [name, record] : stored) {
      if (record.spec.rack != "ab") wanted[record.spec.id] = record;
    }
    return eventually([&] {
      const std::lock_guard lock(mutex_);
      return known_ == wanted;
    });
  }

  TestEtcd etcd;
  directory::Directory& writer = *etcd.directory;
  std::map<std::string, Record> stored;
  std::atomic<int> others_read = 0;

 private:
  void note(const directory::WorkloadChanges& changes) {
    const std::lock_guard lock(mutex_);
    for (const WorkloadId id : changes.removed) known_.erase(id);
    for (const Record& record : changes.changed) {
      if (record.spec.rack == "ab") {
        ++others_read;
      } else {
        known_[record.spec.id] = record;
      }
    }
  }

  WorkloadId last_id_ = 0;
  std::unique_ptr<directory::Directory> reader_ = must(directory::Directory::open(etcd.config));
  std::mutex mutex_;
  std::map<WorkloadId, Record> known_;
  std::jthread follower_;
};

TEST_F(RackFollower, ReadsNoOtherRacksRecord) {
  create("early", "ab");
  create("first", "a");
  follow();
  ASSERT_TRUE(catches_up());
  create("late", "ab");
  create("second", "b");
  for (const char* name : {"early", "late", "first", "second"}) swap(name);
  ASSERT_TRUE(catches_up());
  remove("early");
  remove("first");
  create_alone("last", "a");  // which only a scan finds
  ASSERT_TRUE(catches_up());
  EXPECT_EQ(others_read, 0);
  EXPECT_EQ(must(writer.etcd().read({txn::count_prefix(keys::kRackRecords)})).ranges[0].count, 2);
}

TEST_F(RackFollower, BelievesNoCopyThatAnOlderWriterLeftBehind) {
  create("gone", "a");
  create("moved", "ab");
  create("stale", "b");
  remove_alone("gone");
  remove_alone("moved");
  create_alone("moved", "a");
  write_alone(next_version(stored.at("stale")));
  follow();
  EXPECT_TRUE(catches_up());
}

TEST_F(RackFollower, FollowsRandomChangesByBothVersions) {
  follow();
  std::mt19937 random(1);  // NOLINT(bugprone-random-generator-seed): it must replay
  for (int round = 0; round < 15; ++round) {
    for (int step = 0; step < 8; ++step) {
      const std::string name = fmt::format("w{}", random() % 4);
      const bool is_old = random() % 2 == 0;
      if (!stored.contains(name)) {
        const std::string rack = std::array{"a", "b", "ab"}[random() % 3];
        is_old ? create_alone(name, rack) : void(create(name, rack));
      } else if (random() % 3 == 0) {
        is_old ? remove_alone(name) : remove(name);
      } else {
        is_old ? write_alone(next_version(stored.at(name))) : swap(name);
      }
    }
    ASSERT_TRUE(catches_up()) << "round " << round;
  }
}

}  // namespace
}  // namespace ccr::testing
