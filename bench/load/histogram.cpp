#include "bench/load/histogram.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace ccr::load {
namespace {

constexpr int kPrecisionBits = 6;

size_t bucket_of(uint64_t value) {
  const int shift = std::max(0, static_cast<int>(std::bit_width(value)) - kPrecisionBits - 1);
  return (static_cast<size_t>(shift) << kPrecisionBits) + (value >> shift);
}

uint64_t greatest_in(size_t bucket) {
  const size_t shift = std::max<size_t>(bucket >> kPrecisionBits, 1) - 1;
  return ((bucket - (shift << kPrecisionBits) + 1) << shift) - 1;
}

}  // namespace

void Histogram::record(Duration duration) {
  const uint64_t value = std::chrono::ceil<std::chrono::microseconds>(std::max(duration, 0ns)).count();
  const size_t bucket = bucket_of(value);
  cover(bucket);
  ++counts_[bucket - first_bucket_];
  ++count_;
  max_us_ = std::max(max_us_, value);
}

void Histogram::merge(const Histogram& other) {
  if (other.counts_.empty()) return;
  cover(other.first_bucket_);
  cover(other.first_bucket_ + other.counts_.size() - 1);
  const size_t offset = other.first_bucket_ - first_bucket_;
  for (size_t i = 0; i < other.counts_.size(); ++i) counts_[offset + i] += other.counts_[i];
  count_ += other.count_;
  max_us_ = std::max(max_us_, other.max_us_);
}

uint64_t Histogram::quantile_us(double fraction) const {
  const auto rank = static_cast<uint64_t>(std::ceil(fraction * static_cast<double>(count_)));
  uint64_t seen = 0;
  for (size_t i = 0; i < counts_.size(); ++i) {
    seen += counts_[i];
    if (seen >= rank) return std::min(greatest_in(first_bucket_ + i), max_us_);
  }
  return max_us_;
}

std::vector<std::pair<uint64_t, uint64_t>> Histogram::buckets() const {
  std::vector<std::pair<uint64_t, uint64_t>> used;
  for (size_t i = 0; i < counts_.size(); ++i) {
    if (counts_[i] > 0) used.emplace_back(std::min(greatest_in(first_bucket_ + i), max_us_), counts_[i]);
  }
  return used;
}

void Histogram::cover(size_t bucket) {
  if (counts_.empty()) first_bucket_ = bucket;
  if (bucket < first_bucket_) {
    counts_.insert(counts_.begin(), first_bucket_ - bucket, 0);
    first_bucket_ = bucket;
  }
  if (bucket - first_bucket_ >= counts_.size()) counts_.resize(bucket - first_bucket_ + 1);
}

}  // namespace ccr::load
