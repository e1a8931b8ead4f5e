// A real control port on loopback, whose handler is a mock.
#pragma once

#include <gmock/gmock.h>

#include <list>
#include <thread>

#include "control/server.h"
#include "net/blocking_link.h"
#include "tests/directory/test_etcd.h"

namespace ccr::testing {

inline directory::HostInfo roomy_host(const std::string& name, const std::string& rack = "") {
  using protocol::Role;
  return {.name = name,
          .roles = {Role::kPrimary, Role::kStandby, Role::kWitness},
          .rack = rack,
          .memory_capacity = 1024 * kGiB,
          .disk_capacity = 1024 * kGiB};
}

class MockHandler : public control::Handler {
 public:
  MOCK_METHOD(bool, has_program, (const std::string&), (override));
  MOCK_METHOD(Result<>, store_program, (const std::string&, ByteView), (override));
  MOCK_METHOD(Result<Blob>, program, (const std::string&), (override));
  MOCK_METHOD(Result<control::CopyReport>, salvage, (protocol::CopyId, bool), (override));
  MOCK_METHOD(Result<>, fence, (protocol::CopyId, protocol::Term), (override));
  MOCK_METHOD(Result<bool>, has_lost, (const protocol::Member&), (override));
  MOCK_METHOD(Result<>, admit, (const control::Admission&, const std::function<bool()>&), (override));
  MOCK_METHOD(Result<control::HostReport>, report, (std::optional<protocol::WorkloadId>), (override));
  MOCK_METHOD(Result<>, refresh, (protocol::WorkloadId), (override));
  MOCK_METHOD(Result<control::LogText>, logs, (protocol::WorkloadId, uint64_t), (override));
  MOCK_METHOD(Result<>, keep_log, (protocol::WorkloadId, const control::LogText&), (override));
  MOCK_METHOD(Result<>, withdraw, (protocol::WorkloadId), (override));
  MOCK_METHOD(Result<>, switchover, (protocol::WorkloadId, bool), (override));
  MOCK_METHOD(Result<>, replace, (protocol::WorkloadId, protocol::Role, const std::string&, protocol::CopyId),
              (override));
  MOCK_METHOD(Result<>, evict, (protocol::WorkloadId, protocol::CopyId, const std::string&), (override));
  MOCK_METHOD(Result<control::UpgradeReport>, upgrade,
              (const control::Upgrade&, const std::function<bool()>&), (override));
  MOCK_METHOD(Result<control::Verification>, verify, (protocol::WorkloadId, protocol::CopyId), (override));
  MOCK_METHOD(Result<channel::FaultSample>, faults, (protocol::WorkloadId), (override));
  MOCK_METHOD(Result<>, signal, (protocol::WorkloadId, uint32_t, bool), (override));
  MOCK_METHOD(Result<Bytes>, guest_file, (protocol::WorkloadId, const std::string&), (override));
  MOCK_METHOD(Result<uint64_t>, digest, (protocol::CopyId, uint64_t), (override));
};

class MockHost : public ::testing::NiceMock<MockHandler> {
 public:
  MockHost(const net::Security& security, const std::string& name) : info(roomy_host(name)) {
    server_ =
        must(net::Server::start({"127.0.0.1", 0}, security, [this](const auto&, net::Incoming incoming) {
          links_.emplace_back([this, link = net::BlockingLink::accept(std::move(incoming))]() mutable {
            control::serve(link, *this);
          });
        }));
    info.address = server_->address().text();
  }

  void close() { server_.reset(); }

  directory::HostInfo info;

 private:
  std::list<std::jthread> links_;
  std::unique_ptr<net::Server> server_;
};

}  // namespace ccr::testing
