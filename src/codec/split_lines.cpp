#include "codec/split_lines.h"

#include "codec/delta.h"
#include "codec/isa.h"
#include "codec/stream.h"

namespace ccr::codec {
namespace {

constexpr uint16_t kAllWords = 0xffff;

// A partial line's code is its number XOR the one after the previous line's. A kind is the mask of its words,
// and above that the number of the code's low bytes that are written.
constexpr int kCodeSizeShift = 16;
constexpr size_t kKindSize = 3;
constexpr size_t kKinds = (sizeof(LineNumber) + 1) << kCodeSizeShift;
constexpr size_t kMostPerCode = kKindSize + sizeof(LineNumber);  // which may be read after the last

// An entry's replies are coded right after its delta, and quote these.
struct LastFullLines {
  Bytes coded;
  Pieces pieces;
  PieceReader reader;
};
thread_local LastFullLines last_full_lines;

bool is_in_image(LineNumber line, PageNumber page_count) { return line / kLinesPerPage < page_count; }

}  // namespace

void SplitLinesWriter::clear() {
  end_moment();
  used_ = {};
  for (const uint32_t kind : named_kinds_) name_of_kind_[kind] = 0;
  named_kinds_.clear();
}

LineCounts SplitLinesWriter::end_moment() {
  if (std::exchange(has_seen_, false) && ++moment_ == 0) {
    seen_.clear();
    moment_ = 1;
  }
  return {used_.partial, used_.full};
}

[[gnu::noinline]] uint8_t* SplitLinesWriter::introduce(uint32_t kind, uint8_t* codes) {
  if (named_kinds_.size() + 1 < kLineKindNames) {
    named_kinds_.push_back(kind);
    name_of_kind_[kind] = named_kinds_.size();
  }
  store(codes, kind);
  return codes + kKindSize;
}

bool SplitLinesWriter::add(const Lines& lines, PageNumber page_count) {
  const size_t count = lines.heads.size();
  name_of_kind_.resize(kKinds);
  has_seen_ = true;
  seen_.resize(size_t{1} << kSeenBits);
  if (full_numbers_.size() < used_.full + count) full_numbers_.resize(used_.full + count);
  names_.reserve(used_.partial + count);
  codes_.reserve(used_.codes + count * kMostPerCode);
  words_.reserve(used_.words + lines.words.size());
  full_.bytes.reserve(used_.full * kLineSize + lines.words.size());
  return isa::run(simd_, [this, lines, page_count](auto isa) {
    uint8_t *names = names_.data() + used_.partial, *codes = codes_.data() + used_.codes;
    uint8_t* words = words_.data() + used_.words;
    const uint8_t *from = lines.words.data(), *const end = from + lines.words.size();
    const uint8_t* const name_of = name_of_kind_.data();
    Seen* const all_seen = seen_.data();
    const uint16_t moment = moment_;
    LineNumber next = used_.after_last_partial, highest = 0;
    for (const LineHead& head : lines.heads) {
      const LineNumber line = head.line;
      const unsigned mask = head.words;
      highest = std::max(highest, line);
      if (from >= end) return false;
      if (mask == kAllWords) {
        isa.copy_line(std::exchange(from, from + kLineSize), full_.bytes.data() + used_.full * kLineSize);
        full_numbers_[used_.full++] = line;
        continue;
      }
      const size_t size = kWordSize * std::popcount(mask);
      Seen& seen = all_seen[line * 0x9e3779b1U >> (32 - kSeenBits)];
      if (seen.line == line && seen.moment == moment && mask != 0 && (mask & ~seen.words) == 0) [[unlikely]] {
        from += size;
        continue;
      }
      seen = {line, static_cast<uint16_t>(mask), moment};
      isa.copy_line(std::exchange(from, from + size), std::exchange(words, words + size));
      const uint32_t code = line ^ std::exchange(next, line + 1);
      const uint32_t code_size = static_cast<uint32_t>(std::bit_width(uint64_t{code} << 7 | 0x7f)) / 8;
      const uint32_t kind = code_size << kCodeSizeShift | mask;
      const uint8_t name = *names++ = name_of[kind];
      if (name == 0) [[unlikely]] {
        if (mask == 0) return false;
        codes = introduce(kind, codes);
      }
      store(std::exchange(codes, codes + code_size), code);
    }
    used_.partial = names - names_.data();
    used_.codes = codes - codes_.data();
    used_.words = words - words_.data();
    used_.after_last_partial = next;
    return !lines.heads.empty() && from == end && is_in_image(highest, page_count);
  });
}

void SplitLinesWriter::write_full_numbers() {
  Writer writer(section_);
  LineNumber next = 0;
  for (size_t first = 0, end = 0; first < used_.full; first = end) {
    writer.varint(zigzag(uint64_t{full_numbers_[first]} - next));
    for (next = full_numbers_[first]; end < used_.full && full_numbers_[end] == next; ++next) ++end;
    writer.varint(end - first - 1);
  }
}

void SplitLinesWriter::write(bool compresses, Bytes& out) {
  LastFullLines& last = last_full_lines;
  full_.size = used_.full * kLineSize;
  full_.cut_at_texts(simd_);
  last.coded.clear();
  piece_writer_.write(simd_, full_, compresses, last.coded);
  std::swap(full_, last.pieces);

  section_.clear();
  Writer writer(section_);
  writer.sized(last.coded);
  write_stream({names_.data(), used_.partial}, compresses ? Search::kBytes : Search::kNothing, section_);
  std::fill_n(codes_.data() + used_.codes, kMostPerCode, 0);
  writer.sized({codes_.data(), used_.codes + kMostPerCode});
  write_stream({words_.data(), used_.words}, Search::kWords, section_);
  write_full_numbers();
  write_stream(section_, Search::kNothing, out);
}

void SplitLinesReader::clear() {
  names_ = codes_ = words_ = runs_ = full_ = Reader({});
  next_partial_ = next_full_ = left_in_run_ = 0;
  kind_count_ = 1;
}

bool SplitLinesReader::read(ByteView section) {
  clear();
  Reader reader(section), pieces(reader.sized());
  if (!piece_reader_.read(simd_, pieces, kMaxFlatDeltaSize, pieces_) || !pieces.finished()) return false;
  full_ = Reader(pieces_.view());
  const Result<ByteView> names = read_stream(reader, kMaxFlatDeltaSize, scratch_[0]);
  names_ = Reader(names.value_or(ByteView()));
  codes_ = Reader(reader.sized());
  const Result<ByteView> words = read_stream(reader, kMaxFlatDeltaSize, scratch_[1]);
  words_ = Reader(words.value_or(ByteView()));
  runs_ = Reader(reader.rest());
  return names && words && reader.ok() && codes_.remaining() >= kMostPerCode;
}

Lines SplitLinesReader::take_partial(size_t count, PageNumber page_count) {
  const ByteView names = names_.raw(count), codes = Reader(codes_).rest();
  if (!names_.ok() || codes.size() < kMostPerCode) return {};
  const uint8_t *code = codes.data(), *const last_code = code + codes.size() - kMostPerCode;
  LineNumber next = next_partial_, highest = 0;
  LineHead* head = heads_.data();
  size_t words_size = 0;
  for (const size_t name : names) {
    if (code > last_code) return {};
    if (name - 1 >= kind_count_ - 1) [[unlikely]] {
      const auto words = load<uint16_t>(code);
      const uint8_t code_size = code[sizeof words];
      if (name != 0 || words == 0 || code_size > sizeof next) return {};
      kinds_[0] = {static_cast<uint32_t>((uint64_t{1} << 8 * code_size) - 1), words, code_size,
                   static_cast<uint8_t>(kWordSize * count_bits(words))};
      if (kind_count_ < kLineKindNames) kinds_[kind_count_++] = kinds_[0];
      code += kKindSize;
    }
    const Kind& kind = kinds_[name];
    next ^= load<uint32_t>(code) & kind.code_mask;
    code += kind.code_size;
    words_size += kind.words_size;
    highest = std::max(highest, next);
    *head++ = {next++, kind.words};
  }
  next_partial_ = next;
  codes_.raw(code - codes.data());
  const ByteView words = words_.raw(words_size);
  return words_.ok() && is_in_image(highest, page_count) ? Lines{{heads_.data(), count}, words} : Lines();
}

Lines SplitLinesReader::take_full(size_t count, PageNumber page_count) {
  for (LineHead& head : std::span(heads_).first(count)) {
    if (left_in_run_-- == 0) {
      next_full_ += unzigzag(runs_.varint());
      left_in_run_ = runs_.varint();
    }
    if (!is_in_image(next_full_, page_count)) return {};
    head = {next_full_++, kAllWords};
  }
  const ByteView words = full_.raw(count * kLineSize);
  return runs_.ok() && full_.ok() ? Lines{{heads_.data(), count}, words} : Lines();
}

bool SplitLinesReader::is_finished() const {
  return names_.finished() && codes_.remaining() <= kMostPerCode && words_.finished() && runs_.finished() &&
         full_.finished() && left_in_run_ == 0;
}

const Pieces* full_lines_of(ByteView section) {
  LastFullLines& last = last_full_lines;
  const ByteView coded = Reader(section).sized();
  if (!coded.empty() && as_text(coded) == as_text(last.coded)) return &last.pieces;
  last.coded.clear();
  Reader reader(coded);
  if (!last.reader.read(this_cpus_simd(), reader, kMaxFlatDeltaSize, last.pieces) || !reader.finished())
    return nullptr;
  append(last.coded, coded);
  return &last.pieces;
}

}  // namespace ccr::codec
