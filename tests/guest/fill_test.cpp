// A real guest frees memory while its image is read for a replica, or written on one.
#include <gmock/gmock.h>

#include <random>
#include <set>
#include <thread>

#include "channel/window_opening.h"
#include "tests/guest/test_host.h"

namespace ccr::testing {
namespace {

using codec::Change;
using ::testing::IsEmpty;

constexpr uint32_t kFreedPages = 4096;

// The end of the longest run of resident pages.
PageNumber end_of_hoard(const TestImage& image) {
  PageNumber best_end = 0, end = 0;
  uint32_t best = 0, length = 0;
  for (const PageNumber page : image.resident_pages()) {
    length = page == end ? length + 1 : 1;
    end = page + 1;
    if (length > best) std::tie(best, best_end) = std::pair(length, end);
  }
  return best_end;
}

// Reads the image as soon as it may, like the fastest of senders. A witness skips the entries up to `as_of`,
// so a page that was read wrong must be replaced by a later one.
class Copier {
 public:
  explicit Copier(TestHost& host) : host_(host), replaced_at_(host.image().page_count()) {
    host.guest().begin_copy();
    host.on_change = [this](const Change& change) { see(change); };
    host.on_chunk = [this](const channel::Chunk& chunk) { see(chunk); };
  }
  ~Copier() {
    host_.on_change = nullptr;
    host_.on_chunk = nullptr;
  }

  void read_to(PageNumber end) {
    opening_.emplace(host_.guest(), 0, end);
    end_ = end;
  }
  bool is_idle() const { return !opening_; }

  std::set<PageNumber> wrong;
  std::function<void()> on_zero = [] {};

 private:
  void see(const Change& change) {
    ASSERT_FALSE(change.kind == Change::Kind::kPatch && wrong.contains(change.page));
    if (change.kind == Change::Kind::kPatch || change.kind == Change::Kind::kCheck) return;
    const bool is_zero = change.kind == Change::Kind::kZero;
    for (PageNumber page = change.page; page < change.page + (is_zero ? change.count : 1); ++page) {
      replaced_at_[page] = host_.chunks + 1;
      wrong.erase(page);
    }
    if (is_zero) on_zero();
  }

  void see(const channel::Chunk& chunk) {
    const std::optional<uint64_t> as_of = opening_ ? opening_->on_chunk(chunk, host_.chunks) : std::nullopt;
    if (!as_of) return;
    for (; read_ < end_; ++read_) {
      if (replaced_at_[read_] <= *as_of && host_.image().read(read_) != host_.mirror().read(read_))
        wrong.insert(read_);
    }
    opening_.reset();
  }

  TestHost& host_;
  std::vector<uint64_t> replaced_at_;
  std::optional<channel::WindowOpening> opening_;
  PageNumber read_ = 0;
  PageNumber end_ = 0;
};

// Freed pages inside the window go whole, which spreads one close over more chunks than the ring holds.
TEST(Fill, AWindowThatMovesWhileFreedPagesAreSentReadsThemCleared) {
  for (int seed = 0; seed < 8; ++seed) {
    std::mt19937 random(seed);
    TestHost host({.heap_bytes = 32 * kMiB});
    host.ask(fmt::format("take {} 1", kFreedPages * kPageSize));
    Copier copier(host);
    copier.read_to(end_of_hoard(host.image()) - 1 - random() % 64);
    host.run_until([&] { return copier.is_idle(); });

    bool moved = false;
    copier.on_zero = [&, left = random() % 3]() mutable {
      if (moved || left-- > 0) return;
      copier.read_to(host.image().page_count());
      moved = true;
    };
    host.guest().set_pacing({.max_epoch = 1ms, .fixed = true});
    host.tell("release");
    host.run_until([&] { return moved && copier.is_idle(); });
    host.tell(fmt::format("churn {} 100", seed));
    host.settle();
    host.close_epoch();
    ASSERT_THAT(copier.wrong, IsEmpty()) << "seed " << seed;
  }
}

// A standby applies only whole epochs, and gives up a block whose entry it cannot apply in time.
TEST(Fill, AWindowThatMovesInsideALongCallbackOpensAtTheEndOfThatEpoch) {
  TestHost host;
  host.tell("send 20000000");  // several times what the ring holds
  while (!host.guest().counters().in_callback) std::this_thread::yield();
  host.guest().begin_copy();
  channel::WindowOpening opening(host.guest(), 0, 100);
  for (bool is_open = false; !is_open;) {
    if (const auto chunk = must(host.guest().peek())) {
      is_open = opening.on_chunk(*chunk, 1).has_value();
      ASSERT_TRUE(!is_open || chunk->ends_epoch);
      host.guest().pop();
    }
    ASSERT_FALSE(host.guest().check(Clock::now()));
  }
}

// Linux drops the write protection of a page that is mapped while it is being punched.
TEST(Fill, AStandbyTracksPagesThatWereMappedAndPunchedAtOnce) {
  TestHost host({.heap_bytes = 32 * kMiB});
  const std::string take = fmt::format("take {} 1", kFreedPages * kPageSize);
  host.ask(take);
  const PageNumber first = end_of_hoard(host.image()) - 6 * kPagesPerBlock;
  const uint32_t count = 4 * kPagesPerBlock;
  host.ask("release");
  host.run_until([&] { return !std::ranges::binary_search(host.mirror().resident_pages(), first); });
  host.guest().set_pacing({.paused = true});
  host.close_epoch();
  const TestImage before(host.image().page_count() * kPageSize);
  before.copy_from(host.mirror());

  auto standby = host.park(host.mirror(), host.mirror().page_count() / kPagesPerBlock);
  {
    const std::jthread mapper([&](const std::stop_token& stop) {
      while (!stop.stop_requested())
        ::madvise(host.mirror().page(first), count * kPageSize, MADV_POPULATE_READ);
    });
    for (const Time end = Clock::now() + 300ms; Clock::now() < end;) host.mirror().clear(first, count);
  }
  host.mirror().copy_from(before);
  standby->set_unfilled_blocks(0);
  host.run_until([&] { return standby->ready(); });
  host.fail_over(std::move(standby));
  host.ask(take);
  host.guest().set_pacing({.paused = true});
  host.close_epoch();
  EXPECT_THAT(host.differences(), IsEmpty());
}

}  // namespace
}  // namespace ccr::testing
