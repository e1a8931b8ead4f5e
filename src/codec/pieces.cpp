#include "codec/pieces.h"

#include "codec/isa.h"
#include "codec/letters.h"
#include "codec/stream.h"

namespace ccr::codec {
namespace {

using Kind = Piece::Kind;

constexpr size_t kWindow = 32;  // bytes that are looked at together
constexpr size_t kMaxText = 512;
constexpr size_t kMaxBinary = 256;
constexpr size_t kMinFoundText = 16;
constexpr size_t kMaxStrayEnd = 4;  // bytes of the next record that may pass for text
static_assert(kMaxText + kLineSize <= PaddedBytes::kMargin && kMaxBinary <= PaddedBytes::kMargin);

// A piece's first byte has its form, and above that a number under kNumbers.
enum Form : uint8_t { kPlain, kMasked, kEdited, kSpelled };
constexpr int kFormBits = 2;
constexpr size_t kNumbers = 64;
constexpr size_t kMaxHeadSize = 6;
constexpr size_t kMaxControlSize = 8 * kMiB;

// An edit has the bytes to keep in its high half, and the new letters in its low half.
constexpr size_t kMaxLetters = 15;
constexpr size_t kLongKeep = 15;  // with this, the low half adds to the bytes to keep

size_t mask_size(size_t bytes) { return (bytes + 7) / 8; }

// How far the first bit is, or `limit` if that is nearer.
size_t first_bit(uint64_t bits, size_t limit) {
  return std::min<size_t>(std::countr_zero(bits | uint64_t{1} << kWindow), limit);
}

uint32_t first_bits(size_t count) { return (uint64_t{1} << std::min(count, kWindow)) - 1; }

uint8_t* store_varint(uint8_t* to, size_t value) {
  for (; value >= 0x80; value >>= 7) *to++ = static_cast<uint8_t>(value | 0x80);
  return store(to, static_cast<uint8_t>(value));
}

// Where the latest texts begin. The next one names its model by how far back that is.
class Models {
 public:
  void add(const Piece& text) { places_[count_++ % kNumbers] = text.at; }
  size_t count() const { return count_; }
  size_t back(size_t distance) const { return places_[(count_ - 1 - distance) % kNumbers]; }

 private:
  std::array<uint32_t, kNumbers> places_{};
  size_t count_ = 0;
};

// Where the first stretch of text begins, from `at` on. That may be past `end`.
size_t find_text(auto isa, const uint8_t* bytes, size_t at, size_t end) {
  for (; at < end; at += kLineSize - kMinFoundText) {
    uint64_t runs = isa.text_of_half(bytes + at) | uint64_t{isa.text_of_half(bytes + at + kWindow)}
                                                       << kWindow;
    for (size_t length = 1; length < kMinFoundText; length *= 2) runs &= runs >> length;
    if (runs != 0) return at + std::countr_zero(runs);
  }
  return at;
}

// As much as is text, up to `limit` bytes.
Piece measure_text(auto isa, const uint8_t* bytes, size_t at, size_t limit) {
  size_t size = 0, separators = 0;
  for (size_t step = kWindow; step == kWindow; size += step) {
    step = first_bit(~isa.text_of_half(bytes + at + size), limit - size);
    separators += std::popcount(isa.separators_of_half(bytes + at + size) & first_bits(step));
  }
  return {static_cast<uint32_t>(at), static_cast<uint32_t>(size), Kind::kText,
          static_cast<uint16_t>(separators)};
}

Piece other_than_text(size_t at, size_t size) {
  return {static_cast<uint32_t>(at), static_cast<uint32_t>(size),
          size <= kMaxBinary ? Kind::kBinary : Kind::kPlain};
}

struct Written {
  uint8_t* control;
  uint8_t* letters;
};

uint8_t* store_head(uint8_t* to, Form form, size_t size) {
  if (size < kNumbers - 1) return store(to, static_cast<uint8_t>(size << kFormBits | form));
  return store_varint(store(to, static_cast<uint8_t>((kNumbers - 1) << kFormBits | form)), size);
}

// How far the first separator is among the bytes that an edit does not keep. A window, if there is none.
uint64_t field_end(uint32_t separators, uint32_t not_kept) {
  return std::countr_zero((separators & not_kept) | uint64_t{1} << kWindow);
}

// Where the two differ, the rest of the text's field replaces the rest of the model's. Nothing if the model
// comes within a window of the text, which a reader would not have yet.
std::optional<Written> write_edits(auto isa, ByteView text, const uint8_t* model, Written to) {
  const uint8_t *at = text.data(), *const end = at + text.size();
  size_t letters = 0;
  while (at < end) {
    if (model + kWindow > at) return std::nullopt;
    const uint32_t differing = ~isa.equal_half(at, model), not_kept = differing | -differing;
    const size_t kept = field_end(differing, differing);
    if (kept >= kLongKeep) {
      const size_t most = std::min(kept, 2 * kLongKeep);
      *to.control++ = kLongKeep << 4 | (most - kLongKeep);
      at += most;
      model += most;
      letters = 0;
      continue;
    }
    // A separator that differs counts as a letter if nothing is kept, so each edit moves on.
    size_t step = field_end(isa.separators_of_half(at) & ~1U, not_kept);
    if (__builtin_expect_with_probability(step > kept + kMaxLetters, 0, 1.0)) step = kept + kMaxLetters;
    letters = step - kept;
    model += field_end(isa.separators_of_half(model), not_kept);
    store(to.letters, load<ByteVector>(at + kept));
    *to.control++ = kept << 4 | letters;
    to.letters += letters;
    at += step;
  }
  const size_t surplus = std::min<size_t>(at - end, letters);
  to.control[-1] -= surplus;
  to.letters -= surplus;
  return to;
}

// It may write a line's worth past the text, and take a text's worth of letters that are not there.
bool read_edits(auto isa, Reader& control, const uint8_t*& next_letter, std::span<uint8_t> text,
                const uint8_t* model) {
  const ByteView edits = Reader(control).rest();
  const uint8_t *edit = edits.data(), *const last_edit = edit + edits.size(), *letters = next_letter;
  for (uint8_t *at = text.data(), *const end = at + text.size(); at < end; ++edit) {
    if (edit == last_edit || model + kWindow > at) return false;
    const size_t kept = *edit >> 4, low = *edit & 0xf;
    const uint32_t separators = isa.separators_of_half(model);
    isa.copy_half(model, at);
    if (kept == kLongKeep) {
      model += kept + low;
    } else {
      store(at + kept, load<ByteVector>(letters));
      letters += low;
      model += field_end(separators, ~0U << kept);
    }
    at += kept + low;
  }
  control.raw(edit - edits.data());
  next_letter = letters;
  return true;
}

uint8_t* write_masked(auto isa, const uint8_t* bytes, const uint8_t* model, size_t size, uint8_t* to) {
  for (size_t at = 0; at < size; at += kLineSize) {
    const size_t part = std::min(size - at, kLineSize);
    const uint64_t mask = isa.differing(model + at, bytes + at) & ~uint64_t{0} >> (kLineSize - part);
    store(to, mask);
    isa.gather(mask, bytes + at, to + mask_size(part));
    to += mask_size(part) + std::popcount(mask);
  }
  return to;
}

bool read_masked(auto isa, Reader& control, uint8_t* bytes, const uint8_t* model, size_t size) {
  for (size_t at = 0; at < size; at += kLineSize) {
    const size_t part = std::min(size - at, kLineSize);
    uint64_t mask = 0;
    int shift = 0;
    for (const uint64_t byte : control.raw(mask_size(part))) mask |= byte << std::exchange(shift, shift + 8);
    const ByteView changed = control.raw(std::popcount(mask));
    if (!control.ok() || static_cast<size_t>(std::bit_width(mask)) > part) return false;
    isa.copy_line(model + at, bytes + at);
    isa.scatter(mask, changed.data(), bytes + at);
  }
  return true;
}

}  // namespace

void Pieces::cut_at_texts(Simd simd) {
  std::fill_n(bytes.data() + size, kLineSize, 0);  // a text's last edit looks past it
  list.clear();
  isa::run(simd, [this](auto isa) {
    const uint8_t* const data = bytes.data();
    size_t done = 0;
    for (size_t at = 0; (at = find_text(isa, data, done, size)) + kMinFoundText <= size;) {
      if (at > done) list.push_back(other_than_text(done, at - done));
      Piece text = measure_text(isa, data, at, std::min(size - at, kMaxText));
      const size_t stray = std::countl_zero(isa.separators_of_half(data + text.end() - kWindow));
      text.size -= stray <= kMaxStrayEnd ? stray : 0;
      list.push_back(text);
      done = text.end();
    }
    if (size > done) list.push_back(other_than_text(done, size - done));
  });
}

void Pieces::choose_kinds(Simd simd) {
  std::fill_n(bytes.data() + size, kLineSize, 0);
  isa::run(simd, [this](auto isa) {
    for (Piece& piece : list) {
      const Piece text = measure_text(isa, bytes.data(), piece.at, piece.size <= kMaxText ? piece.size : 0);
      piece = text.size == piece.size && text.size >= kWindow ? text : other_than_text(piece.at, piece.size);
    }
  });
}

void PieceWriter::write(Simd simd, const Pieces& pieces, bool compresses, Bytes& out) {
  plain_.clear();
  const Written start{control_.reserve(2 * pieces.size + kMaxHeadSize * pieces.list.size()),
                      letters_.reserve(pieces.size)};
  const Written end = isa::run(simd, [&](auto isa) {
    const uint8_t* const bytes = pieces.bytes.data();
    Written to = start;
    Models models;
    std::array<size_t, kNumbers> last_with{};  // 1 + the number of a text, by its separators
    size_t binary_end = 0;
    for (const Piece& piece : pieces.list) {
      const ByteView view(bytes + piece.at, piece.size);
      if (piece.kind == Kind::kPlain) {
        to.control = store_head(to.control, kPlain, piece.size);
        append(plain_, view);
      } else if (piece.kind == Kind::kBinary) {
        to.control = write_masked(isa, view.data(), bytes + binary_end - piece.size, piece.size,
                                  store_head(to.control, kMasked, piece.size));
        binary_end = piece.size != 0 ? piece.end() : binary_end;
      } else {
        const size_t alike = std::exchange(last_with[piece.separators % kNumbers], models.count() + 1);
        const size_t distance = alike != 0 && models.count() - alike < kNumbers ? models.count() - alike : 0;
        to.control[0] = distance << kFormBits | kEdited;
        const std::optional<Written> edited = write_edits(
            isa, view, bytes + models.back(distance), {store_varint(to.control + 1, piece.size), to.letters});
        // zstd finds more in prose that is left whole.
        const ptrdiff_t most = compresses ? piece.size * 2 / 3 : piece.size;
        if (edited && (edited->control - to.control) + (edited->letters - to.letters) <= most) {
          to = *edited;
        } else {
          to = {store_head(to.control, kSpelled, piece.size), store_bytes(to.letters, view)};
        }
        models.add(piece);
      }
    }
    return to;
  });
  Writer(out).varint(pieces.size);
  write_stream({start.control, end.control}, compresses ? Search::kBytes : Search::kNothing, out);
  packed_.clear();
  const bool are_digits = write_letters(simd, {start.letters, end.letters}, packed_);
  write_stream(packed_, compresses && !are_digits ? Search::kRepeats : Search::kNothing, out);
  write_stream(plain_, compresses ? Search::kRepeats : Search::kWords, out);
}

bool PieceReader::read(Simd simd, Reader& from, size_t max_size, Pieces& pieces) {
  pieces.list.clear();
  pieces.size = 0;
  const size_t total = from.varint();
  if (total > max_size) return false;
  const Result<ByteView> all_control = read_stream(from, kMaxControlSize, scratch_[0]);
  const Result<ByteView> packed = read_stream(from, total + kMaxHeadSize, scratch_[1]);
  const Result<ByteView> all_plain = read_stream(from, total, scratch_[2]);
  if (!all_control || !packed || !all_plain) return false;
  const std::optional<size_t> letter_count = read_letters(simd, *packed, {letters_.reserve(total), total});
  if (!letter_count) return false;
  uint8_t* const bytes = pieces.bytes.reserve(total);
  return isa::run(simd, [&](auto isa) {
    Reader control(*all_control), plain(*all_plain);
    const uint8_t *letters = letters_.data(), *const letters_end = letters + *letter_count;
    Models models;
    size_t at = 0, binary_end = 0;
    while (control.remaining() > 0) {
      const auto head = control.fixed<uint8_t>();
      const size_t form = head % (1 << kFormBits), number = head >> kFormBits;
      const size_t size = form == kEdited || number == kNumbers - 1 ? control.varint() : number;
      if (size > total - at) return false;
      Piece piece{static_cast<uint32_t>(at), static_cast<uint32_t>(size), Kind::kText};
      if (form == kPlain) {
        piece.kind = Kind::kPlain;
        store_bytes(bytes + at, plain.raw(size));
      } else if (form == kMasked) {
        piece.kind = Kind::kBinary;
        if (size > kMaxBinary || !read_masked(isa, control, bytes + at, bytes + binary_end - size, size))
          return false;
        binary_end = size != 0 ? piece.end() : binary_end;
      } else {
        if (size > kMaxText) return false;
        if (form == kSpelled) {
          store_bytes(bytes + at, {std::exchange(letters, letters + size), size});
        } else if (!read_edits(isa, control, letters, {bytes + at, size}, bytes + models.back(number))) {
          return false;
        }
        if (letters > letters_end) return false;
        models.add(piece);
      }
      pieces.list.push_back(piece);
      at += size;
    }
    pieces.size = at;
    return at == total && control.finished() && plain.finished() && letters == letters_end;
  });
}

}  // namespace ccr::codec
