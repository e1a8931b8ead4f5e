// What the store's tests share: a scratch directory, a filled store, and waits.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "tests/witness/history.h"
#include "witness/store.h"

#define ASSERT_OK(...) \
  if (const auto& outcome = (__VA_ARGS__); !outcome) FAIL() << outcome.error().message

namespace ccr::witness {

inline const Options kTinyLog{64 * kKiB};

protocol::Member test_member();
protocol::Spec test_spec(uint64_t image_bytes = History::kPages * kPageSize);

template <typename T>
std::string error_of(const Result<T>& result) {
  return result ? "no error" : result.error().message;
}

Result<std::unique_ptr<Store>> create_filled(const Path& directory, const History& history,
                                             const Options& options);
Result<> wait_for(Store& store, Ticket ticket);  // flushes first
// Appends epochs one write at a time, and releases each once the next is durable.
Result<> append_epochs(Store& store, History& history, size_t count);
Result<> check_restore(Store& store, const Moment& moment);
// Reads the copy in both ways: replayed, and as a restore does.
Result<> check_snapshot(Store& store, const Moment& moment);
Result<> check_snapshot(Store& store, const History& history, protocol::Index index);
bool eventually(const std::function<bool()>& condition);

class StoreTest : public testing::Test {
 protected:
  StoreTest();
  ~StoreTest() override;

  void close();  // and waits for the store's threads
  Result<Recovered> reopen(const Options& options = {});

  Path scratch_;
  Path directory_;
  History history_{1};
  std::unique_ptr<Store> store_;
};

}  // namespace ccr::witness
