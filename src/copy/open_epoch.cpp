#include "copy/open_epoch.h"

#include "base/thread.h"
#include "base/units.h"
#include "channel/changed_pages.h"
#include "codec/diff.h"

namespace ccr::copy {
namespace {

constexpr size_t kWholePagesPerPiece = 32;
constexpr const char* kGarbled = "it overwrote the runtime's memory";

}  // namespace

Result<bool> OpenEpoch::advance(const Step& step) {
  if (end_) {
    if (CCR_TRY(pass_rest(*end_, step))) end_.reset();
    return true;
  }
  const Result<std::optional<channel::Chunk>> peeked = guest_.peek();
  if (!peeked) return fail("{}: {}", kGarbled, peeked.error().message);
  if (!*peeked) return false;
  const channel::Chunk& chunk = **peeked;
  if (!chunk.ends_epoch || changes_ == Changes::kGoWhole) {
    CCR_TRY(absorb(chunk, step));
    guest_.pop();
  } else if (CCR_TRY(pass_rest(chunk, step))) {
    guest_.pop();
  }
  return true;
}

Result<> OpenEpoch::absorb(const channel::Chunk& chunk, const Step& step) {
  hold_output(chunk.output);
  if (chunk.ends_epoch) {
    ++ends_;
    if (request_ != 0 && chunk.request >= request_) {
      end_ = chunk;
      end_->delta = end_->output = {};
    }
  } else if (!chunk.changes_pages) {
    return {};
  }
  if (changes_ != Changes::kPass) CCR_TRY(note_pages(chunk.delta));
  if (changes_ == Changes::kGoWhole) return {};

  const Piece piece = CCR_TRY(encode(
      {.delta = chunk.delta, .events_consumed = events_consumed_, .window_end = chunk.window_end}, step));
  if (changes_ == Changes::kWait) {
    hold_changes(piece);
    return {};
  }
  step.take(piece);
  passed_bytes_ += piece.chunk.delta.size();
  if (passed_bytes_ >= limits_.passed_bytes) {
    changes_ = Changes::kWait;
    noted_.resize(image_.page_count());
  }
  return {};
}

Result<> OpenEpoch::note_pages(ByteView delta) {
  const auto note = [this](PageNumber first, uint32_t count) {
    for (PageNumber page = first; page < first + count; ++page) {
      noted_count_ += noted_[page] ? 0 : 1;
      noted_[page] = true;
    }
  };
  if (channel::visit_changed_pages(delta, image_.page_count(), note)) return {};
  return fail("{}: a raw delta is malformed", kGarbled);
}

// No disk is used, since the image has those pages for nothing.
void OpenEpoch::hold_changes(const Piece& piece) {
  const Blob delta = Blob::copy_of(piece.chunk.delta);
  held_bytes_ += delta.size();
  std::optional<protocol::Kept> kept;
  if (held_bytes_ <= limits_.own_bytes) {
    kept.emplace(delta);
  } else if (held_bytes_ <= noted_count_ * kPageSize / 2) {
    kept = spill_.lend(delta);
  }
  if (kept) return held_.push_back({std::move(*kept), piece.chunk.window_end, piece.raw_bytes});
  held_.clear();
  changes_ = Changes::kGoWhole;
}

// Nothing is dropped even if the guest is killed for it, since its ring may hold the epoch's end already.
// Gigabytes take most of a second, in which a replica would take over before the crash is recorded.
OpenEpoch::~OpenEpoch() {
  if (output_bytes_ <= limits_.own_bytes && held_bytes_ <= limits_.own_bytes) return;
  std::ignore = start_detached_thread([output = std::move(output_), held = std::move(held_)] {});
}

void OpenEpoch::hold_output(ByteView output) {
  if (output.empty()) return;
  const Blob bytes = Blob::copy_of(output);
  output_bytes_ += bytes.size();
  Result<protocol::Kept> kept = protocol::Kept(bytes);
  if (output_bytes_ > image_.size() + limits_.output_beyond_image) {
    kept = fail("no callback may send more");
  } else if (output_bytes_ > most_output_bytes_) {
    kept = fail("a witness's disk has room for only {}", format_size(most_output_bytes_));
  } else if (output_bytes_ > limits_.own_bytes) {
    kept = spill_.keep(bytes);
  }
  if (!kept && guest_.counters().in_callback)
    guest_.condemn(fmt::format("sent {} at once: {}", format_size(output_bytes_), kept.error().message));
  output_.push_back(kept.value_or(protocol::Kept(bytes)));
}

// Passes on one piece of an epoch that has ended. Returns whether that was the last.
Result<bool> OpenEpoch::pass_rest(const channel::Chunk& end, const Step& step) {
  channel::Chunk part{.events_consumed = events_consumed_, .window_end = end.window_end};
  if (!held_.empty()) {
    const Blob delta = CCR_TRY(held_.front().delta.read());
    part.delta = delta.view();
    part.window_end = held_.front().window_end;
    step.take({part, held_.front().raw_bytes});
    held_.pop_front();
    return false;
  }
  if (changes_ == Changes::kGoWhole && next_page_ < noted_.size()) {
    part.delta = CCR_TRY(read_noted_pages());
    step.take(CCR_TRY(encode(part, step)));
    return false;
  }

  const bool is_last = output_.size() + (end.output.empty() ? 0 : 1) <= 1;
  if (is_last) part = end;
  Blob output;
  if (!output_.empty()) {
    output = CCR_TRY(output_.front().read());
    part.output = output.view();
    output_.pop_front();
  }
  Piece piece = CCR_TRY(encode(part, step));
  piece.is_merged = ends_ > 1;
  step.take(piece);
  if (!is_last) return false;

  events_consumed_ = end.events_consumed;
  changes_ = Changes::kPass;
  output_bytes_ = passed_bytes_ = held_bytes_ = noted_count_ = request_ = ends_ = next_page_ = 0;
  noted_ = std::vector<bool>();
  return true;
}

Result<ByteView> OpenEpoch::read_noted_pages() {
  raw_.resize(kWholePagesPerPiece * kPageSize + codec::DeltaWriter::kMaxChangeSize);
  codec::DeltaWriter writer(raw_, codec::Simd::kPortable);
  std::array<uint8_t, kPageSize> contents;
  for (; next_page_ < noted_.size() && writer.has_room(); ++next_page_) {
    if (!noted_[next_page_]) continue;
    CCR_TRY(image_.read(next_page_, contents));
    writer.whole(next_page_, contents.data());
  }
  return ByteView(raw_).first(writer.size());
}

Result<OpenEpoch::Piece> OpenEpoch::encode(channel::Chunk chunk, const Step& step) {
  encoded_.clear();
  const Time began = Clock::now();
  const Result<> done =
      encoder_.encode(chunk.delta, image_.page_count(), step.effort, encoded_, step.checks, step.form);
  if (!done) return fail("{}: {}", kGarbled, done.error().message);
  guest_.set_sweeps(encoder_.wanted_sweeps());
  const size_t raw_bytes = std::exchange(chunk.delta, encoded_).size();
  return Piece{chunk, raw_bytes, Clock::now() - began};
}

// A paused guest writes nothing once it has closed an epoch that was asked for.
void OpenEpoch::on_paused() {
  if (changes_ != Changes::kPass && request_ == 0) request_ = guest_.request_epoch();
}

}  // namespace ccr::copy
