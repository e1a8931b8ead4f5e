// Where a delta's old page comes from: an LRU cache of pages that were sent, or the page's pre-image. Both
// see the same writes and feed the same codec. journal/reference-state.md has the results.
#include <cstring>
#include <list>

#include <random>
#include <set>
#include <unordered_map>

#include "codec/delta.h"
#include "codec/diff.h"

namespace ccr::experiment {
namespace {

constexpr size_t kPagesPerEpoch = 1831;  // 300 MB/s, in epochs of 25 ms
constexpr size_t kWarmEpochs = 200;
constexpr size_t kMeasuredEpochs = 40;
constexpr PageNumber kHotPages = 2048;

// Only which pages it holds matters here: a hit would give the same bytes as the pre-image.
class Cache {
 public:
  explicit Cache(size_t bytes) : capacity_(bytes / kPageSize) {}

  // Returns whether it was there.
  bool use(PageNumber page) {
    const auto [place, is_new] = places_.try_emplace(page);
    if (!is_new) order_.erase(place->second);
    place->second = order_.insert(order_.begin(), page);
    if (order_.size() > capacity_) {
      places_.erase(order_.back());
      order_.pop_back();
    }
    return !is_new;
  }

 private:
  size_t capacity_;
  std::list<PageNumber> order_;
  std::unordered_map<PageNumber, std::list<PageNumber>::iterator> places_;
};

// A page of 64-byte records: an id, a time, a price, a quantity and an account, and some room to spare.
Bytes page_of_records(std::mt19937_64& random) {
  Bytes page(kPageSize);
  for (size_t offset = 0; offset < kPageSize; offset += kLineSize) {
    const uint64_t record[] = {random() >> 32, random() >> 24, random() % 100000, random() % 1000,
                               random() % 50000};
    std::memcpy(&page[offset], record, sizeof record);
  }
  return page;
}

// Changes one record in each page that it is given, and counts the bytes that the deltas take on the wire.
class Sender {
 public:
  void add(PageNumber page, bool has_reference) {
    const Bytes before = page_of_records(random_);
    Bytes after = before;
    const uint64_t update[] = {random_() >> 24, random_() % 100000};
    std::memcpy(&after[random_() % kLinesPerPage * kLineSize + 8], update, sizeof update);
    if (!writer_.has_room()) flush();
    has_reference ? writer_.page(page, before.data(), after.data()) : writer_.whole(page, after.data());
  }

  size_t flush() {
    Bytes encoded;
    CCR_CHECK(encoder_.encode({raw_.data(), writer_.size()}, UINT32_MAX, codec::Effort::kThorough, encoded)
                  .has_value());
    writer_ = {raw_, codec::best_simd()};
    return sent_ += encoded.size();
  }

 private:
  std::mt19937_64 random_{2};
  Bytes raw_ = Bytes(256 * kKiB);
  codec::DeltaWriter writer_{raw_, codec::best_simd()};
  codec::Encoder encoder_;
  size_t sent_ = 0;
};

// A fifth of the writes go to a few hot pages, and the rest anywhere. No cache means pre-images.
void measure(size_t resident_bytes, size_t cache_bytes) {
  std::mt19937_64 random(1);
  Cache cache(cache_bytes);
  Sender sender;
  size_t hits = 0;
  for (size_t epoch = 0; epoch < kWarmEpochs + kMeasuredEpochs; ++epoch) {
    std::set<PageNumber> dirty;
    while (dirty.size() < kPagesPerEpoch)
      dirty.insert(random() % (random() % 5 == 0 ? kHotPages : resident_bytes / kPageSize));
    for (const PageNumber page : dirty) {
      const bool has_reference = cache_bytes == 0 || cache.use(page);
      if (epoch < kWarmEpochs) continue;
      hits += has_reference ? 1 : 0;
      sender.add(page, has_reference);
    }
    sender.flush();
  }
  const std::string source =
      cache_bytes == 0 ? "pre-images" : fmt::format("{} MiB cache", cache_bytes / kMiB);
  fmt::print("{:2} GiB resident, {:15} {:5.1f}% have a reference, {:6.1f} MB/s\n", resident_bytes / kGiB,
             source, 100.0 * hits / (kMeasuredEpochs * kPagesPerEpoch),
             sender.flush() / (kMeasuredEpochs * 0.025) / 1e6);
}

}  // namespace
}  // namespace ccr::experiment

int main() {
  using namespace ccr;
  for (const size_t resident_bytes : {kGiB, 16 * kGiB}) {
    for (const size_t cache_bytes : {64 * kMiB, 512 * kMiB, size_t{0}})
      experiment::measure(resident_bytes, cache_bytes);
  }
}
