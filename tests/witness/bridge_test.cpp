#include "tests/witness/fixture.h"
#include "tests/witness/simulated_disk.h"
#include "witness/bridge_log.h"

namespace ccr::witness {
namespace {

using protocol::Entry;
using protocol::Index;

class BridgeLog : public StoreTest {
 protected:
  void create() {
    store_ =
        create_bridge(directory_, test_member(), test_spec(), history_.at(History::kFirst).entry.position)
            .value();
  }
};

// The checksum of each entry that the reader gives, to the bridge's end.
std::vector<uint64_t> read_all(const OpenedBridge& bridge, Index after) {
  std::vector<uint64_t> checksums;
  for (const Index last = bridge.summary.history.last; after < last;) {
    const std::vector<Entry> entries = bridge.reader->read(after, last).value();
    for (const Entry& entry : entries) {
      EXPECT_EQ(entry.position.index, ++after);
      checksums.push_back(entry.position.checksum);
    }
  }
  return checksums;
}

TEST_F(BridgeLog, ThatIsEmptyClaimsNoRelease) {
  create();
  close();
  const OpenedBridge bridge = open_bridge(directory_).value();
  EXPECT_EQ(bridge.summary.history.last, History::kFirst);
  EXPECT_EQ(bridge.summary.released, 0);
  EXPECT_FALSE(bridge.reader->read(History::kFirst, History::kFirst + 1));
}

TEST_F(BridgeLog, IsReadFromAnyEntryAcrossSegments) {
  create();
  ASSERT_OK(append_epochs(*store_, history_, 300));
  close();
  const OpenedBridge bridge = open_bridge(directory_).value();
  ASSERT_GT(Folder{directory_}.list_segments()->size(), 3);
  for (const Index after : {History::kFirst + 200, History::kFirst, history_.last() - 1}) {
    std::vector<uint64_t> expected;
    for (Index index = after + 1; index <= history_.last(); ++index)
      expected.push_back(history_.at(index).entry.position.checksum);
    EXPECT_EQ(read_all(bridge, after), expected);
  }
}

TEST_F(BridgeLog, SampleOfVersion1OpensWhole) {
  write_files(directory_, read_files(Path(CCR_SAMPLES) / "bridge-v1"));
  const OpenedBridge bridge = open_bridge(directory_).value();
  const protocol::Bridge named{test_member(), {7, protocol::Role::kWitness, "lapsed", "10.0.0.7:7000"}};
  EXPECT_EQ(bridge.recovered.record.value().bridge, named);
  EXPECT_EQ(bridge.summary.history.runs.front().first, 100);
  EXPECT_EQ(bridge.summary.history.term_at(102), 1);
  EXPECT_EQ(bridge.summary.history.term_at(103), 2);
  EXPECT_EQ(bridge.summary.released, 102);
  EXPECT_EQ(read_all(bridge, 100).size(), 4);
}

// Writes tests/samples/bridge-new: a bridge that has outlived a restart of its guest.
TEST_F(BridgeLog, DISABLED_WriteSample) {
  create();
  const protocol::Member lapsed{7, protocol::Role::kWitness, "lapsed", "10.0.0.7:7000"};
  store_->save_record({.spec = test_spec(), .version = 5, .term = 2, .bridge = {{test_member(), lapsed}}});
  for (const protocol::Term term : {1, 1, 2}) store_->append(history_.extend(term, true, 5));
  store_->release(History::kFirst + 2);
  ASSERT_OK(wait_for(*store_, store_->append(history_.extend(2, true, 5))));
  close();
  write_files(Path(CCR_SAMPLES) / "bridge-new", read_files(directory_));
}

}  // namespace
}  // namespace ccr::witness
