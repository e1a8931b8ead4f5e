#include "base/core_seeker.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <unistd.h>

#include <future>
#include <thread>
#include <vector>

namespace ccr {
namespace {

cpu_set_t cores_of(int thread) {
  cpu_set_t cores{};
  EXPECT_EQ(::sched_getaffinity(thread, sizeof cores, &cores), 0);
  return cores;
}

// Keeps the calling thread to its first few cores, and crowds those with threads that spin.
class Crowd {
 public:
  explicit Crowd(int core_count) {
    for (int core = CPU_SETSIZE - 1; CPU_COUNT(&cores_) > core_count; --core) CPU_CLR(core, &cores_);
    EXPECT_EQ(::sched_setaffinity(0, sizeof cores_, &cores_), 0);
    for (int count = 0; count < 3 * core_count; ++count) {
      std::promise<int> id;
      std::future<int> known = id.get_future();
      threads_.emplace_back([id = std::move(id)](const std::stop_token& stop) mutable {
        id.set_value(::gettid());
        while (!stop.stop_requested()) continue;
      });
      member_ = known.get();
    }
  }
  ~Crowd() { ::sched_setaffinity(0, sizeof before_, &before_); }

  int member() const { return member_; }
  bool keeps_its_cores(int thread) const {
    const cpu_set_t now = cores_of(thread);
    return CPU_EQUAL(&now, &cores_);
  }

 private:
  const cpu_set_t before_ = cores_of(0);
  cpu_set_t cores_ = before_;
  int member_ = 0;
  std::vector<std::jthread> threads_;
};

bool moves_within(CoreSeeker seeker, Duration limit) {
  for (const Time end = Clock::now() + limit; Clock::now() < end;) {
    if (seeker.step(Clock::now())) return true;
  }
  return false;
}

TEST(CoreSeeker, MovesAThreadThatWaitsAndLeavesItAllItsCores) {
  if (const cpu_set_t cores = cores_of(0); CPU_COUNT(&cores) < 2) GTEST_SKIP() << "it needs two cores";
  const Crowd crowd(2);
  for (const int thread : {0, crowd.member()}) {
    EXPECT_TRUE(moves_within(CoreSeeker(thread), 60s));
    EXPECT_TRUE(crowd.keeps_its_cores(thread));
  }
}

TEST(CoreSeeker, LeavesAPinnedThreadWhereItIs) {
  const Crowd crowd(1);
  EXPECT_FALSE(moves_within(CoreSeeker(), 200ms));
  EXPECT_TRUE(crowd.keeps_its_cores(0));
}

}  // namespace
}  // namespace ccr
