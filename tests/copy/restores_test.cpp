// A witness's end of a restore.
#include "copy/restores.h"

#include <gtest/gtest.h>

#include "base/hash.h"
#include "resync/messages.h"
#include "tests/image/toy_guest.h"
#include "tests/resync/loopback.h"

namespace ccr::copy {
namespace {

using image::must;

// The parameter is RestoreRequest::rebuild.
class WitnessRestore : public testing::TestWithParam<uint64_t> {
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
    return send_restore(stop, must(loopback.dial()), *store_, memory_, 1, GetParam(), percent);
  }

  const Path folder_ = std::filesystem::temp_directory_path() / fmt::format("ccr-restore-{:x}", random_id());
  std::unique_ptr<witness::Store> store_;
  MemoryBudget memory_{kGiB, false};
};

INSTANTIATE_TEST_SUITE_P(ForAnOldHostAndANewOne, WitnessRestore, testing::Values(0, 1));

TEST_P(WitnessRestore, SendsEntriesOnlyToAHostThatAsksForThem) {
  std::promise<bool> has_entries;
  std::ignore = restore({}, [&](net::BlockingLink& link) {
    resync::Kind kind = resync::Kind::kAlive;
    while (kind == resync::Kind::kAlive) kind = must(resync::receive_any(link)).kind;
    has_entries.set_value(kind == resync::Kind::kLog);
    link.cancel();
  });
  EXPECT_EQ(has_entries.get_future().get(), GetParam() != 0);
}

TEST_P(WitnessRestore, ShowsProgressWhileItReadsItsLog) {
  std::promise<bool> shown;
  std::ignore = restore({}, [&](net::BlockingLink& link) {
    if (GetParam() != 0) {  // the head needs no reading
      must(resync::expect(link, resync::Kind::kLog));
      must(link.receive_large(kMiB));
    }
    shown.set_value(resync::expect(link, resync::Kind::kAlive).has_value());
    link.cancel();
  });
  EXPECT_TRUE(shown.get_future().get());
}

TEST_P(WitnessRestore, StopsReadingOnceItsLinkIsGoneAndStaysSound) {
  const std::stop_source stop;
  stop.request_stop();
  std::filesystem::resize_file(folder_ / "copy" / "log-00000000", 4096);  // reading on would show damage
  EXPECT_EQ(restore(stop.get_token(), [](net::BlockingLink&) {}).error().code, ECANCELED);
  EXPECT_TRUE(store_->poll());
}

}  // namespace
}  // namespace ccr::copy
