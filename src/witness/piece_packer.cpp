#include "witness/piece_packer.h"

namespace ccr::witness {

using Kind = codec::Change::Kind;

static_assert(kMaxPieceSize <= codec::kMaxFlatDeltaSize && codec::kLinesPerRecord <= UINT8_MAX);

void PiecePacker::pack(ByteView piece, Bytes& out) {
  writer_.clear();
  rest_.clear();
  Writer rest(rest_);
  codec::LineCounts before;
  for (Reader changes(piece); changes.remaining() > 0;) {
    auto header = changes.fixed<ChangeHeader>();
    const ByteView payload = changes.raw(header.payload_size());
    if (header.kind != Kind::kLines) {
      rest.fixed(header);
      append(rest_, payload);
      continue;
    }
    // A record is of one moment, so a line that it has twice has the same contents both times.
    CCR_CHECK(writer_.add(codec::Lines::of(payload), UINT32_MAX));
    const codec::LineCounts now = writer_.end_moment();
    rest.fixed(ChangeHeader{header.index, 0, 0, Kind::kLines});
    rest.fixed<uint8_t>(now.partial - before.partial);
    rest.fixed<uint8_t>(now.full - before.full);
    before = now;
  }
  codec::write_stream(rest_, codec::Search::kRepeats, out);
  if (before.partial + before.full != 0) writer_.write(false, out);
}

Result<ByteView> PiecePacker::unpack(ByteView packed) {
  Reader streams(packed);
  const ByteView all_rest = CCR_TRY(codec::read_stream(streams, kMaxPieceSize, rest_));
  if (streams.finished()) return all_rest;
  Bytes unused;  // that stream is stored
  bool is_sound = reader_.read(CCR_TRY(codec::read_stream(streams, packed.size(), unused)));
  piece_.clear();
  Reader rest(all_rest);
  while (is_sound && rest.remaining() > 0) {
    const auto header = rest.fixed<ChangeHeader>();
    if (header.kind == Kind::kLines) {
      is_sound = unpack_lines(header, rest);
    } else {
      Writer(piece_).fixed(header);
      append(piece_, rest.raw(header.payload_size()));
    }
  }
  if (!is_sound || !rest.finished() || !reader_.is_finished()) return fail("a sorted piece is malformed");
  return ByteView(piece_);
}

// The partial ones and the full ones make a record each.
bool PiecePacker::unpack_lines(ChangeHeader header, Reader& rest) {
  for (const auto take : {&codec::SplitLinesReader::take_partial, &codec::SplitLinesReader::take_full}) {
    const auto count = rest.fixed<uint8_t>();
    if (count == 0) continue;
    const codec::Lines lines =
        count <= codec::kLinesPerRecord ? (reader_.*take)(count, UINT32_MAX) : codec::Lines();
    if (lines.heads.empty()) return false;
    header.page = lines.heads.front().page();
    header.size_or_count = lines.words.size() + lines.heads.size_bytes() + sizeof count;
    Writer(piece_).fixed(header);
    append(piece_, lines.words);
    append(piece_, {reinterpret_cast<const uint8_t*>(lines.heads.data()), lines.heads.size_bytes()});
    piece_.push_back(count);
  }
  return true;
}

}  // namespace ccr::witness
