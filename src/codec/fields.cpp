// A vector holds eight neighbouring fields of one record while their ranges are found, and then one field of
// eight records while its bits are packed. So little ever looks across a vector's lanes.
#include "codec/fields.h"

#include <bitset>
#include <numeric>

#include "base/wire.h"
#include "codec/isa.h"

namespace ccr::codec {
namespace {

constexpr size_t kLanes = 8;
constexpr size_t kGroupRows = 128;
constexpr unsigned kWordBits = 32;

// These go by reference, since the portable code has no registers for them.
using Words = uint32_t __attribute__((vector_size(kLanes * kWordSize)));
using SignedWords = int32_t __attribute__((vector_size(sizeof(Words))));
using Square = std::array<Words, kLanes>;
using Column = std::array<Words, kGroupRows / kLanes>;
using FieldSet = std::bitset<kMaxStride / kWordSize>;

// The first byte of a field's form.
constexpr uint8_t kWidthBits = 0x3f;
constexpr uint8_t kLetters = 0x3f;
constexpr uint8_t kSteps = 0x40;
constexpr uint8_t kMultiples = 0x80;

constexpr size_t kMaxPackedField = 16 + sizeof(Column);
constexpr unsigned kLeastWidthOfLetters = 21;
constexpr uint32_t kHighBits = 0x80808080;

// Up to eight fields of up to kGroupRows records. The record before them is known to both sides.
template <typename Byte>
struct Tile {
  Byte* first;
  size_t stride;
  size_t rows;
  size_t first_field;
  size_t fields;

  size_t vectors() const { return (rows + kLanes - 1) / kLanes; }
};

struct Form {
  bool is_letters = false;
  bool is_steps = false;  // from the record before
  unsigned width = 0;
  uint32_t base = 0;
  uint32_t factor = 1;
};

void load_words(Words& words, const uint8_t* from) { std::memcpy(&words, from, sizeof words); }

void transpose(Square& square) {
  Square pairs, quads;
#pragma GCC unroll 4
  for (size_t row = 0; row < kLanes; row += 2) {
    pairs[row] = __builtin_shufflevector(square[row], square[row + 1], 0, 8, 1, 9, 4, 12, 5, 13);
    pairs[row + 1] = __builtin_shufflevector(square[row], square[row + 1], 2, 10, 3, 11, 6, 14, 7, 15);
  }
#pragma GCC unroll 4
  for (size_t row = 0; row < kLanes; row += 2) {
    const size_t from = row / 4 * 4 + row % 4 / 2;
    quads[row] = __builtin_shufflevector(pairs[from], pairs[from + 2], 0, 1, 8, 9, 4, 5, 12, 13);
    quads[row + 1] = __builtin_shufflevector(pairs[from], pairs[from + 2], 2, 3, 10, 11, 6, 7, 14, 15);
  }
#pragma GCC unroll 4
  for (size_t row = 0; row < kLanes / 2; ++row) {
    square[row] = __builtin_shufflevector(quads[row], quads[row + 4], 0, 1, 2, 3, 8, 9, 10, 11);
    square[row + 4] = __builtin_shufflevector(quads[row], quads[row + 4], 4, 5, 6, 7, 12, 13, 14, 15);
  }
}

// The last fields come first, because a tile that has fewer than eight spills into the next record.
template <typename Byte>
void for_each_tile(std::span<Byte> records, size_t stride, auto visit) {
  const size_t rows = records.size() / stride;
  const size_t fields = stride / kWordSize;
  for (size_t row = 1; row < rows; row += kGroupRows) {
    for (size_t end = fields; end > 0;) {
      const size_t field = (end - 1) / kLanes * kLanes;
      visit(Tile<Byte>{&records[row * stride + field * kWordSize], stride, std::min(kGroupRows, rows - row),
                       field, end - field});
      end = field;
    }
  }
}

class Ranges {
 public:
  explicit Ranges(const Tile<const uint8_t>& tile) {
    Words before, words;
    load_words(before, tile.first - tile.stride);
    Words least = ~Words{}, most{}, bits{};
    SignedWords least_step = SignedWords{} + INT32_MAX, most_step = ~least_step;
    for (size_t row = 0; row < tile.rows; ++row, before = words) {
      load_words(words, tile.first + row * tile.stride);
      const auto step = __builtin_convertvector(words - before, SignedWords);
      least = words < least ? words : least;
      most = words > most ? words : most;
      bits |= words;
      least_step = step < least_step ? step : least_step;
      most_step = step > most_step ? step : most_step;
    }
    least_ = least;
    span_ = most - least;
    bits_ = bits;
    least_step_ = __builtin_convertvector(least_step, Words);
    step_span_ = __builtin_convertvector(most_step, Words) - least_step_;
  }

  Form form(size_t field) const {
    const bool is_steps = step_span_[field] < span_[field];
    const unsigned width = std::bit_width(uint32_t{is_steps ? step_span_[field] : span_[field]});
    if (width >= kLeastWidthOfLetters && (bits_[field] & kHighBits) == 0) return {.is_letters = true};
    return {false, is_steps, width, is_steps ? least_step_[field] : least_[field]};
  }

 private:
  Words least_, span_, bits_;
  Words least_step_, step_span_;
};

// Pointers are aligned, and lots and prices are round. False if the first few values have no common factor.
// A multiple of an odd number times its inverse is the quotient, and anything else comes out large.
bool divide(Column& column, size_t vectors, Form& form) {
  uint32_t factor = 0;
  for (size_t row = 0; row < std::min(2 * kLanes, vectors * kLanes) && factor != 1; ++row)
    factor = std::gcd(factor, uint32_t{column[row / kLanes][row % kLanes]});
  if (factor <= 1) return factor == 0;
  const unsigned shift = std::countr_zero(factor);
  const uint32_t odd = factor >> shift;
  uint32_t inverse = odd;
  while (inverse * odd != 1) inverse *= 2 - inverse * odd;

  Words bits{}, quotient_bits{};
  for (size_t vector = 0; vector < vectors; ++vector) {
    bits |= column[vector];
    quotient_bits |= (column[vector] >> shift) * inverse;
  }
  uint32_t all_bits = 0, all_quotient_bits = 0;
  for (size_t lane = 0; lane < kLanes; ++lane) {
    all_bits |= bits[lane];
    all_quotient_bits |= quotient_bits[lane];
  }
  const unsigned width = std::bit_width(all_quotient_bits);
  if (all_bits >> shift << shift != all_bits || width >= form.width) return true;
  for (size_t vector = 0; vector < vectors; ++vector) column[vector] = (column[vector] >> shift) * inverse;
  form.width = width;
  form.factor = factor;
  return true;
}

void write_form(Writer writer, const Form& form, uint32_t before) {
  if (form.is_letters) return writer.fixed(kLetters);
  writer.fixed<uint8_t>(form.width | (form.is_steps ? kSteps : 0) | (form.factor != 1 ? kMultiples : 0));
  if (form.factor != 1) writer.varint(form.factor);
  writer.varint(zigzag(static_cast<int32_t>(form.is_steps ? form.base : form.base - before)));
}

Form read_form(Reader& reader, uint32_t before) {
  const auto kind = reader.fixed<uint8_t>();
  if (kind == kLetters) return {.is_letters = true};
  Form form{.is_steps = (kind & kSteps) != 0, .width = unsigned{kind} & kWidthBits};
  if ((kind & kMultiples) != 0) form.factor = reader.varint();
  form.base = unzigzag(reader.varint()) + (form.is_steps ? 0 : before);
  if (form.width <= kWordBits) return form;
  reader.reject();
  return {};
}

// Each lane fills words of its own. Of its last one, only the bytes that have any bits are written.
void write_bits(const Column& column, size_t vectors, const Form& form, Bytes& out) {
  std::array<uint8_t, kMaxPackedField> packed;
  uint8_t* end = packed.data();
  Words held{};
  unsigned used = 0;
  for (size_t vector = 0; vector < vectors; ++vector) {
    const Words values = column[vector];
    held |= values << used;
    used += form.width;
    if (used < kWordBits) continue;
    end = store(end, held);
    used -= kWordBits;
    held = values >> 1 >> (form.width - used - 1);
  }
  for (size_t lane = 0; lane < kLanes; ++lane, end += (used + 7) / 8) store(end, uint32_t{held[lane]});
  append(out, {packed.data(), end});
}

// The first record lies before the bits, so a load may begin a few bytes early.
bool read_bits(Reader& reader, size_t vectors, const Form& form, Column& column) {
  const size_t whole = vectors * form.width / kWordBits;
  const size_t last_size = (vectors * form.width % kWordBits + 7) / 8;
  const ByteView bytes = reader.raw(whole * sizeof(Words) + last_size * kLanes);
  if (bytes.empty() || !reader.ok()) return false;
  std::array<uint8_t, sizeof(Words)> last{};
  for (size_t lane = 0; lane < kLanes && last_size != 0; ++lane) {
    const uint8_t* const end = bytes.data() + whole * sizeof(Words) + (lane + 1) * last_size;
    store(&last[lane * kWordSize], load<uint32_t>(end - kWordSize) >> 8 * (kWordSize - last_size));
  }
  const auto word = [&](size_t index) {
    return index < whole ? bytes.data() + index * sizeof(Words) : last.data();
  };
  const uint32_t mask = UINT32_MAX >> (kWordBits - form.width);
  for (unsigned vector = 0, bit = 0; vector < vectors; ++vector, bit += form.width) {
    Words low, high;
    load_words(low, word(bit / kWordBits));
    load_words(high, word(bit / kWordBits + 1));
    const unsigned used = bit % kWordBits;
    column[vector] = ((low >> used | high << 1 << (kWordBits - 1 - used)) & mask) * form.factor;
  }
  return true;
}

void read_letters(Reader& reader, size_t rows, Column& column) {
  for (size_t vector = 0; vector < rows / kLanes; ++vector) {
    const auto bytes = reader.fixed<std::array<uint8_t, sizeof(Words)>>();
    load_words(column[vector], bytes.data());
  }
  if (rows % kLanes == 0) return;
  Words& last = column[rows / kLanes] = Words{};
  for (size_t lane = 0; lane < rows % kLanes; ++lane) last[lane] = reader.fixed<uint32_t>();
}

void pack_tile(const Tile<const uint8_t>& tile, FieldSet& indivisible, Fields<Bytes>& out) {
  const Ranges ranges(tile);
  std::array<Form, kLanes> forms;
  Words bases{}, steps{}, before;
  for (size_t field = 0; field < tile.fields; ++field) {
    forms[field] = ranges.form(field);
    bases[field] = forms[field].base;
    steps[field] = forms[field].is_steps ? UINT32_MAX : 0;
  }

  std::array<Column, kLanes> columns;
  load_words(before, tile.first - tile.stride);
  for (size_t vector = 0, row = 0; vector < tile.vectors(); ++vector) {
    Square square;
#pragma GCC unroll 8
    for (size_t lane = 0; lane < kLanes; ++lane, ++row) {
      Words words;
      load_words(words, tile.first + row * tile.stride);
      square[lane] = row < tile.rows ? words - (before & steps) - bases : Words{};
      before = words;
    }
    transpose(square);
#pragma GCC unroll 8
    for (size_t field = 0; field < kLanes; ++field) columns[field][vector] = square[field];
  }

  for (size_t field = 0; field < tile.fields; ++field) {
    Form& form = forms[field];
    if (form.width > 1 && !indivisible[tile.first_field + field])
      indivisible[tile.first_field + field] = !divide(columns[field], tile.vectors(), form);
    write_form(Writer(out.numbers), form, load<uint32_t>(tile.first - tile.stride + field * kWordSize));
    if (form.width != 0) write_bits(columns[field], tile.vectors(), form, out.numbers);
    if (form.is_letters)
      append(out.letters, {reinterpret_cast<const uint8_t*>(&columns[field]), tile.rows * kWordSize});
  }
}

void unpack_tile(Reader& numbers, Reader& letters, const Tile<uint8_t>& tile) {
  static constexpr Column kZeros{};
  std::array<Column, kLanes> columns;
  std::array<const Column*, kLanes> sources;
  Words bases{}, steps{}, words;
  load_words(words, tile.first - tile.stride);
  for (size_t field = 0; field < kLanes; ++field) {
    const Form form = field < tile.fields ? read_form(numbers, words[field]) : Form();
    bases[field] = form.base;
    steps[field] = form.is_steps ? UINT32_MAX : 0;
    if (form.is_letters) read_letters(letters, tile.rows, columns[field]);
    const bool has_any = form.is_letters || read_bits(numbers, tile.vectors(), form, columns[field]);
    sources[field] = has_any ? &columns[field] : &kZeros;
  }

  uint8_t* to = tile.first;
  for (size_t vector = 0; vector < tile.vectors(); ++vector) {
    Square square;
#pragma GCC unroll 8
    for (size_t field = 0; field < kLanes; ++field) square[field] = (*sources[field])[vector];
    transpose(square);
#pragma GCC unroll 8
    for (size_t lane = 0; lane < kLanes; ++lane, to += tile.stride) {
      words = square[lane] + bases + (words & steps);
      store(to, words);
    }
  }
}

// Wider vectors would only wait for memory.
auto run_with_at_most_avx2(Simd simd, auto loop) {
  return simd == Simd::kPortable ? isa::Portable::run(loop) : isa::Avx2::run(loop);
}

}  // namespace

void pack_fields(Simd simd, ByteView records, size_t stride, Fields<Bytes>& out) {
  out.numbers.clear();
  out.letters.clear();
  append(out.numbers, records.first(stride));
  FieldSet indivisible;
  run_with_at_most_avx2(simd, [&](auto) {
    for_each_tile(records, stride,
                  [&](const Tile<const uint8_t>& tile) { pack_tile(tile, indivisible, out); });
  });
  append(out.numbers, records.last(records.size() % stride));
}

bool unpack_fields(Simd simd, const Fields<ByteView>& parts, size_t stride, std::span<uint8_t> records) {
  Reader numbers(parts.numbers), letters(parts.letters);
  store_bytes(records.data(), numbers.raw(stride));
  run_with_at_most_avx2(simd, [&](auto) {
    for_each_tile(records, stride, [&](const Tile<uint8_t>& tile) { unpack_tile(numbers, letters, tile); });
  });
  const std::span<uint8_t> rest = records.last(records.size() % stride);
  store_bytes(rest.data(), numbers.raw(rest.size()));
  return numbers.finished() && letters.finished();
}

}  // namespace ccr::codec
