// The shapes of the last three words pick a slot, which so stands for one field of one kind of object. The
// slot's history makes five guesses. A word that is none of them goes as a near pointer, or as its new bytes.
#include "experiments/real_heaps/word_model.h"

#include <array>
#include <memory>
#include <utility>

#include "base/page.h"
#include "codec/bits.h"

namespace ccr::experiment {
namespace {

struct Chance {
  uint16_t of_one = 32768;  // in 65,536
  uint16_t uses = 0;
};

// Counts the bytes that a range coder would write.
class Coder {
 public:
  bool code(Chance& chance, bool bit) {
    constexpr std::array kRates{170, 102, 73, 57, 46, 39, 34, 30, 27, 24, 21, 18, 16, 14, 12, 9};
    const uint32_t ones = (range_ >> 16) * chance.of_one;
    for (range_ = bit ? ones : range_ - ones; range_ < 1U << 24; range_ <<= 8) ++size_;
    chance.of_one += ((bit ? 65472 : 64) - chance.of_one) * kRates[chance.uses] >> 8;
    chance.uses = std::min<size_t>(chance.uses + 1, kRates.size() - 1);
    return bit;
  }
  template <size_t Values>
  void code(std::array<Chance, Values>& tree, uint64_t number) {
    for (size_t node = 1, bit = Values / 2; bit > 0; bit /= 2)
      node = 2 * node + (code(tree[node], (number & bit) != 0) ? 1 : 0);
  }
  void code_even(size_t bits) { even_bits_ += bits; }
  size_t size() const { return size_ + even_bits_ / 8 + sizeof range_; }

 private:
  uint32_t range_ = UINT32_MAX;
  size_t size_ = 0;
  size_t even_bits_ = 0;
};

constexpr size_t kGuesses = 5, kFar = 5, kKnownPage = 6, kBytes = 7, kWays = 8;

uint64_t mix(uint64_t number) { return (number ^ number >> 32) * 0x9e3779b97f4a7c15; }
bool is_pointer(uint64_t word) { return word >> 40 != 0 && word >> 47 == 0; }

size_t class_of(uint8_t byte) {
  if (byte == 0) return 0;
  if (byte >= '0' && byte <= '9') return 1;
  return byte >= ' ' && byte <= '~' ? 2 : 3;
}

class Model {
 public:
  void add(uint64_t word, uint64_t at) {
    const uint64_t narrow = mix(shapes_[0] + zeros_ * 0x51ed27 + 1);
    const uint64_t wide = mix(mix(narrow + shapes_[1]) + shapes_[2]);
    Slot& slot = slots_[wide >> 54];
    const bool is_fresh = slot.tag != wide;
    if (is_fresh) slot = fallbacks_[narrow >> 56];
    const size_t way = choose_way(slot, word, at);
    if (!coder_.code(again_[slot.way][slot.earlier_way][is_fresh ? 5 : std::bit_width(slot.run)],
                     way == slot.way))
      coder_.code(ways_[slot.way][slot.earlier_way], way);
    if (way == kKnownPage) code_in_page(slot, word);
    if (way == kFar) code_far(slot, word);
    if (way == kBytes) code_bytes(slot, word);
    learn(slot, word, at, way);
    slot.tag = wide;
    fallbacks_[narrow >> 56] = slot;
  }
  size_t size() const { return coder_.size(); }

 private:
  struct Slot {
    uint64_t tag = 0, last = 0, step = 0, past_pointer = 0, past_self = 0, other = 0;
    uint8_t way = 0, earlier_way = 0, run = 0, changed = 0, earlier_changed = 0, width = 0, page = 0;
  };

  static size_t page_of(uint64_t word) { return mix(word / kPageSize) >> 58; }
  uint64_t base_of(const Slot& slot) const { return is_pointer(slot.last) ? slot.last : last_pointer_; }

  size_t choose_way(const Slot& slot, uint64_t word, uint64_t at) const {
    const std::array guesses{slot.last, slot.last + slot.step, last_pointer_ + slot.past_pointer,
                             at + slot.past_self, slot.other};
    if (slot.way < kGuesses && guesses[slot.way] == word) return slot.way;
    if (const size_t way = std::ranges::find(guesses, word) - guesses.begin(); way < kGuesses) return way;
    if (!is_pointer(word)) return kBytes;
    if (pages_[page_of(word)] / kPageSize == word / kPageSize) return kKnownPage;
    return (base_of(slot) ^ word) >> 32 == 0 && word % 8 < 2 ? kFar : kBytes;
  }

  void code_in_page(const Slot& slot, uint64_t word) {
    const size_t page = page_of(word);
    if (!coder_.code(same_page_[slot.way], page == slot.page)) coder_.code(page_numbers_, page);
    const uint64_t step = word - pages_[page];
    if (coder_.code(same_pointer_, step == 0)) return;
    coder_.code(low_bits_, step);
    coder_.code(places_, step >> 4);
  }

  void code_far(Slot& slot, uint64_t word) {
    const auto step = static_cast<int64_t>(word - base_of(slot));
    coder_.code(low_bits_, step);
    const size_t width = std::bit_width(codec::zigzag(step >> 4) + 1);
    coder_.code(widths_[std::exchange(slot.width, width) / 4], width);
    coder_.code_even(width - 1);
  }

  void code_bytes(Slot& slot, uint64_t word) {
    unsigned changed = 0;
    uint8_t before = 0;
    for (size_t index = 0; index < sizeof word; ++index) {
      const uint8_t byte = word >> 8 * index, expected = slot.last >> 8 * index;
      const size_t history = (slot.changed >> index & 1) + 2 * (slot.earlier_changed >> index & 1) +
                             4 * (2 * changed >> index & 1);
      if (!coder_.code(same_byte_[index][history][expected == 0 ? 1 : 0], byte == expected)) {
        coder_.code(bytes_[class_of(expected)][class_of(before)], byte);
        changed |= 1U << index;
      }
      before = byte;
    }
    slot.earlier_changed = std::exchange(slot.changed, changed);
  }

  void learn(Slot& slot, uint64_t word, uint64_t at, size_t way) {
    slot.run = way == slot.way ? std::min(slot.run + 1, 15) : 0;
    if (way != slot.way) slot.earlier_way = std::exchange(slot.way, way);
    if (word != slot.last) {
      slot.step = word - slot.last;
      slot.other = std::exchange(slot.last, word);
    }
    if (is_pointer(word)) {
      slot.past_pointer = word - std::exchange(last_pointer_, word);
      slot.past_self = word - at;
      slot.page = page_of(word);
      pages_[slot.page] = word;
    }
    zeros_ = word == 0 ? std::min<uint64_t>(zeros_ + 1, 32) : 0;
    if (word != 0)
      shapes_ = {
          mix(is_pointer(word) && (way != kBytes || word % 8 == 0) ? word >> 20 : codec::nonzero_bytes(word)),
          shapes_[0], shapes_[1]};
  }

  Coder coder_;
  std::array<Slot, 1024> slots_;
  std::array<Slot, 256> fallbacks_;
  std::array<uint64_t, 64> pages_{};
  std::array<uint64_t, 3> shapes_{};
  uint64_t last_pointer_ = 0, zeros_ = 0;

  Chance again_[kWays][kWays][6], same_page_[kWays], same_pointer_, same_byte_[8][8][2];
  std::array<Chance, kWays> ways_[kWays][kWays];
  std::array<Chance, 16> low_bits_;
  std::array<Chance, 64> page_numbers_, widths_[9];
  std::array<Chance, 256> places_, bytes_[4][4];
};

}  // namespace

size_t size_as_modelled_words(ByteView pages) {
  if (pages.empty()) return 0;
  const auto model = std::make_unique<Model>();
  for (size_t at = 0; at < pages.size(); at += sizeof(uint64_t))
    model->add(codec::load<uint64_t>(&pages[at]), at);
  return model->size();
}

}  // namespace ccr::experiment
