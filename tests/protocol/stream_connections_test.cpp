// An address's connections in entries and checkpoints.
#include <gtest/gtest.h>

#include "base/file.h"
#include "base/json.h"
#include "protocol/streams/address_stream.h"

namespace ccr::protocol {
namespace {

constexpr GatewayId kAddress = 77;

// Each connection parks that much input.
StreamUpdate opening(size_t connections, size_t parked_bytes) {
  const Bytes parked(parked_bytes, 'p');
  tcp::ChangeWriter writer;
  for (ConnectionId id = 1; id <= connections; ++id) {
    const tcp::Tuple tuple{tcp::Ip::parse("10.0.0.1").value(), static_cast<uint16_t>(id), 9000};
    writer.add({.id = id,
                .parked = parked,
                .status = tcp::Status{.phase = tcp::Phase::kOpen, .was_open = true},
                .handshake = tcp::Handshake{tuple}});
  }
  return {.gateway = kAddress, .slot = 1, .output = Blob(Bytes(200)), .connections = Blob(writer.finish())};
}

Entry entry_of(const StreamUpdate& update) {
  return Entry::after({}, 1, true, {}, Streams::encode_beside({}, {update}, codec::Effort::kNone));
}

TEST(StreamConnections, PassThroughEntriesAndCheckpointsHoweverLargeTheirChanges) {
  for (const size_t parked : {size_t{1}, 200 * kKiB}) {
    StreamUpdate update = opening(20, parked);
    Streams primary;
    primary.apply(update);
    Streams replica;
    while (const std::optional<StreamUpdate> part = update.split_off_surplus())
      ASSERT_TRUE(replica.apply(entry_of(*part), {}));
    ASSERT_TRUE(replica.apply(entry_of(update), {}));
    ASSERT_TRUE(replica.decode_output());
    EXPECT_EQ(replica.save(), primary.save());
    EXPECT_EQ(replica.progress(), primary.progress());

    const Streams loaded = Streams::load(replica.save()).value();
    EXPECT_EQ(loaded.live().at(kAddress).connections.records().size(), 20);
    EXPECT_EQ(loaded.live().at(kAddress).connections.held_bytes(), 20 * parked);
  }
}

TEST(StreamConnections, DamageIsRefused) {
  StreamUpdate update = opening(2, 10);
  Streams streams;
  streams.apply(update);
  Bytes saved = streams.save();
  saved.pop_back();
  EXPECT_FALSE(Streams::load(saved));
  update.connections = update.connections.slice(update.connections.view().first(20));
  EXPECT_FALSE(Streams().apply(entry_of(update), {}));
}

// Two entries that share one epoch's changes, and the checkpoint after them. Never rewrite it: add another.
TEST(StreamConnections, SampleOfVersion1OpensWhole) {
  const Path folder = Path(CCR_SAMPLES) / "address-v1";
  const Bytes entries = read_file(folder / "entries", kMiB).value();
  Streams applied;
  for (Reader reader(entries); reader.remaining() > 0;)
    ASSERT_TRUE(applied.apply(read_entry(reader).value(), {}));
  ASSERT_TRUE(applied.decode_output());
  const Streams loaded = Checkpoint::load(read_file(folder / "checkpoint", kMiB).value()).value().streams;
  EXPECT_EQ(loaded.save(), applied.save());
  const Stream& stream = loaded.live().at(address_stream_of({}));
  EXPECT_EQ(stream.output.size(), 200);
  EXPECT_EQ(stream.connections.records().size(), 3);
  EXPECT_EQ(stream.connections.held_bytes(), 30);
}

// It reads the port as a number.
TEST(SpecWithAddress, IsUnreadableToVersion05) {
  Spec spec{.port = 9000};
  EXPECT_EQ(Json(spec).at("port"), 9000);
  EXPECT_FALSE(Json(spec).contains("address"));
  spec.address = "10.0.5.17/24";
  EXPECT_THROW(Json(spec).at("port").get<uint16_t>(), Json::exception);
  EXPECT_EQ(Json(spec).get<Spec>(), spec);
}

TEST(SpecWithAddress, ClaimsThatAndNoPort) {
  const Spec spec{.port = 9000, .address = "10.0.5.17/24"};
  EXPECT_EQ(spec.claim_shared_with({.port = 9001, .address = "10.0.5.17/16"}), "address 10.0.5.17");
  EXPECT_FALSE(spec.claim_shared_with({.port = 9000, .address = "10.0.5.18/24"}));
  EXPECT_FALSE(spec.claim_shared_with({.port = 9000}));
}

}  // namespace
}  // namespace ccr::protocol
