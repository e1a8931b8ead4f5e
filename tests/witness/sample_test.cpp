// Files that a released version wrote must open in every later one. Never rewrite a sample: add another.
#include "base/hash.h"
#include "tests/witness/fixture.h"
#include "tests/witness/simulated_disk.h"
#include "witness/manifest.h"

namespace ccr::witness {
namespace {

class Sample : public StoreTest {
 protected:
  // All that the copy holds, as text.
  Result<std::string> describe() {
    const Recovered recovered = CCR_TRY(reopen());
    std::string text = fmt::format("copy {:x} on {}\nworkload {}\nrecord version {}\nterm {}\nreleased {}\n",
                                   recovered.member.id, recovered.member.host, recovered.spec.name,
                                   recovered.record.value().version, recovered.term, recovered.base.index);
    for (const protocol::Position& entry : recovered.entries) {
      text += fmt::format("entry {} term {} epoch {} {:x}\n", entry.index, entry.term, entry.epoch,
                          entry.checksum);
    }
    const std::unique_ptr<image::Snapshot> snapshot =
        CCR_TRY(store_->snapshot(recovered.entries.back().index));
    for (const auto& [gateway, stream] : snapshot->checkpoint().streams.live()) {
      Bytes held;
      while (held.size() < stream.output.size())
        append(held, stream.output.piece_at(stream.output.begin() + held.size()).view());
      text += fmt::format("gateway {} consumed {} sent {} {}\n", gateway, stream.consumed,
                          stream.output.end(), sha256_hex(held));
    }
    std::vector<std::string> blocks(recovered.spec.image_bytes / kBlockSize);
    CCR_TRY(snapshot->walk([&](BlockNumber block, const uint8_t* contents) {
      blocks.at(block) = fmt::format("block {} {}\n", block, sha256_hex({contents, kBlockSize}));
      return Result<>();
    }));
    return fmt::format("{}{}", text, fmt::join(blocks, ""));
  }
};

TEST_F(Sample, OfVersion1OpensWhole) {
  const Path sample = Path(CCR_SAMPLES) / "witness-v1";
  write_files(directory_, read_files(sample / "copy"));
  const Result<std::string> found = describe();
  ASSERT_OK(found);
  EXPECT_EQ(*found, as_text(read_file(sample / "contents.txt", kMiB).value()));
}

// Writes tests/samples/witness-new: a copy that has been merged, truncated and left with unreleased entries.
TEST_F(Sample, DISABLED_Write) {
  store_ = create_filled(directory_, history_, kTinyLog).value();
  ASSERT_OK(append_epochs(*store_, history_, 24));
  ASSERT_TRUE(eventually([&] { return Manifest::load({directory_})->log_start.segment > 0; }));
  const Hold no_more_merges = store_->hold(0);
  store_->append(history_.extend(1, false, 5));
  history_.truncate(history_.last() - 1);
  store_->accept_term(2);
  store_->truncate(history_.last());
  store_->save_record({test_spec(), 7, 2});
  store_->append(history_.extend(2, false, 60));
  ASSERT_OK(wait_for(*store_, store_->append(history_.extend(2, true, 20))));
  const std::string contents = describe().value();
  ASSERT_OK(check_snapshot(*store_, history_, history_.last()));
  close();
  const Path sample = Path(CCR_SAMPLES) / "witness-new";
  write_files(sample / "copy", read_files(directory_));
  ASSERT_OK(replace_file(sample / "contents.txt", as_bytes(contents), 0644));
}

}  // namespace
}  // namespace ccr::witness
