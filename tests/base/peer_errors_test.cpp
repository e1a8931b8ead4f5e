#include "base/peer_errors.h"

#include <gtest/gtest.h>

namespace ccr {
namespace {

// Spelt out, since a host of 0.5.0 sends and reads just these.
TEST(PeerErrors, GetTheirKindsBackFromTheirTexts) {
  using enum Error::Kind;
  const std::pair<const char*, Error::Kind> cases[] = {
      {"page 7 differs from the primary's", kFailedCheck},
      {"its copy is damaged: page 7 differs from the primary's", kDamagedCopy},
      {"10.0.0.1:7000 refused: no such copy", kNoSuchCopy},
      {"this host does not know the request 'released'", kUnknownRequest},
      {"10.0.0.1:7000 refused: another image is being sent", kWindowIsBusy},
      {"another upgrade or resize is under way", kSuccessionUnderWay},
      {"h1 shares a disk with another copy, so it would not protect", kSharesADisk},
      {"cannot open 'no such copy': it is a folder", kOther},
      {"", kOther}};
  for (const auto& [text, kind] : cases) {
    const Error error = error_from_peer(text, EBUSY);
    EXPECT_EQ(std::tie(error.message, error.code, error.kind), std::tuple(text, EBUSY, kind));
  }
}

}  // namespace
}  // namespace ccr
