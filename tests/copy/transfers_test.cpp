// A witness's end of a restore.
#include "copy/transfers.h"

#include <gtest/gtest.h>

#include "base/hash.h"
#include "resync/messages.h"
#include "tests/image/toy_guest.h"
#include "tests/resync/loopback.h"

namespace ccr::copy {
namespace {

using image::must;

class WitnessRestore : public testing::Test {
 protected:
  // Its log has one entry.
  void SetUp() override {
    store_ = must(witness::Store::create(folder_ / "copy", {1}, {.image_bytes = kBlockSize}, {}));
    must(store_->seed({}));
    must(store_->put({}));
    must(store_->finish());
    const witness::Ticket ticket = store_->append(protocol::Entry::after({}, 1, true, {}, {}));
    store_->flush();
    while (must(store_->poll()) < ticket) std::this_thread::sleep_for(1ms);
  }
  void TearDown() override {
    store_.reset();
    must(witness::Store::destroy(folder_ / "copy"));
    std::filesystem::remove(folder_);
  }

  Result<> restore(const std::stop_token& stop, const std::function<void(net::BlockingLink&)>& receive) {
    const resync::Loopback loopback(receive);
    std::atomic<int> percent = 0;
    return send_restore(stop, must(loopback.dial()), *store_, 1, percent);
  }

  const Path folder_ = std::filesystem::temp_directory_path() / fmt::format("ccr-restore-{:x}", random_id());
  std::unique_ptr<witness::Store> store_;
};

TEST_F(WitnessRestore, ShowsProgressWhileItReadsItsLog) {
  std::promise<bool> shown;
  std::ignore = restore({}, [&](net::BlockingLink& link) {
    shown.set_value(resync::expect(link, resync::Kind::kAlive).has_value());
    link.cancel();
  });
  EXPECT_TRUE(shown.get_future().get());
}

TEST_F(WitnessRestore, StopsReadingOnceItsLinkIsGoneAndStaysSound) {
  const std::stop_source stop;
  stop.request_stop();
  std::filesystem::resize_file(folder_ / "copy" / "log-00000000", 4096);  // reading on would show damage
  EXPECT_EQ(restore(stop.get_token(), [](net::BlockingLink&) {}).error().code, ECANCELED);
  EXPECT_TRUE(store_->poll());
}

}  // namespace
}  // namespace ccr::copy
