// Bug 10505.
#include "archive/trail.h"

#include "tests/archive/fixture.h"

namespace ccr::archive {
namespace {

using Trail = ArchiveTest;

TEST_F(Trail, HasTheAddressOfADialThatHasYetToGetThrough) {
  witness_.add(10, {EventKind::kConnect, kClient, as_bytes("venue:5555")});
  ship_replies({20});
  EXPECT_EQ(trail(), "venue:555520");
}

TEST_F(Trail, SaysOnceThatItHasNoDatagrams) {
  int warnings = 0;
  const TrailVisitor visitor{[](const Reply&) { return Result<>(); }, [](const Seam&) {},
                             [&] { ++warnings; }};
  ship_replies({10});
  ASSERT_TRUE(read_trail(*archive_, {}, visitor));
  EXPECT_EQ(warnings, 0);
  record_.spec.publications = {"239.0.0.1:4000"};
  ship_replies({20, 30});
  ASSERT_TRUE(read_trail(*archive_, {}, visitor));
  EXPECT_EQ(warnings, 1);
}

}  // namespace
}  // namespace ccr::archive
