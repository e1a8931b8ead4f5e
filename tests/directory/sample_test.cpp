// What earlier versions wrote to etcd must stay readable. The sample is what `etcdctl get --prefix /ccr/`
// printed after a failover, a guest crash, a drain and a delete. Never edit it: a new format gets a new one.
#include <gtest/gtest.h>

#include <fstream>

#include "directory/etcd.h"
#include "directory/keys.h"
#include "tests/directory/test_etcd.h"

namespace ccr::testing {
namespace {

namespace keys = directory::keys;

class EtcdSample : public ::testing::Test {
 protected:
  void SetUp() override {
    std::ifstream file(CCR_SAMPLES "/etcd-v1/keys.txt");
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

  TestEtcd etcd_;
  directory::Directory& directory_ = *etcd_.directory;
  std::map<std::string, Json> stored_;
};

TEST_F(EtcdSample, OpensWhole) {
  std::vector<protocol::Record> records;
  for (const protocol::Lookup& listed : must(directory_.list())) {
    const protocol::Spec& spec = listed.record.spec;
    const protocol::Lookup found = must(directory_.lookup(spec.name, spec.id));
    EXPECT_EQ(found.floor, stored_.at(keys::floor(spec.id, found.record.generation)));
    EXPECT_EQ(must(directory_.port_owner(spec.port)), spec.name);
    records.push_back(found.record);
  }
  expect_whole(keys::kWorkloads, records);
  stored_.at(keys::kHosts + "host4")["draining"] = stored_.at(keys::kDraining + "host4");
  expect_whole(keys::kHosts, must(directory_.hosts()));
  expect_whole(keys::kGateways, must(directory_.gateways()));
  expect_whole(keys::kEvents, must(directory_.events("", 1000)));
  EXPECT_EQ(must(directory_.lookup("gone", 0x2683835495708277)).state, protocol::Lookup::State::kDeleted);
}

}  // namespace
}  // namespace ccr::testing
