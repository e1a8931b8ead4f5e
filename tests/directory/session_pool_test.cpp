#include <gtest/gtest.h>

#include <thread>

#include "directory/session_pool.h"

namespace ccr::testing {
namespace {

using directory::SessionPool;

TEST(SessionPool, LendsOnlySoManyAndReusesThem) {
  const directory::Config config;
  std::atomic<uint64_t> connections = 0;
  SessionPool pool(config, connections);
  std::vector<SessionPool::Loan> loans;
  for (size_t count = 0; count < SessionPool::kSize; ++count) {
    loans.push_back(pool.borrow(0s));
    ASSERT_TRUE(loans.back());
  }
  EXPECT_FALSE(pool.borrow(1ms));

  const directory::HttpSession* const last = loans.back().get();
  const std::jthread returner([&] { loans.pop_back(); });
  EXPECT_EQ(pool.borrow(1min).get(), last);
}

}  // namespace
}  // namespace ccr::testing
