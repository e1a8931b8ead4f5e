// The sample is what a host kept of `--file label.txt --file empty --file long`. Never edit it: a new format
// gets a new one.
#include <gtest/gtest.h>

#include "channel/file_bundle.h"
#include "tests/guest/test_host.h"

namespace ccr::testing {
namespace {

TEST(BundleSample, GivesEachFile) {
  const Bytes bundle = must(read_file(Path(CCR_SAMPLES) / "files-v1/bundle", kMiB));
  const auto contents = [&](std::string_view name) {
    const std::optional<ByteView> found = channel::find_in_bundle(bundle, name);
    return found ? as_text(*found) : "absent";
  };
  EXPECT_EQ(contents("label.txt"), "kept\n");
  EXPECT_EQ(contents("empty"), "");
  EXPECT_EQ(contents("long"), std::string(300, 'x'));
  EXPECT_EQ(contents("label"), "absent");
}

}  // namespace
}  // namespace ccr::testing
