// Splits a raw delta into streams of like bytes, and chooses how each dense page travels.
#include <algorithm>
#include <array>
#include <bit>
#include <optional>
#include <utility>

#include "codec/columns.h"
#include "codec/delta.h"
#include "codec/last_values.h"
#include "codec/line_guesser.h"
#include "codec/moves.h"
#include "codec/pages.h"
#include "codec/split_lines.h"
#include "codec/stream.h"

namespace ccr::codec {
namespace {

// Compressing this few dense pages takes little time, and they may be most of a small delta.
constexpr size_t kFewDensePages = 4;
constexpr uint64_t kLeastProofOfSweeps = 1024;  // pages
constexpr uint64_t kMostProofOfSweeps = 1024 * kLeastProofOfSweeps;

struct Record {
  RawKind kind;
  PageNumber page;
  ByteView body;  // the guest can change these bytes at any time, so none that is a size is read twice
};

bool is_dense(const Record& record) {
  return record.kind == RawKind::kDense || record.kind == RawKind::kWhole;
}

bool is_lines(const Record& record) { return record.kind == RawKind::kLines; }

// Packing fields takes less time than the bytes that it saves would further on, so it needs no effort.
Packing choose_packing(Effort effort, Form form, size_t dense_count) {
  const bool are_few = dense_count <= kFewDensePages;
  const bool compresses = effort >= Effort::kThorough || (effort == Effort::kLight && are_few);
  return {compresses, form != Form::kPaged && (compresses || !are_few),
          form != Form::kPaged && effort >= Effort::kThorough};
}

// The streams of one encoded delta, before compression.
class Streams {
 public:
  void clear() {
    for (Bytes* stream : {&places_, &steps_, &masks_, &values_}) stream->clear();
    pages_.clear();
    split_.clear();
    split_before_ = {};
    last_page_ = 0;
    version_ = kDeltaVersion;
  }

  void begin_change(PageNumber page) {
    Writer(places_).varint(zigzag(uint64_t{page} - std::exchange(last_page_, page)));
  }

  void add_zero(uint32_t count) {
    add_step(Step::kZero);
    Writer(places_).varint(count);
  }

  void add_check(ByteView hash) {
    add_step(Step::kCheck);
    append(places_, hash);
  }

  void add_whole(const WholePage& page) {
    add_step(Step::kWhole);
    pages_.push_back(page);
  }

  void add_lines(const Lines& lines) {
    if (std::exchange(version_, kFlatDeltaVersion) == kDeltaVersion) guesser_ = {};
    begin_change(last_page_);
    add_step(Step::kCodedLines);
    places_.push_back(lines.heads.size());
    std::array<CodedHead, kLinesPerRecord> coded;
    std::ranges::transform(lines.heads, coded.begin(), [this](LineHead head) { return guesser_.code(head); });
    append(masks_, {reinterpret_cast<const uint8_t*>(coded.data()), lines.heads.size() * sizeof(CodedHead)});
    append(values_, lines.words);
  }

  bool add_split_lines(const Lines& lines, PageNumber page_count) {
    version_ = kSplitDeltaVersion;
    return split_.add(lines, page_count);
  }

  // All since the last call make one change.
  void end_split_lines() {
    const LineCounts now = split_.end_moment(), before = std::exchange(split_before_, now);
    if (now.partial == before.partial && now.full == before.full) return;
    begin_change(last_page_);
    add_step(Step::kSplitLines);
    Writer(places_).varint(now.partial - before.partial);
    Writer(places_).varint(now.full - before.full);
  }

  void add_moves(std::span<const Move> moves, bool lines_follow) {
    add_step(Step::kMoves);
    Writer writer(places_);
    writer.varint(moves.size());
    for (const Move& move : moves) writer.fixed(move);
    if (!lines_follow) add_step(Step::kNoLines);
  }

  // False if that is not exactly one patch, in which every mask has a bit.
  bool add_patch(ByteView patch) {
    Reader reader(patch);
    const auto lines = reader.fixed<uint64_t>();
    size_t value_count = 0;
    size_t next_line = 0;
    for (uint64_t rest = lines; rest != 0;) {
      const size_t line = std::countr_zero(rest);
      rest &= rest - 1;
      add_step(rest == 0 ? Step::kLastLine : Step::kLine, line - std::exchange(next_line, line + 1));
      const auto mask = reader.fixed<uint64_t>();
      if (mask == 0) return false;
      add_mask(mask);
      value_count += count_bits(mask);
    }
    append(values_, reader.raw(value_count));
    return lines != 0 && reader.finished();
  }

  void write(Effort effort, Packing packing, Bytes& out) {
    const auto unless_stored = [&](Search search) {
      return effort == Effort::kNone ? Search::kNothing : search;
    };
    const bool has_records = std::ranges::any_of(pages_, [](WholePage page) { return page.stride != 0; });
    const bool is_new = (packing.may_use_fields && has_records) || (packing.may_use_steps && !pages_.empty());
    out.push_back(std::max(version_, is_new ? kFlatDeltaVersion : kDeltaVersion));
    write_stream(places_, unless_stored(Search::kFrequencies), out);
    write_stream(steps_, unless_stored(Search::kFrequencies), out);
    const bool packs_words = effort == Effort::kNone && version_ != kDeltaVersion;
    const Search search = packs_words ? Search::kWords : unless_stored(Search::kRepeats);
    write_stream(masks_, search, out);
    last_values.coded.clear();
    write_stream(values_, search, last_values.coded);
    last_values.values.swap(values_);
    append(out, last_values.coded);
    if (version_ == kSplitDeltaVersion) split_.write(effort != Effort::kNone, out);
    page_writer_.write(pages_, packing, out);
  }

 private:
  void add_step(Step step, size_t plus = 0) { steps_.push_back(static_cast<uint8_t>(step) + plus); }

  // Which of the line's eight words changed, and then which bytes of each of those. No word means all.
  void add_mask(uint64_t mask) {
    const uint8_t words = mask == kWholeLine ? 0 : nonzero_bytes(mask);
    masks_.push_back(words);
    for (unsigned rest = words; rest != 0; rest &= rest - 1)
      masks_.push_back(mask >> 8 * std::countr_zero(rest));
  }

  Bytes places_, steps_, masks_, values_;
  std::vector<WholePage> pages_;
  PageWriter page_writer_;
  PageNumber last_page_ = 0;
  uint8_t version_ = kDeltaVersion;  // until it has lines
  LineGuesser guesser_;
  SplitLinesWriter split_{this_cpus_simd()};
  LineCounts split_before_;  // in earlier changes
};

}  // namespace

class Encoder::State {
 public:
  Result<> encode(ByteView raw, PageNumber page_count, Effort effort, Bytes& out, Checks checks, Form form) {
    CCR_TRY(split_records(raw, page_count));
    if (raw.size() > kMaxFlatDeltaSize && std::ranges::any_of(records_, is_lines))
      return fail("a raw delta of {} bytes is too large to have lines", raw.size());
    if (checks == Checks::kLeftOut)
      std::erase_if(records_, [](const Record& record) { return record.kind == RawKind::kCheck; });
    if (records_.empty()) return {};
    packing_ = choose_packing(effort, form, std::ranges::count_if(records_, is_dense));
    form_ = form;
    layout_ = {};
    sweep_next_.reset();
    guests_sweep_ = {};
    streams_.clear();
    for (const Record& record : records_) {
      if (!is_lines(record)) {
        streams_.end_split_lines();
        streams_.begin_change(record.page);
      }
      if (!add_record(record, page_count))
        return fail("a raw delta has a bad record for page {}", record.page);
    }
    streams_.end_split_lines();
    streams_.write(effort, packing_, out);
    return {};
  }

  Sweeps wanted_sweeps() const {
    return swept_pages_ >= proof_of_sweeps_ ? Sweeps::kWhole : Sweeps::kWithOldPages;
  }

 private:
  Result<> split_records(ByteView raw, PageNumber page_count) {
    records_.clear();
    for (Reader reader(raw); reader.remaining() > 0;) {
      const auto header = reader.fixed<RawHeader>();
      records_.push_back({header.kind, header.page, reader.raw(header.size)});
      if (!reader.ok()) return fail("a raw delta is cut short");
      if (header.page >= page_count) return fail("a raw delta names page {} of {}", header.page, page_count);
    }
    return {};
  }

  bool add_record(const Record& record, PageNumber page_count) {
    const ByteView body = record.body;
    switch (record.kind) {
      case RawKind::kPatch:
        return streams_.add_patch(body);
      case RawKind::kDense:
        if (body.size() != 2 * kPageSize) return false;
        add_dense(record.page, body.data(), body.data() + kPageSize);
        return true;
      case RawKind::kWhole:
        if (body.size() != kPageSize) return false;
        if (!is_like_the_last(record.page)) sample(body.data());
        guests_sweep_.note_whole(record.page);
        add_overwritten(record.page, body.data());
        return true;
      case RawKind::kZero: {
        Reader reader(body);
        const auto count = reader.fixed<uint32_t>();
        streams_.add_zero(count);
        return reader.finished() && count != 0 && count <= page_count - record.page;
      }
      case RawKind::kCheck:
        streams_.add_check(body);
        return body.size() == sizeof(uint64_t);
      case RawKind::kLines:
        return add_lines(body, page_count);
    }
    return false;
  }

  bool add_lines(ByteView body, PageNumber page_count) {
    if (body.size() > kMaxLinesRecord) return false;
    // What is checked must be what is used.
    Lines lines = Lines::of({lines_.data(), store_bytes(lines_.data(), body)});
    if (form_ == Form::kSplit) return streams_.add_split_lines(lines, page_count);
    if (size_of_words(simd_, lines.heads, page_count) != lines.words.size()) return false;
    if (form_ == Form::kFlat) {
      streams_.add_lines(lines);
      return true;
    }
    while (!lines.heads.empty()) {
      streams_.begin_change(lines.heads.front().page());
      CCR_CHECK(streams_.add_patch({patch_.data(), take_patch(lines, patch_.data())}));
    }
    return true;
  }

  void add_dense(PageNumber page, const uint8_t* before, const uint8_t* after) {
    Difference difference = compare_page(simd_, before, after);
    const bool is_in_sweep = guests_sweep_.is_in_sweep(page, difference);
    if (!is_like_the_last(page) || !is_overwritten(difference)) {
      try_moves(before, after, difference);
      if (difference.byte_count > kAlwaysPatchBytes) sample(after);
    }
    if (is_in_sweep) judge_sweep(is_overwritten(difference));
    if (is_overwritten(difference)) return add_overwritten(page, after);
    if (!moves_.empty() || difference.lines == 0) streams_.add_moves(moves_, difference.lines != 0);
    if (difference.lines == 0) return;
    CCR_CHECK(streams_.add_patch({patch_.data(), write_patch(simd_, difference, after, patch_.data())}));
  }

  // New data that sweeps through memory is sampled at its first page, and then only now and again.
  bool is_like_the_last(PageNumber page) const {
    return page == sweep_next_ && page % SweepFinder::kSamplePages != 0;
  }

  void judge_sweep(bool was_overwriting) {
    if (!was_overwriting && wanted_sweeps() == Sweeps::kWhole)
      proof_of_sweeps_ = std::min(4 * proof_of_sweeps_, kMostProofOfSweeps);
    swept_pages_ = was_overwriting ? swept_pages_ + 1 : 0;
  }

  // Leaves in `difference` what the moves do not repair.
  void try_moves(const uint8_t* before, const uint8_t* after, Difference& difference) {
    find_moves(before, after, difference, moves_);
    if (moves_.empty()) return;
    std::copy_n(before, kPageSize, moved_.data());
    apply_moves(moves_, before, moved_.data());
    difference = compare_page(simd_, moved_.data(), after);
  }

  // Whether a page like the last one sampled is better sent whole.
  bool is_overwritten(const Difference& difference) const {
    if (difference.byte_count <= kAlwaysPatchBytes) return false;
    if (!packing_.compresses) return true;
    // Without columns to gain, the lines that changed compress as well as the page does.
    if (layout_.stride == 0 && count_bits(difference.lines) < kNearlyAllLines) return false;
    // A patch pays for its masks too, so it must have clearly fewer bytes to win.
    return difference.byte_count * 3 > layout_.novel_bytes * 2;
  }

  void add_overwritten(PageNumber page, const uint8_t* contents) {
    streams_.add_whole({contents, layout_.stride, layout_.novel_bytes == kPageSize});
    sweep_next_ = page + 1;
  }

  void sample(const uint8_t* page) {
    if (packing_.compresses || packing_.may_use_fields) layout_ = find_layout(simd_, page, layout_.stride);
  }

  const Simd simd_ = best_simd();
  Packing packing_;
  Form form_ = Form::kPaged;
  Layout layout_{};                       // of the last page sampled
  std::optional<PageNumber> sweep_next_;  // the page after the last one that was overwritten
  SweepFinder guests_sweep_;
  uint64_t swept_pages_ = 0;  // in a row, whose old contents were of no use
  uint64_t proof_of_sweeps_ = kLeastProofOfSweeps;
  std::vector<Record> records_;
  Streams streams_;
  std::vector<Move> moves_;
  std::array<uint8_t, kMaxLinesRecord + kLineSize> lines_{};
  std::array<uint8_t, kPageSize> moved_;
  std::array<uint8_t, kPatchRoom> patch_;
};

Encoder::Encoder() : state_(std::make_unique<State>()) {}
Encoder::~Encoder() = default;

Sweeps Encoder::wanted_sweeps() const { return state_->wanted_sweeps(); }

Result<> Encoder::encode(ByteView raw, PageNumber page_count, Effort effort, Bytes& out, Checks checks,
                         Form form) {
  if (raw.size() > kMaxRawDeltaSize) return fail("a raw delta of {} bytes is over the limit", raw.size());
  return state_->encode(raw, page_count, effort, out, checks, form);
}

}  // namespace ccr::codec
