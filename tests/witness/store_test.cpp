// The store's calls, on a disk that works.
#include <sys/stat.h>

#include "tests/witness/driver.h"

namespace ccr::witness {
namespace {

using protocol::Index;
using testing::HasSubstr;

TEST_F(StoreTest, RandomOperationsMatchTheModel) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    SCOPED_TRACE(seed);
    const Options options{(64 * kKiB) << seed % 4};
    Driver driver(seed);
    store_ = Store::create(directory_, test_member(), test_spec(), options).value();
    ASSERT_OK(driver.fill(*store_));
    for (int life = 0; life < 4; ++life) {
      for (int round = 0; round < 5; ++round) {
        ASSERT_OK(driver.settle(*store_));
        ASSERT_OK(check_snapshot(*store_, driver.history(), driver.history().last()));
        for (int step = 0; step < 60; ++step) ASSERT_OK(driver.step(*store_));
      }
      store_.reset();
      Result<Store::Opened> opened = Store::open(directory_, options);
      ASSERT_OK(opened);
      const Result<size_t> state = driver.judge(*opened, driver.bounds());
      ASSERT_OK(state);
      driver.resume(*state, opened->recovered);
      store_ = std::move(opened->store);
    }
    store_.reset();
    ASSERT_OK(Store::destroy(directory_));
    ASSERT_FALSE(std::filesystem::exists(directory_));
  }
}

}  // namespace
}  // namespace ccr::witness
