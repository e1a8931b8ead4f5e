#include "tests/witness/history.h"

#include <mutex>

#include "codec/compress.h"
#include "codec/delta.h"

namespace ccr::witness {
namespace {

constexpr protocol::GatewayId kGateway = 7;

// Few pages, so that changes pile up, at the edges of blocks and of stripes.
constexpr std::array<BlockNumber, 5> kUsedBlocks{0, 1, 7, 8, History::kBlocks - 1};
constexpr size_t kUsedPerBlock = 8;

PageNumber used_page(size_t block, size_t page) {
  return kUsedBlocks.at(block) * kPagesPerBlock + (kPagesPerBlock - 4 + page) % kPagesPerBlock;
}

Bytes page_of(const Pages& pages, PageNumber page) {
  const auto found = pages.find(page);
  return found == pages.end() ? Bytes(kPageSize) : *found->second;
}

Bytes block_of(const Pages& pages, BlockNumber block) {
  Bytes contents(kBlockSize);
  for (auto page = pages.lower_bound(block * kPagesPerBlock);
       page != pages.lower_bound((block + 1) * kPagesPerBlock); ++page) {
    std::ranges::copy(*page->second, contents.data() + page->first % kPagesPerBlock * kPageSize);
  }
  return contents;
}

}  // namespace

History::History(uint64_t seed, Kind kind) : random_(seed), kind_(kind), moments_(1) {
  moments_[0].entry.position = {1, kFirst, 40, random_(), 1};
  for (int left = 8; left > 0; --left)
    moments_[0].pages[pick_page()] = std::make_shared<Bytes>(noise(kPageSize));
}

const protocol::Entry& History::extend(protocol::Term term, bool ends_epoch, size_t change_count) {
  Moment next = moments_.back();
  const auto write = [&](codec::DeltaWriter& writer) {
    for (size_t left = change_count; left > 0; --left) change(next.pages, writer);
  };
  const Bytes pages =
      encode_delta(write, kPages, kind_ == Kind::kLines ? codec::Form::kSplit : codec::Form::kPaged);
  const uint64_t sent = next.streams.live().empty() ? 0 : next.streams.live().at(kGateway).output.end();
  const protocol::StreamUpdate update{
      kGateway, 1, last(), sent - below(std::min<uint64_t>(sent, 99) + 1), false, Blob(noise(below(80)))};
  next.streams.apply(update);
  next.entry = protocol::Entry::after(next.entry.position, term, ends_epoch, pages,
                                      protocol::Streams::encode({update}));
  return moments_.emplace_back(std::move(next)).entry;
}

void History::change(Pages& pages, codec::DeltaWriter& writer) {
  const bool sweeps = kind_ == Kind::kDense || (kind_ == Kind::kLines && last() % 16 == 0);
  if (kind_ == Kind::kLines && !sweeps && below(2) == 0) return change_lines(pages, writer);
  if (sweeps && below(4) != 0) {
    const PageNumber page = used_page(swept_ / kUsedPerBlock % kUsedBlocks.size(), swept_ % kUsedPerBlock);
    ++swept_;
    pages[page] = std::make_shared<Bytes>(noise(kPageSize));
    return writer.whole(page, pages[page]->data());
  }
  const PageNumber page = pick_page();
  const Bytes before = page_of(pages, page);
  Bytes after = before;
  switch (below(16)) {
    case 0: {
      const uint32_t count = 1 + below(below(8) == 0 ? kPages - page : std::min<uint32_t>(kPages - page, 3));
      pages.erase(pages.lower_bound(page), pages.lower_bound(page + count));
      return writer.zero(page, count);
    }
    case 1:
    case 2:
      return writer.check(page, codec::hash_page(before.data()));
    case 3:
    case 4:
      after = noise(kPageSize);
      writer.whole(page, after.data());
      break;
    case 5:  // shifted contents: the kind of patch that cannot be applied twice
      std::rotate(after.begin(), after.begin() + 24, after.end());
      after[0] |= 1;
      writer.page(page, before.data(), after.data());
      break;
    default:
      for (uint64_t left = 1 + below(20); left > 0; --left) after[below(kPageSize)] = 1 + below(255);
      writer.page(page, before.data(), after.data());
  }
  pages[page] = std::make_shared<Bytes>(std::move(after));
}

// The check keeps the next lines from being taken for more of the same moment.
void History::change_lines(Pages& pages, codec::DeltaWriter& writer) {
  thread_local Bytes image(kPages * kPageSize);
  std::vector<codec::LineNumber> lines;
  Bytes before;
  PageNumber page = 0;
  for (uint64_t left = 1 + below(40); left > 0; --left) {
    page = pick_page();
    Bytes contents = page_of(pages, page);
    const size_t line = below(4);
    lines.push_back(page * kLinesPerPage + line);
    append(before, ByteView(contents).subspan(line * kLineSize, kLineSize));
    for (uint64_t bytes = uint64_t{1} << below(8); bytes > 0; --bytes)
      contents[line * kLineSize + below(kLineSize)] = 1 + below(255);
    std::ranges::copy(contents, &image[page * kPageSize]);
    pages[page] = std::make_shared<Bytes>(std::move(contents));
  }
  writer.logged_lines(lines, before.data(), image.data());
  writer.check(page, codec::hash_page(pages[page]->data()));
}

PageNumber History::pick_page() {
  const uint64_t block = below(kUsedBlocks.size());
  return used_page(block, below(kUsedPerBlock));
}

Bytes History::noise(size_t size) {
  Bytes bytes(size);
  for (uint8_t& byte : bytes) byte = static_cast<uint8_t>(random_());
  return bytes;
}

image::BlockRun History::block(BlockNumber number, protocol::Index as_of) const {
  const Bytes contents = block_of(at(as_of).pages, number);
  Bytes encoded;
  if (contents != Bytes(kBlockSize)) codec::encode_block(contents.data(), codec::PageSet().set(), encoded);
  return {number, 1, as_of, Blob(std::move(encoded))};
}

Bytes encode_delta(const std::function<void(codec::DeltaWriter&)>& write, PageNumber page_count,
                   codec::Form form) {
  thread_local Bytes raw(codec::kMaxRawDeltaSize);
  codec::DeltaWriter writer(raw, codec::Simd::kPortable);
  write(writer);
  Bytes encoded;
  thread_local codec::Encoder encoder;
  CCR_CHECK(encoder.encode(ByteView(raw).first(writer.size()), page_count, codec::Effort::kThorough, encoded,
                           codec::Checks::kSent, form));
  return encoded;
}

Result<> compare(image::Snapshot& snapshot, const Moment& moment) {
  if (snapshot.checkpoint().save() != moment.checkpoint().save()) return fail("wrong checkpoint");
  std::mutex mutex;
  std::set<BlockNumber> expected;
  for (const auto& [page, contents] : moment.pages) expected.insert(page / kPagesPerBlock);
  CCR_TRY(snapshot.walk([&](BlockNumber block, const uint8_t* contents) -> Result<> {
    const std::scoped_lock lock(mutex);
    if (expected.erase(block) == 0) return fail("wrong block {}: it is unexpected", block);
    if (std::memcmp(contents, block_of(moment.pages, block).data(), kBlockSize) != 0)
      return fail("wrong block {}", block);
    return {};
  }));
  if (!expected.empty()) return fail("wrong block {}: it is absent", *expected.begin());
  return {};
}

}  // namespace ccr::witness
