#include "codec/split_replies.h"

#include "base/event.h"
#include "codec/isa.h"
#include "codec/quotes.h"
#include "codec/stream.h"

namespace ccr::codec {
namespace {

// A reply's first byte in the plan has its kind of event, and these two.
constexpr int kQuotingShift = 4, kConnectionShift = 6;
static_assert(static_cast<int>(kLastEventKind) < 1 << kQuotingShift);
constexpr auto kNoEvent = static_cast<EventKind>(0);
enum Quoting : uint8_t { kNothing, kNextText, kAnything };
constexpr std::array<uint8_t, 4> kConnectionSizes = {1, 2, 4, 8};

constexpr size_t kMinQuotedText = 24;
constexpr size_t kTextsToTry = 3;
constexpr size_t kMostSearched = 256;  // bytes of a reply, for the start of a text
// The first and last replies of an entry are often in no full line. That is no reason to index them all.
constexpr size_t kMissesBeforeIndex = 4;
constexpr size_t kHitsPerMiss = 4;
constexpr size_t kMaxLineBytesPerByte = 16;  // to index more would take longer than to send the replies

// What the writer and the reader both expect of the next quote: that it is the next text, and that as many of
// the reply's own bytes follow it as last time.
class NextText {
 public:
  explicit NextText(const Pieces& lines) : pieces_(lines.list) { skip_to(0); }

  std::span<const Piece> ahead() const { return pieces_; }
  Piece text() const { return pieces_.empty() ? Piece() : pieces_.front(); }
  size_t tail() const { return tail_; }

  void on_quote(size_t end, size_t tail) {
    skip_to(end);
    tail_ = tail;
  }

 private:
  void skip_to(size_t place) {
    while (!pieces_.empty() && (pieces_.front().at < place || pieces_.front().kind != Piece::Kind::kText))
      pieces_ = pieces_.subspan(1);
  }

  std::span<const Piece> pieces_;
  size_t tail_ = 0;
};

// A server mostly keeps its replies in the order in which it sends them, so no index is needed.
Quote find_in_order(ByteView reply, ByteView lines, const NextText& next) {
  const Piece text = next.text();
  if (text.size >= kMinQuotedText && text.size + next.tail() <= reply.size()) {
    const size_t at = reply.size() - next.tail() - text.size;
    if (std::memcmp(&reply[at], &lines[text.at], text.size) == 0) return {at, text.at, text.size};
  }
  const ByteView searched = reply.first(std::min(reply.size(), kMostSearched));
  for (const Piece& one : next.ahead().first(std::min(next.ahead().size(), 2 * kTextsToTry))) {
    if (one.kind != Piece::Kind::kText || one.size < kMinQuotedText) continue;
    const size_t at = as_text(searched).find(as_text(lines.subspan(one.at, kMinQuotedText)));
    if (at == std::string_view::npos) continue;
    return {at, one.at,
            equal_ahead(&reply[at], &lines[one.at], std::min(reply.size() - at, lines.size() - one.at))};
  }
  return {};
}

class ReplyWriter {
 public:
  void write(std::span<const ByteView> outputs, const Pieces& lines, bool compresses, Bytes& out) {
    size_t size = 0;
    for (const ByteView output : outputs) size += output.size();
    plan_.clear();
    own_.list.clear();
    own_.size = hits_ = misses_ = connection_ = 0;
    own_.bytes.reserve(size);
    lines_ = lines.view();
    index_ = lines_.size() <= size * kMaxLineBytesPerByte ? Index::kNotYet : Index::kNever;
    NextText next(lines);
    for (ByteView rest : outputs) {
      while (const std::optional<Event> event = take_event(rest)) add(*event, next);
      if (!rest.empty()) add({kNoEvent, connection_, rest}, next);
    }
    own_.choose_kinds(simd_);
    write_stream(plan_, Search::kNothing, out);
    piece_writer_.write(simd_, own_, compresses, out);
  }

 private:
  Quote find(ByteView reply, const NextText& next) {
    if (reply.size() < kMinQuotedText) return {};
    if (const Quote quote = find_in_order(reply, lines_, next); quote.size != 0) {
      ++hits_;
      return quote;
    }
    if (reply.size() < QuoteFinder::kMinSize) return {};
    if (index_ == Index::kNotYet && ++misses_ > kMissesBeforeIndex + hits_ / kHitsPerMiss) {
      finder_.index(lines_);
      index_ = Index::kMade;
    }
    return index_ == Index::kMade ? finder_.find(reply) : Quote();
  }

  void add(const Event& event, NextText& next) {
    const Quote quote = find(event.data, next);
    const ByteView before = event.data.first(quote.at), after = event.data.subspan(quote.at + quote.size);
    const size_t at = own_.size;
    own_.size = store_bytes(store_bytes(own_.bytes.data() + at, before), after) - own_.bytes.data();
    own_.list.push_back({static_cast<uint32_t>(at), static_cast<uint32_t>(own_.size - at)});

    const Piece text = next.text();
    const bool is_next = quote.from == text.at && quote.size == text.size && after.size() == next.tail();
    const Quoting quoting = quote.size == 0 ? kNothing : is_next ? kNextText : kAnything;
    const uint64_t change = event.connection ^ std::exchange(connection_, event.connection);
    const int width = int{change > UINT8_MAX} + int{change > UINT16_MAX} + int{change > UINT32_MAX};
    plan_.push_back(static_cast<int>(event.kind) | quoting << kQuotingShift | width << kConnectionShift);
    for (size_t byte = 0; byte < kConnectionSizes[width]; ++byte) plan_.push_back(change >> 8 * byte);
    if (quoting == kAnything) {
      Writer plan(plan_);
      plan.varint(zigzag(quote.from - text.at));
      plan.varint(quote.size);
      plan.varint(after.size());
    }
    if (quoting != kNothing) next.on_quote(quote.from + quote.size, after.size());
  }

  const Simd simd_ = this_cpus_simd();
  Bytes plan_;
  Pieces own_;  // one for each reply
  PieceWriter piece_writer_;
  ConnectionId connection_ = 0;
  ByteView lines_;
  QuoteFinder finder_;
  enum class Index : uint8_t { kNotYet, kMade, kNever } index_ = Index::kNever;
  size_t hits_ = 0, misses_ = 0;
};

}  // namespace

void encode_split_replies(std::span<const ByteView> outputs, const Pieces& lines, bool compresses,
                          Bytes& out) {
  thread_local ReplyWriter writer;
  writer.write(outputs, lines, compresses, out);
}

Result<Bytes> decode_split_replies(ByteView coded, const Pieces& lines, size_t size) {
  Reader reader(coded);
  Bytes scratch, replies, data;
  Reader plan(CCR_TRY(read_stream(reader, coded.size(), scratch)));
  Pieces own;
  if (!PieceReader().read(this_cpus_simd(), reader, size, own))
    return fail("an entry's replies are malformed");
  replies.reserve(size);
  NextText next(lines);
  ConnectionId connection = 0;
  for (const Piece& piece : own.list) {
    const auto head = plan.fixed<uint8_t>();
    int shift = 0;
    for (const uint64_t byte : plan.raw(kConnectionSizes[head >> kConnectionShift]))
      connection ^= byte << std::exchange(shift, shift + 8);
    size_t from = 0, quoted = 0, tail = 0;
    if (const int quoting = head >> kQuotingShift & 3; quoting != kNothing) {
      from = next.text().at + (quoting == kNextText ? 0 : unzigzag(plan.varint()));
      quoted = quoting == kNextText ? next.text().size : plan.varint();
      tail = quoting == kNextText ? next.tail() : plan.varint();
      if (tail > piece.size || from > lines.size || quoted > lines.size - from)
        return fail("a quote lies outside its reply or its delta");
      next.on_quote(from + quoted, tail);
    }
    const ByteView rest = own.view().subspan(piece.at, piece.size);
    data.clear();
    for (const ByteView part :
         {rest.first(rest.size() - tail), lines.view().subspan(from, quoted), rest.last(tail)})
      append(data, part);
    const auto kind = static_cast<EventKind>(head % (1 << kQuotingShift));
    kind == kNoEvent ? append(replies, data) : append_event(replies, {kind, connection, data});
    if (replies.size() > size) break;
  }
  if (!reader.finished() || !plan.finished() || replies.size() != size)
    return fail("an entry's replies are malformed");
  return replies;
}

}  // namespace ccr::codec
