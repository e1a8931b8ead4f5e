#include "copy/memory_storage.h"

#include <gtest/gtest.h>

#include <fstream>
#include <thread>

#include "base/hash.h"
#include "tests/image/toy_guest.h"

namespace ccr::copy {
namespace {

using image::must;

class StandbyBacklog : public testing::Test, Keeper {
 protected:
  StandbyBacklog() {
    std::filesystem::create_directory(folder_);
    std::ofstream(folder_ / "secret") << std::string(32, 's');
    security_ = must(net::Security::load(folder_ / "secret"));
  }
  ~StandbyBacklog() override { std::filesystem::remove_all(folder_); }

  Services make_services() { return {*this, folder_, *directory_, *security_, {0, true}, SharedLink(0)}; }

 private:
  protocol::Member housed_here(const protocol::Member& member) const override { return member; }
  bool hands_primaries_on() const override { return false; }
  Path program_path(const std::string&) const override { return {}; }
  Result<Blob> load_program(const protocol::Spec&) override { return fail("it has no program"); }
  bool would_delete(protocol::CopyId, const protocol::Record&) override { return false; }

  const Path folder_ = std::filesystem::temp_directory_path() / fmt::format("ccr-backlog-{:x}", random_id());
  const std::unique_ptr<directory::Directory> directory_ =
      must(directory::Directory::open({{"127.0.0.1:1"}}));
  std::optional<net::Security> security_;
};

TEST_F(StandbyBacklog, IsBoundedByItsAgeOnceTheCopyIsFilled) {
  Services services = make_services();
  const protocol::Spec spec{.image_bytes = kBlockSize};
  MemoryStorage storage(services, spec, must(image::Image::create(kBlockSize)));
  must(storage.prepare_to_fill());
  must(storage.sink()->seed({}));
  storage.apply(protocol::Entry::after({}, 1, true, {}, {}));
  std::this_thread::sleep_for(600ms);
  EXPECT_FALSE(storage.backlogged());

  must(storage.sink()->put({}));
  must(storage.sink()->finish());
  EXPECT_TRUE(storage.backlogged());
  EXPECT_TRUE(storage.is_far_behind());

  while (!storage.caught_up()) storage.work(Clock::now());
  EXPECT_TRUE(storage.stored());
  EXPECT_FALSE(storage.backlogged());
  EXPECT_FALSE(storage.is_far_behind());
}

}  // namespace
}  // namespace ccr::copy
