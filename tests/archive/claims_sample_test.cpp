#include <gtest/gtest.h>

#include "archive/claim_ledger.h"
#include "base/file.h"
#include "base/json.h"

namespace ccr::archive {
namespace {

TEST(Sample, OfAHostsClaimsStillReads) {
  using Stored = std::map<protocol::WorkloadId, std::vector<ClaimNews>>;
  const Bytes text = read_file(CCR_SAMPLES "/archive-claims-v1/archive-claims", kKiB).value();
  EXPECT_EQ(Json::parse(text).at("workloads").get<Stored>(), (Stored{{5, {{"s3://vault/ccr/kv", 1, true}}}}));
}

}  // namespace
}  // namespace ccr::archive
