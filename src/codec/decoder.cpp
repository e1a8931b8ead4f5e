// Joins the streams of an encoded delta into changes, and applies those. A kPatch's payload is a count of
// moves in one byte, the moves, and a patch.
#include <algorithm>
#include <array>
#include <bit>
#include <utility>

#include "base/peer_errors.h"
#include "codec/delta.h"
#include "codec/last_values.h"
#include "codec/line_guesser.h"
#include "codec/moves.h"
#include "codec/pages.h"
#include "codec/split_lines.h"
#include "codec/stream.h"

namespace ccr::codec {
namespace {

constexpr size_t kMaxPatchPayload = 1 + kMaxMoves * sizeof(Move) + kPatchRoom;
constexpr size_t kMaxPatchesOfLines = kLinesPerRecord * (1 + 2 * kMaskSize + kLineSize);
// Only lines make payloads that are larger than their raw record, so this holds all that an Encoder can make.
constexpr size_t kArenaSize = kMaxRawDeltaSize + std::max(kMaxPatchPayload, kMaxPatchesOfLines);
static_assert(kMaxLinesRecord + kLineSize <= kMaxPatchesOfLines, "LineBins reads a line's worth after one");
constexpr size_t kPatchStreams = 4;  // which come before the whole pages
constexpr size_t kMaxChanges = kMaxRawDeltaSize / sizeof(RawHeader);

ByteView take_moves(Reader& payload) { return payload.raw(payload.fixed<uint8_t>() * sizeof(Move)); }

// It is a stream that is always stored.
ByteView take_split_lines(Reader& reader) {
  const uint64_t header = reader.varint();
  return reader.raw(header % 2 == 0 ? header / 2 : UINT64_MAX);
}

// Leaves the reader after the patches' streams, and returns the version.
uint8_t skip_patches(Reader& reader) {
  const auto version = reader.fixed<uint8_t>();
  for (size_t stream = 0; stream < kPatchStreams; ++stream) skip_stream(reader);
  return version;
}

}  // namespace

class Decoder::State {
 public:
  Result<std::span<const Change>> decode(ByteView encoded, PageNumber page_count, bool fills_pages,
                                         Form form) {
    changes_.clear();
    whole_pages_.clear();
    free_ = arena_.get();
    if (encoded.empty()) return changes_;
    Reader reader(encoded);
    const auto version = reader.fixed<uint8_t>();
    if (version < kDeltaVersion || version > kSplitDeltaVersion)
      return fail("a delta has the unknown version {:#x}", version);
    const std::array streams{&places_, &steps_, &masks_, &values_};
    for (size_t index = 0; index < streams.size(); ++index) {
      *streams[index] = Reader(CCR_TRY(read_stream(reader, kMaxRawDeltaSize, scratch_[index])));
    }
    split_.clear();
    if (version == kSplitDeltaVersion && !split_.read(take_split_lines(reader)))
      return fail("a delta's lines are malformed");
    CCR_TRY(read_changes(page_count, version, form));
    if (fills_pages) CCR_TRY(find_whole_pages(reader));
    if ((fills_pages && !reader.finished()) || !split_.is_finished() ||
        !std::ranges::all_of(streams, &Reader::finished)) {
      return fail("the streams of a delta disagree in size");
    }
    return changes_;
  }

  bool apply_payload(ByteView payload, uint8_t* page) {
    Reader reader(payload);
    moves_.clear();
    for (Reader moves(take_moves(reader)); moves.remaining() > 0;) moves_.push_back(moves.fixed<Move>());
    if (!moves_.empty()) {
      if (!std::ranges::all_of(moves_, &Move::in_page)) return false;
      std::copy_n(page, kPageSize, before_.data());
      apply_moves(moves_, before_.data(), page);
    }
    return apply_patch(simd_, reader.rest(), page);
  }

 private:
  Result<> find_whole_pages(Reader& reader) {
    const std::vector<const uint8_t*> places = CCR_TRY(find_pages(reader, whole_pages_));
    auto place = places.begin();
    for (auto change = changes_.begin(); place != places.end(); ++change) {
      if (change->kind == Change::Kind::kWhole) change->payload = {*place++, kPageSize};
    }
    return {};
  }

  Result<> read_changes(PageNumber page_count, uint8_t version, Form form) {
    uint64_t page = 0;
    guesser_ = {};
    while (steps_.remaining() > 0) {
      if (is_full()) return fail("a delta expands past the limit");
      page += unzigzag(places_.varint());
      if (page >= page_count) return fail("a delta names page {} of {}", page, page_count);
      const auto step = steps_.fixed<Step>();
      if ((step == Step::kLines || step == Step::kCodedLines) && version == kFlatDeltaVersion) {
        if (!read_lines(step, page_count, form)) return fail("a delta has a bad record of lines");
        continue;
      }
      if (step == Step::kSplitLines) {
        if (!read_split_lines(page_count, form)) return fail("a delta has bad lines");
        continue;
      }
      Change& change = changes_.emplace_back(Change{Change::Kind::kPatch, static_cast<PageNumber>(page), 1});
      uint8_t* const payload = free_;
      if (!read_change(step, change, page_count)) return fail("a delta has a bad change for page {}", page);
      change.payload = {payload, free_};
    }
    return {};
  }

  bool is_full() const { return changes_.size() >= kMaxChanges || free_ > arena_.get() + kMaxRawDeltaSize; }

  ByteView decode_heads(size_t count) {
    const ByteView coded = masks_.raw(count * sizeof(CodedHead));
    for (size_t at = 0; at < coded.size() / sizeof(CodedHead); ++at)
      heads_[at] = guesser_.decode(load<CodedHead>(&coded[at * sizeof(CodedHead)]));
    return {reinterpret_cast<const uint8_t*>(heads_.data()), count * sizeof(LineHead)};
  }

  bool read_lines(Step step, PageNumber page_count, Form form) {
    const auto count = places_.fixed<uint8_t>();
    if (count > kLinesPerRecord) return false;
    const ByteView heads = step == Step::kLines ? places_.raw(count * sizeof(LineHead)) : decode_heads(count);
    if (!places_.ok() || !masks_.ok()) return false;
    Lines lines{{reinterpret_cast<const LineHead*>(heads.data()), count}, {}};
    lines.words = values_.raw(size_of_words(simd_, lines.heads, page_count).value_or(SIZE_MAX));
    if (!values_.ok()) return false;
    add_lines(lines, form);
    return true;
  }

  bool read_split_lines(PageNumber page_count, Form form) {
    for (const auto take : {&SplitLinesReader::take_partial, &SplitLinesReader::take_full}) {
      for (uint64_t left = places_.varint(); left > 0;) {
        const Lines lines = (split_.*take)(std::min(left, kLinesPerRecord), page_count);
        if (lines.heads.empty() || is_full()) return false;
        add_lines(lines, form);
        left -= lines.heads.size();
      }
    }
    return true;
  }

  void add_lines(Lines lines, Form form) {
    if (form == Form::kFlat) {
      const ByteView heads(reinterpret_cast<const uint8_t*>(lines.heads.data()), lines.heads.size_bytes());
      uint8_t* const end = store(store_bytes(store_bytes(free_, lines.words), heads),
                                 static_cast<uint8_t>(lines.heads.size()));
      return changes_.push_back({Change::Kind::kLines, 0, 0, {std::exchange(free_, end), end}});
    }
    while (!lines.heads.empty()) {
      const PageNumber page = lines.heads.front().page();
      uint8_t* const patch = store(free_, uint8_t{0});  // no moves
      uint8_t* const end = patch + take_patch(lines, patch);
      changes_.push_back({Change::Kind::kPatch, page, 1, {std::exchange(free_, end), end}});
    }
  }

  bool read_change(Step step, Change& change, PageNumber page_count) {
    switch (step) {
      case Step::kWhole:
        change.kind = Change::Kind::kWhole;
        whole_pages_.push_back(std::exchange(free_, free_ + kPageSize));
        return true;
      case Step::kZero: {
        const uint64_t count = places_.varint();
        change.kind = Change::Kind::kZero;
        change.count = count;
        return count != 0 && count <= page_count - change.page;
      }
      case Step::kCheck:
        change.kind = Change::Kind::kCheck;
        free_ = store(free_, places_.fixed<uint64_t>());
        return true;
      case Step::kMoves:
        return read_moves() && read_patch(steps_.fixed<Step>());
      default:
        *free_++ = 0;
        return read_patch(step);
    }
  }

  bool read_moves() {
    const auto count = places_.fixed<uint8_t>();
    if (count > kMaxMoves) return false;
    *free_++ = count;
    for (size_t left = count; left > 0; --left) {
      const auto move = places_.fixed<Move>();
      if (!move.in_page()) return false;
      free_ = store(free_, move);
    }
    return true;
  }

  bool read_patch(Step step) {
    uint64_t lines = 0;
    uint8_t* masks = free_ + kMaskSize;
    size_t value_count = 0;
    for (size_t line = 0; step != Step::kNoLines; ++line, step = steps_.fixed<Step>()) {
      line += static_cast<uint8_t>(step) % kLinesPerPage;
      if (step >= Step::kMoves || line >= kLinesPerPage) return false;
      lines |= uint64_t{1} << line;
      const uint64_t mask = read_mask();
      masks = store(masks, mask);
      value_count += count_bits(mask);
      if (step >= Step::kLastLine) break;
    }
    store(free_, lines);
    free_ = store_bytes(masks, values_.raw(value_count));
    return true;
  }

  uint64_t read_mask() {
    unsigned words = masks_.fixed<uint8_t>();
    uint64_t mask = words == 0 ? kWholeLine : 0;
    for (; words != 0; words &= words - 1) {
      mask |= uint64_t{masks_.fixed<uint8_t>()} << 8 * std::countr_zero(words);
    }
    return mask;
  }

  const Simd simd_ = best_simd();
  std::array<Bytes, kPatchStreams> scratch_;
  Reader places_{{}}, steps_{{}}, masks_{{}}, values_{{}};
  const std::unique_ptr<uint8_t[]> arena_ = std::make_unique_for_overwrite<uint8_t[]>(kArenaSize);
  uint8_t* free_ = nullptr;  // payloads fill the arena up to here
  std::vector<Change> changes_;
  std::vector<uint8_t*> whole_pages_;
  std::vector<Move> moves_;
  LineGuesser guesser_;
  SplitLinesReader split_{simd_};
  std::array<LineHead, kLinesPerRecord> heads_;
  std::array<uint8_t, kPageSize> before_;
};

Decoder::Decoder() : state_(std::make_unique<State>()) {}
Decoder::~Decoder() = default;

Result<std::span<const Change>> Decoder::decode(ByteView encoded, PageNumber page_count) {
  return state_->decode(encoded, page_count, true, Form::kPaged);
}

Result<std::span<const Change>> Decoder::decode_flat(ByteView encoded, PageNumber page_count) {
  return state_->decode(encoded, page_count, true, Form::kFlat);
}

Result<std::span<const Change>> Decoder::outline(ByteView encoded, PageNumber page_count) {
  return state_->decode(encoded, page_count, false, Form::kPaged);
}

Result<> Decoder::apply(const Change& change, uint8_t* page) {
  switch (change.kind) {
    case Change::Kind::kPatch:
      if (!state_->apply_payload(change.payload, page)) break;
      return {};
    case Change::Kind::kWhole:
      if (change.payload.size() != kPageSize) break;
      store_bytes(page, change.payload);
      return {};
    case Change::Kind::kZero:
      std::fill_n(page, kPageSize, 0);
      return {};
    case Change::Kind::kCheck:
      if (Reader(change.payload).fixed<uint64_t>() == hash_page(page)) return {};
      return fail(Error::Kind::kFailedCheck, "page {} {}", change.page, wording::kFailedCheck);
    case Change::Kind::kLines:
      break;
  }
  return fail("the change to page {} is malformed", change.page);
}

size_t whole_page_bytes(ByteView encoded) {
  Reader reader(encoded);
  if (skip_patches(reader) == kSplitDeltaVersion) take_split_lines(reader);
  return reader.remaining();
}

std::optional<ByteView> split_lines_of(ByteView encoded) {
  if (encoded.empty() || encoded[0] != kSplitDeltaVersion) return std::nullopt;
  Reader reader(encoded);
  skip_patches(reader);
  return take_split_lines(reader);
}

Result<ByteView> values_of(ByteView encoded, size_t max_size, Bytes& scratch) {
  if (encoded.empty()) return encoded;
  Reader reader(encoded.subspan(sizeof kDeltaVersion));
  for (size_t stream = 1; stream < kPatchStreams; ++stream) skip_stream(reader);
  const bool is_last = !last_values.coded.empty() && last_values.values.size() <= max_size &&
                       as_text(Reader(reader).rest()).starts_with(as_text(last_values.coded));
  if (!is_last) return read_stream(reader, max_size, scratch);
  scratch = last_values.values;
  return ByteView(scratch);
}

void prefetch(const Change& change, const uint8_t* page) {
  constexpr uint64_t kFirstLines = 0xf;       // the CPU runs ahead of a sweep through the rest
  if (change.kind == Change::Kind::kLines) {  // the others are fetched as it is applied
    const LineNumber first = Lines::of(change.payload).heads.front().line;
    return __builtin_prefetch(page + first % kLinesPerPage * kLineSize, 1);
  }
  Reader payload(change.payload);
  const bool lines_only = change.kind == Change::Kind::kPatch && take_moves(payload).empty();
  for (uint64_t lines = lines_only ? payload.fixed<uint64_t>() : kFirstLines; lines != 0;
       lines &= lines - 1) {
    __builtin_prefetch(page + std::countr_zero(lines) * kLineSize, 1);
  }
}

}  // namespace ccr::codec
