#include "protocol/timing.h"
#include "tests/protocol/lone_stream.h"

namespace ccr::protocol {
namespace {

TEST_F(LoneStream, APrimaryIsHeardWhileAFrameOfItsArrives) {
  Time now = started;
  for (; now < started + 10s; now += 10ms, arrived += 100) stream.tick(now);
  EXPECT_TRUE(stream.connected());
  EXPECT_GE(sent.size(), 10s / kGatewayKeepalive);
  for (const Message& message : sent) EXPECT_TRUE(std::holds_alternative<Input>(message));

  for (const Time end = now + kGatewayAbsentAfter + 20ms; now < end; now += 10ms) stream.tick(now);
  EXPECT_FALSE(stream.connected());
}

}  // namespace
}  // namespace ccr::protocol
