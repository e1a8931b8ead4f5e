#include "peers/peers.h"

#include "tests/net/raw_peer.h"

namespace ccr::net::test {
namespace {

using protocol::Readiness;

// What a primary that speaks up to that version hears from a witness whose disk is full.
Readiness full_disk_as_heard_by(Version version) {
  const SecretFile secret;
  const Security security = secret.load();
  Loop loop;
  Reception reception(loop, security);
  peers::Peers witness(loop, security, 2, {[](auto&&...) {}, [](auto&&...) {}});

  RawPeer primary(security, reception.address());
  const peers::Greeting greeting{1, 2, protocol::Lane::kControl};
  const Bytes hello = encode_hello({{1, version}, greeting.to_json()});
  primary.send_frame(hello.size(), hello);
  witness.accept(greeting, reception.next().incoming);
  witness.send(greeting.from, greeting.lane, protocol::Ack{.readiness = Readiness::kDiskFull});
  loop.flush();

  EXPECT_EQ(decode_answer(primary.read_frame()).value().version, version);
  return std::get<protocol::Ack>(protocol::decode(primary.read_frame()).value()).readiness;
}

TEST(Peers, AnOldPrimaryHearsOfAFullWitnessInWordsThatItKnows) {
  EXPECT_EQ(full_disk_as_heard_by(2), Readiness::kSlowLink);
  EXPECT_EQ(full_disk_as_heard_by(kSpokenVersions.highest), Readiness::kDiskFull);
}

}  // namespace
}  // namespace ccr::net::test
