#include "protocol/streams/streams.h"

#include <gtest/gtest.h>

#include "tests/protocol/samples.h"

namespace ccr::protocol {
namespace {

Bytes contents(const StreamBuffer& queue) {
  Bytes all;
  while (all.size() < queue.size()) append(all, queue.piece_at(queue.begin() + all.size()).view());
  return all;
}

std::vector<StreamUpdate> random_updates(Random& random, const Streams& streams) {
  std::vector<StreamUpdate> updates;
  for (const auto& [gateway, stream] : streams.live()) {
    if (random() % 2 == 0) continue;
    updates.push_back({gateway, stream.slot, stream.consumed + random() % 100,
                       random() % (stream.output.end() + 1), random() % 20 == 0,
                       Blob(random_bytes(random, 200))});
  }
  if (random() % 8 == 0) updates.push_back({.gateway = random(), .slot = streams.next_slot()});
  return updates;
}

void flip(ByteView bytes, size_t place) { const_cast<uint8_t&>(bytes[place]) ^= 0x80; }

TEST(Streams, OutputThatChangesInMemoryIsNeitherSentNorSaved) {
  const StreamUpdate update{.gateway = 5, .slot = 1, .output = Blob(Bytes(1000, 'x'))};
  const Entry entry =
      Entry::after({}, 1, true, {}, Streams::encode_beside({}, {update}, codec::Effort::kNone));
  Streams primary;
  Streams standby;
  primary.apply(update);
  ASSERT_TRUE(standby.apply(entry, {}));
  Streams restored = Streams::load(primary.save()).value();
  for (Streams* streams : {&primary, &standby, &restored}) {
    const StreamBuffer& output = streams->live().at(5).output;
    EXPECT_TRUE(streams->check());
    const ByteView held = streams == &standby ? entry.body.view() : output.piece_at(0).view();
    flip(held, held.size() - 1);
    EXPECT_FALSE(streams->check());
    EXPECT_FALSE(output.read_at(0));
    Rope saved;
    EXPECT_FALSE(streams->save(saved));
  }
}

TEST(Streams, AConnectionsBytesAreCheckedWhereverTheyAreCut) {
  Random random(1);
  Streams streams;
  for (int round = 0; round < 500; ++round) {
    const Bytes parked = random_bytes(random, 40);
    const Bytes stored = random_bytes(random, 40);
    tcp::ChangeWriter changes;
    changes.add({.id = 1,
                 .consumed = random() % 30,
                 .acknowledged = random() % 30,
                 .parked = parked,
                 .stored = stored,
                 .handshake = tcp::Handshake{{tcp::Ip::parse("10.0.0.1").value(), 40000, 9000}}});
    streams.apply({.gateway = 5, .slot = 1, .connections = Blob(changes.finish())});
    ASSERT_TRUE(streams.check());
    const tcp::ConnectionRecord& record = streams.live().at(5).connections.records().at(1);
    const tcp::PieceRun& run = round % 2 == 0 ? record.input : record.output;
    if (run.empty()) continue;
    const ByteView held = run.front(run.begin() + random() % run.size());
    flip(held, 0);
    Rope saved;
    ASSERT_FALSE(streams.check() || streams.save(saved));
    flip(held, 0);
  }
}

TEST(StreamBuffer, ActsAsAWindowOntoOneLongString) {
  Random random(1);
  StreamBuffer queue;
  Bytes whole;
  uint64_t begin = 0;
  for (int round = 0; round < 2000; ++round) {
    const Bytes piece = random_bytes(random, 20);
    queue.push(Blob(piece));
    append(whole, piece);
    const uint64_t offset = random() % (whole.size() + 10);
    queue.drop_before(offset);
    begin = std::clamp<uint64_t>(offset, begin, whole.size());
    ASSERT_EQ(queue.begin(), begin);
    ASSERT_EQ(contents(queue), Bytes(whole.begin() + begin, whole.end()));
  }
}

TEST(Streams, AReplicaThatJoinsAtAnyPointEqualsThePrimary) {
  Random random(2);
  Streams primary;
  std::map<codec::Effort, Streams> replicas{{codec::Effort::kNone, {}}, {codec::Effort::kLight, {}}};
  for (int round = 0; round < 1000; ++round) {
    if (random() % 10 == 0) {
      for (auto& [effort, replica] : replicas) replica = Streams::load(primary.save()).value();
    }
    const std::vector<StreamUpdate> updates = random_updates(random, primary);
    for (const StreamUpdate& update : updates) primary.apply(update);
    for (auto& [effort, replica] : replicas) {
      const Bytes encoded =
          round % 3 == 0 ? Streams::encode(updates, effort) : Streams::encode_beside({}, updates, effort);
      ASSERT_TRUE(replica.apply(Entry::after({}, 1, true, {}, encoded), {}));
      ASSERT_EQ(replica.save(), primary.save());
    }
  }
}

// Its delta, which is large, is not one.
Entry entry_with(const std::vector<StreamUpdate>& updates) {
  return Entry::after({}, 1, true, Bytes(100 * kKiB),
                      Streams::encode_beside({}, updates, codec::Effort::kNone));
}

Entry with_damaged_output(const Entry& entry) {
  return Entry::after({}, 1, true, {}, entry.streams().first(entry.streams().size() - 1));
}

TEST(Streams, OutputThatIsConfirmedInTimeIsNeverDecoded) {
  Streams streams;
  const Blob output(Bytes(200, 1));
  ASSERT_TRUE(streams.apply(with_damaged_output(entry_with({{.gateway = 7, .output = output}})), {}));
  EXPECT_EQ(streams.progress(), 200);
  EXPECT_FALSE(Streams(streams).decode_output());
  EXPECT_FALSE(streams.live().at(7).output.read_at(0));

  ASSERT_TRUE(streams.apply(entry_with({{.gateway = 7, .confirmed = 200, .output = output}}), {}));
  ASSERT_TRUE(streams.decode_output());
  EXPECT_EQ(contents(streams.live().at(7).output), Bytes(200, 1));
}

TEST(Streams, ASilentGatewaysOutputPinsFewEntries) {
  Streams streams;
  Bytes sent;
  std::vector<std::weak_ptr<Bytes>> bodies;
  for (uint64_t round = 0; round < 400; ++round) {
    const Blob output(Bytes(100, round));
    append(sent, output.view());
    const Entry entry = entry_with({{.gateway = 7, .slot = 1, .output = output},
                                    {.gateway = 8, .slot = 2, .confirmed = 100 * round, .output = output}});
    const auto body = std::make_shared<Bytes>(entry.body.view().begin(), entry.body.view().end());
    bodies.push_back(body);
    ASSERT_TRUE(streams.apply(Entry{entry.position, entry.previous_checksum, Blob(body, *body)}, {}));
  }
  EXPECT_LT(std::ranges::count_if(bodies, [](const auto& body) { return !body.expired(); }),
            8 * kMiB / (100 * kKiB));
  EXPECT_EQ(contents(streams.live().at(7).output), sent);
}

TEST(Streams, OutputIsCompressedUnlessThereIsNoEffort) {
  const std::vector<StreamUpdate> updates{{.gateway = 7, .slot = 1, .output = Blob(Bytes(5000))}};
  EXPECT_GT(Streams::encode(updates, codec::Effort::kNone).size(), 5000);
  EXPECT_LT(Streams::encode(updates, codec::Effort::kLight).size(), 100);
}

TEST(Streams, ProgressCountsAllInputAndOutputEvenOfRetiredGateways) {
  Streams streams;
  streams.apply({.gateway = 7, .slot = 1, .consumed = 30, .output = Blob(Bytes(12))});
  streams.apply({.gateway = 7, .slot = 1, .consumed = 45, .confirmed = 12, .retire = true});
  EXPECT_EQ(streams.progress(), 57);
  EXPECT_TRUE(streams.is_retired(7));
  EXPECT_EQ(streams.held_bytes(), 0);
  EXPECT_EQ(streams.next_slot(), 2);
}

TEST(Checkpoint, OneThatIsCutShortIsRefused) {
  Random random(3);
  Checkpoint checkpoint{{3, 40, 20, random(), 1}, {}};
  for (int round = 0; round < 40; ++round) {
    for (const StreamUpdate& update : random_updates(random, checkpoint.streams))
      checkpoint.streams.apply(update);
  }
  const Bytes saved = checkpoint.save();
  EXPECT_EQ(Checkpoint::load(saved).value().save(), saved);
  for (size_t size = 0; size < saved.size(); ++size)
    ASSERT_FALSE(Checkpoint::load(ByteView(saved).first(size)));
}

}  // namespace
}  // namespace ccr::protocol
