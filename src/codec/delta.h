// The host's half of the codec. Each encoded delta stands alone: it needs no earlier delta, and no change
// reads any page but its own. An Encoder or a Decoder belongs to one thread at a time.
#pragma once

#include <memory>
#include <optional>
#include <string_view>

#include "base/error.h"
#include "codec/diff.h"

namespace ccr::codec {

inline constexpr size_t kMaxRawDeltaSize = 512 * kKiB;
// Of one with a record of lines, which more than doubles when it is made into patches.
inline constexpr size_t kMaxFlatDeltaSize = kMaxRawDeltaSize / 3;

// How much CPU to spend on saving bytes. A Decoder need not know which was chosen.
enum class Effort : uint8_t {
  kNone,      // only what changed is sent, and only lines and many pages of records are packed
  kLight,     // sparse changes are compressed
  kThorough,  // dense pages too
};

// A replica that fails a page's check is refilled from the primary, so the checks need a trusted one.
enum class Checks : uint8_t { kSent, kLeftOut };

enum class Form : uint8_t {
  kPaged,   // all that a host of 0.4.0 can read
  kPacked,  // pages of records may also go as packed fields
  kFlat,    // and records of lines go as they are, and not as patches
  kSplit,   // and lines go as in split_lines.h, which a host of 0.5.0 cannot read
};

class Encoder {
 public:
  Encoder();
  ~Encoder();

  // Appends the encoding of a DeltaWriter's output. A guest wrote `raw`, so it is checked, and no page may
  // be at or past `page_count`. An empty delta appends nothing.
  Result<> encode(ByteView raw, PageNumber page_count, Effort effort, Bytes& out,
                  Checks checks = Checks::kSent, Form form = Form::kPaged);
  // What to ask of the guest. It takes four times as long to trust its sweeps after each that was no
  // overwriting.
  Sweeps wanted_sweeps() const;

 private:
  class State;
  std::unique_ptr<State> state_;
};

// A plain value: its payload may be copied, kept, and applied later by any Decoder.
struct Change {
  enum class Kind : uint8_t {
    kPatch,  // needs the page's old contents, and may not be applied twice
    kWhole,  // replaces the page
    kZero,   // clears `count` pages; the caller does that, and may free them
    kCheck,  // changes nothing; fails to apply if the page differs from the primary's
    kLines,  // only from decode_flat: a record for apply_lines (lines.h), and no page of its own
  };
  Kind kind;
  PageNumber page;
  uint32_t count;  // 1, but for kZero
  ByteView payload;
};

class Decoder {
 public:
  Decoder();
  ~Decoder();

  // The changes are in the order to apply them, and last until the next decode, or until `encoded` goes.
  Result<std::span<const Change>> decode(ByteView encoded, PageNumber page_count);
  // The same, but records of lines are not made into patches. For a reader that has the whole image at hand.
  Result<std::span<const Change>> decode_flat(ByteView encoded, PageNumber page_count);
  // As decode, but the payloads of whole pages are neither filled in nor checked.
  Result<std::span<const Change>> outline(ByteView encoded, PageNumber page_count);
  Result<> apply(const Change& change, uint8_t* page);

 private:
  class State;
  std::unique_ptr<State> state_;
};

// How much of an encoded delta holds whole pages. It decompresses nothing.
size_t whole_page_bytes(ByteView encoded);

// The new bytes of its patches and lines, which replies quote. They lie in `encoded` or in `scratch`.
Result<ByteView> values_of(ByteView encoded, size_t max_size, Bytes& scratch);

// The stream that split_lines.h reads, if the delta is of that version. Empty if it is cut short.
std::optional<ByteView> split_lines_of(ByteView encoded);

// Starts loading the lines of `page` that applying `change` will touch.
void prefetch(const Change& change, const uint8_t* page);

}  // namespace ccr::codec
