// Sends the output of record-heap, on standard input, through the codec, and its whole pages through the word
// model. journal/dense-guests.md has the figures.
#include <cstdio>

#include "base/time.h"
#include "codec/delta.h"
#include "experiments/real_heaps/word_model.h"

namespace ccr::experiment {
namespace {

struct Total {
  double bytes = 0;
  Duration time{};

  void add(const auto& size_of) {
    const Time began = Clock::now();
    bytes += static_cast<double>(size_of());
    time += Clock::now() - began;
  }
};

class Comparison {
 public:
  void add(ByteView raw) {
    Bytes encoded, pages;
    const auto encode = [&](codec::Encoder& encoder, codec::Form form) {
      encoded.clear();
      CCR_CHECK(
          encoder.encode(raw, UINT32_MAX, codec::Effort::kThorough, encoded, codec::Checks::kSent, form));
      return encoded.size();
    };
    old_.add([&] { return encode(old_encoder_, codec::Form::kPaged); });
    shipped_.add([&] { return encode(encoder_, codec::Form::kPacked); });
    const Result<std::span<const codec::Change>> changes = decoder_.decode(encoded, UINT32_MAX);
    CCR_CHECK(changes);
    for (const codec::Change& change : *changes) {
      if (change.kind == codec::Change::Kind::kWhole) append(pages, change.payload);
    }
    modelled_.add(
        [&] { return encoded.size() - codec::whole_page_bytes(encoded) + size_as_modelled_words(pages); });
  }

  void print(double pages) const {
    for (const auto& [name, total] :
         {std::pair("as 0.4.0", old_), {"what ships", shipped_}, {"word model", modelled_}})
      fmt::print("{:<12}{:>6.0f} bytes and {:.1f} us for a changed page\n", name, total.bytes / pages,
                 to_seconds(total.time) * 1e6 / pages);
  }

 private:
  codec::Encoder old_encoder_, encoder_;
  codec::Decoder decoder_;
  Total old_, shipped_, modelled_;
};

void run() {
  struct {
    PageNumber number;
    uint8_t before[kPageSize], after[kPageSize];
  } page{};
  Comparison comparison;
  Bytes chunk(128 * kKiB);
  double pages = 0;
  for (uint32_t left = 0; std::fread(&left, sizeof left, 1, stdin) == 1;) {
    for (pages += left; left > 0;) {
      codec::DeltaWriter writer(chunk, codec::best_simd());
      for (; left > 0 && writer.has_room(); --left) {
        CCR_CHECK(std::fread(&page, sizeof page, 1, stdin) == 1);
        writer.page(page.number, page.before, page.after);
      }
      comparison.add({chunk.data(), writer.size()});
    }
  }
  comparison.print(pages);
}

}  // namespace
}  // namespace ccr::experiment

int main() { ccr::experiment::run(); }
