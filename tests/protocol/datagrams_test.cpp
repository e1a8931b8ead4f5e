// A datagram counts as serving.
#include <gtest/gtest.h>

#include "protocol/node.h"
#include "tests/protocol/idle_environment.h"

namespace ccr::protocol {
namespace {

class PublishingNode : public testing::Test, public IdleEnvironment {
 protected:
  PublishingNode() {
    node.start_as_first_primary(Time() + 1h);
    Bytes output;
    append_event(output, {EventKind::kData, kDatagramConnection, Bytes{1, 0, 'x'}});
    epoch = node.primary()->on_chunk({.output = output, .ends_epoch = true});
  }

  const Member self{9, Role::kPrimary};
  Node node{*this, *this, self, {.spec = {.publications = {"127.0.0.1:9"}}, .primary = self}, 1};
  Index epoch = 0;
};

TEST_F(PublishingNode, MayBeWithdrawnBeforeItsFirstDatagramIsReleased) {
  node.primary()->datagrams().set_licence({epoch - 1});
  EXPECT_TRUE(node.withdraw());
}

TEST_F(PublishingNode, MayNotBeWithdrawnAfterThat) {
  node.primary()->datagrams().set_licence({epoch});
  EXPECT_FALSE(node.withdraw());
}

}  // namespace
}  // namespace ccr::protocol
