#include "codec/diff.h"

#include <cpuid.h>
#include <immintrin.h>

#include <algorithm>

#include "codec/format.h"
#include "codec/lines.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace ccr::codec {
namespace {

// Past this many changed bytes the host gets both versions of the page, and looks for a better encoding.
constexpr size_t kMaxSparseBytes = 192;

static_assert(sizeof(RawHeader) + kPatchRoom <= DeltaWriter::kMaxChangeSize);
static_assert(sizeof(RawHeader) + kMaxLinesRecord <= DeltaWriter::kMaxChangeSize);

bool has_all(uint64_t bits, uint64_t wanted) { return (bits & wanted) == wanted; }

__attribute__((target("xsave"))) uint64_t registers_that_the_kernel_saves() { return _xgetbv(0); }

}  // namespace

Simd best_simd() {
  constexpr uint64_t kAvxRegisters = 0x06;
  constexpr uint64_t kAvx512Registers = 0xe6;
  unsigned eax = 0, ebx = 0, ecx = 0, edx = 0;
  if (__get_cpuid(1, &eax, &ebx, &ecx, &edx) == 0 || !has_all(ecx, bit_OSXSAVE | bit_POPCNT)) {
    return Simd::kPortable;
  }
  const uint64_t saved = registers_that_the_kernel_saves();
  if (__get_cpuid_count(7, 0, &eax, &ebx, &ecx, &edx) == 0 || !has_all(saved, kAvxRegisters) ||
      !has_all(ebx, bit_AVX2 | bit_BMI | bit_BMI2)) {
    return Simd::kPortable;
  }
  const bool avx512 = has_all(saved, kAvx512Registers) && has_all(ebx, bit_AVX512F | bit_AVX512BW) &&
                      has_all(ecx, bit_AVX512VBMI2);
  return avx512 ? Simd::kAvx512 : Simd::kAvx2;
}

uint64_t hash_page(const uint8_t* page) { return std::max<uint64_t>(XXH3_64bits(page, kPageSize), 1); }

bool SweepFinder::is_in_sweep(PageNumber page, const Difference& difference) {
  if (difference.byte_count <= kAlwaysPatchBytes || count_bits(difference.lines) < kNearlyAllLines)
    return false;
  note_whole(page);
  return is_under_way();
}

void SweepFinder::note_whole(PageNumber page) {
  length_ = page == next_ ? length_ + 1 : 1;
  next_ = page + 1;
}

void DeltaWriter::page(PageNumber page, const uint8_t* before, const uint8_t* after, Sweeps sweeps) {
  const Difference difference = compare_page(simd_, before, after);
  if (sweeps == Sweeps::kWhole && sweep_.is_in_sweep(page, difference) && !sweep_.is_at_sample()) {
    whole(page, after);
  } else if (difference.byte_count > kMaxSparseBytes) {
    std::copy_n(after, kPageSize, std::copy_n(before, kPageSize, body()));
    finish_record(page, RawKind::kDense, 2 * kPageSize);
  } else if (difference.lines != 0) {
    finish_record(page, RawKind::kPatch, write_patch(simd_, difference, after, body()));
  }
}

void DeltaWriter::lines(PageNumber page, uint64_t mask, const uint8_t* before, const uint8_t* after) {
  const size_t size = write_patch_of_lines(simd_, mask, before, after, body());
  if (size > kMaskSize) finish_record(page, RawKind::kPatch, size);
}

void DeltaWriter::logged_lines(std::span<const LineNumber> lines, const uint8_t* before,
                               const uint8_t* image) {
  const size_t size = write_lines(simd_, lines, before, image, body());
  if (size != 0) finish_record(0, RawKind::kLines, size);
}

void DeltaWriter::whole(PageNumber page, const uint8_t* contents) {
  std::copy_n(contents, kPageSize, body());
  finish_record(page, RawKind::kWhole, kPageSize);
}

void DeltaWriter::zero(PageNumber first, uint32_t count) {
  if (count == 0) return;
  store(body(), count);
  finish_record(first, RawKind::kZero, sizeof count);
}

void DeltaWriter::check(PageNumber page, uint64_t hash) {
  store(body(), hash);
  finish_record(page, RawKind::kCheck, sizeof hash);
}

uint8_t* DeltaWriter::body() {
  if (!has_room()) __builtin_trap();  // CCR_CHECK would link fmt into every guest
  return buffer_.data() + size_ + sizeof(RawHeader);
}

void DeltaWriter::finish_record(PageNumber page, RawKind kind, size_t body_size) {
  store(buffer_.data() + size_, RawHeader{page, kind, static_cast<uint16_t>(body_size)});
  size_ += sizeof(RawHeader) + body_size;
}

}  // namespace ccr::codec
