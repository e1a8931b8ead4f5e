#include "codec/pointers.h"

#include <array>

#include "base/page.h"
#include "codec/bits.h"

namespace ccr::codec {
namespace {

constexpr uint64_t kLeastPointer = uint64_t{1} << 22;
constexpr uint64_t kPointersEnd = uint64_t{1} << 47;
constexpr uint64_t kPlace = kPageSize - 1;
constexpr size_t kPagesRemembered = 1024;
constexpr size_t kSampleStep = 13 * sizeof(uint64_t);  // so it meets every field of most objects
constexpr int kTellingPointers = 3;

// The answer does not depend on the word's place bits.
bool may_be_pointer(uint64_t word) { return word - kLeastPointer < kPointersEnd - kLeastPointer; }

template <bool ToSteps>
void convert(std::span<uint8_t> bytes) {
  std::array<uint64_t, kPagesRemembered> latest{};
  for (size_t at = 0; at < bytes.size(); at += sizeof(uint64_t)) {
    const auto word = load<uint64_t>(&bytes[at]);
    if (!may_be_pointer(word)) continue;
    uint64_t& last = latest[word / kPageSize % kPagesRemembered];
    const uint64_t from = (last ^ word) <= kPlace ? last : 0;
    const uint64_t converted = (word & ~kPlace) | ((ToSteps ? word - from : word + from) & kPlace);
    store(&bytes[at], converted);
    last = ToSteps ? word : converted;
  }
}

}  // namespace

bool has_pointers(const uint8_t* page) {
  int count = 0;
  for (size_t at = 0; at < kPageSize; at += kSampleStep)
    count += may_be_pointer(load<uint64_t>(page + at)) ? 1 : 0;
  return count >= kTellingPointers;
}

void pointers_to_steps(std::span<uint8_t> bytes) { convert<true>(bytes); }
void steps_to_pointers(std::span<uint8_t> bytes) { convert<false>(bytes); }

}  // namespace ccr::codec
