#include "tests/archive/fixture.h"

#include "archive/retrieval.h"
#include "archive/trail.h"
#include "base/hash.h"

namespace ccr::archive {
namespace {

using protocol::Entry;
using protocol::Position;

// Checks what a Rebuild does.
struct CheckingSink final : image::StoredSink {
  Result<> begin(const image::StoredHead& head) override {
    last = head.checkpoint.position;
    return {};
  }
  Result<> put(BlockNumber /*block*/, ByteView encoded) override {
    return as_text(encoded) == "block" ? Result<>() : fail("a wrong block");
  }
  Result<> add(const Entry& entry) override {
    EXPECT_TRUE(entry.follows(std::exchange(last, entry.position)));
    return {};
  }

  Position last;
};

}  // namespace

Result<std::optional<Batch>> ToyWitness::read_after(const protocol::Record& /*record*/,
                                                    const Position& position, protocol::Index stored) {
  kept_after = stored;
  if (position == state.checkpoint) return batch_from(0);
  const auto found = std::ranges::find(log, position, &Entry::position);
  if (found == log.end()) return std::nullopt;
  return batch_from(found - log.begin() + 1);
}

Batch ToyWitness::batch_from(size_t first) const {
  const std::span entries = std::span(log).subspan(first, std::min(batch_size, log.size() - first));
  return {state, {entries.begin(), entries.end()}};
}

void ToyWitness::add(UnixMicros time, const Event& output, bool ends_epoch, ByteView arrivals) {
  Bytes events;
  append_event(events, output);
  const Bytes streams =
      protocol::Streams::encode({{.gateway = 9, .slot = 1, .output = Blob(std::move(events))}});
  log.push_back(Entry::after(last(), term, ends_epoch, {}, streams, {time * 1us, arrivals}));
  state.released = last().index;
}

void ToyWitness::merge() {
  state.checkpoint = last();
  state.has_merged_traffic = true;
  log.clear();
}

ArchiveTest::ArchiveTest()
    : folder_(std::filesystem::temp_directory_path() / fmt::format("ccr-archive-{:x}", random_id())),
      archive_(Archive::open(folder_, {}, Archive::IfAbsent::kCreate, {}).value()) {}

ArchiveTest::~ArchiveTest() { std::filesystem::remove_all(folder_); }

void ArchiveTest::reply(UnixMicros time) {
  witness_.add(time, {EventKind::kData, kClient, as_bytes(std::to_string(time))});
}

void ArchiveTest::ship() {
  for (Shipper shipper(*archive_, witness_); shipper.step(record_, {}).value().has_more;) continue;
}

void ArchiveTest::ship_replies(std::initializer_list<UnixMicros> times) {
  for (const UnixMicros time : times) {
    reply(time);
    ship();
  }
}

void ArchiveTest::stay_idle_until(UnixMicros time) {
  LogHeader mark = archive_->last().value().next_header();
  mark.whole_until = time;
  ASSERT_TRUE(archive_->append(mark));
}

void ArchiveTest::take_base(UnixMicros time, Peers peers) {
  const LogHeader last = archive_->last().value().header;
  backup::Head head;
  head.description.spec = {.image_bytes = kBlockSize, .program_hash = sha256_hex({}), .argv = {"toy"}};
  head.description.position = last.after;
  BaseWriter base(*archive_, last, time);
  backup::FileWriter file(std::bind_front(&BaseWriter::write, &base));
  ASSERT_TRUE(file.write_head(head) && file.write_block(0, as_bytes("block")) && file.finish());
  ASSERT_EQ(error_of(base.commit(head.description, std::move(peers), last.number)), "");
}

std::string ArchiveTest::restore(std::optional<UnixMicros> until) const {
  const auto reach = [&]() -> Result<UnixMicros> {
    LogHeader last;
    if (!until) last = CCR_TRY(archive_->last()).header;
    RestorePoint point =
        CCR_TRY(until ? restore_point_at(*archive_, *until) : last_restore_point(*archive_, last));
    Retrieval retrieval(*archive_, std::move(point));
    CheckingSink sink;
    CCR_TRY(retrieval.read_head());
    CCR_TRY(retrieval.put_into(sink));
    EXPECT_EQ(sink.last.index, retrieval.moment().index);
    return retrieval.moment().time;
  };
  const Result<UnixMicros> time = reach();
  return time ? std::to_string(*time) : time.error().message;
}

std::string ArchiveTest::trail(std::optional<UnixMicros> since, std::optional<UnixMicros> until) const {
  std::vector<std::string> words;
  const auto on_reply = [&](const Reply& reply) -> Result<> {
    words.push_back(fmt::format("{}{}", reply.address, as_text(reply.data)));
    return {};
  };
  const auto on_seam = [&](const Seam& seam) {
    constexpr std::array kNames{"start",    "hand-over", "setback", "late start", "gap",
                                "recovery", "take-over", "ahead",   "end"};
    words.push_back(fmt::format("[{} {}-{}]", kNames.at(static_cast<size_t>(seam.kind)), seam.from, seam.to));
  };
  if (const Result<> read = read_trail(*archive_, {since, until, now_}, {on_reply, on_seam}); !read)
    words.push_back(read.error().message);
  return fmt::to_string(fmt::join(words, " "));
}

std::vector<Path> ArchiveTest::objects() const {
  std::vector<Path> files;
  for (const auto& file : std::filesystem::recursive_directory_iterator(folder_)) {
    if (file.is_regular_file() && file.path().filename() != "README") files.push_back(file);
  }
  std::ranges::sort(files);
  return files;
}

}  // namespace ccr::archive
