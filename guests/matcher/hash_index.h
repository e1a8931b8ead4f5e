// A chained hash table over records that others own, each with the members `next_in_bucket` and `hash`.
//
// It grows by linear hashing, one bucket for each insert, so no request pays for a rehash. Once the heap is
// exhausted its chains lengthen instead: an insert never fails.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <cstdlib>

#include "guests/matcher/reserve.h"
#include "guests/matcher/store.h"

namespace ccr::matcher {

// So that no trader can work out names or prices that all fall on one chain.
inline uint64_t new_salt() { return ccr_now_ns() * 0x9e3779b97f4a7c15; }

enum class Prefetch : uint8_t { kBucket, kRecord };

// Not __builtin_prefetch: GCC takes a function that does nothing else for pure, and drops calls to it.
template <typename Value>
void prefetch_lines(const Value& value) {
  for (size_t offset = 0; offset < sizeof value; offset += 64) {
    asm volatile("prefetcht0 %0" : : "m"(reinterpret_cast<const char*>(&value)[offset]));
  }
}

template <typename Record>
class HashIndex {
 public:
  HashIndex() { segments_[0] = &first_bucket_; }
  HashIndex(const HashIndex&) = delete;
  HashIndex& operator=(const HashIndex&) = delete;
  ~HashIndex() {
    for (size_t segment = 1; segment < segments_.size(); ++segment) std::free(segments_[segment]);
  }

  size_t size() const { return size_; }

  size_t needed_buckets() const { return std::min(size_, bucket_count_); }  // of those that it has

  void set_growing(bool grows) { grows_ = grows; }  // by inserts

  // For one whose growth has failed while the reserve held the heap.
  void relieve(Reserve& from) {
    if (size_ <= 2 * bucket_count_) return;
    from.spend_spare_on([&] {
      if (!split_bucket()) throw std::bad_alloc();
    });
  }

  void reserve(size_t records) {
    while (bucket_count_ < records && split_bucket()) continue;
  }

  // A lookup misses the cache twice. Each step hides one miss; the second needs the first to have finished.
  void prefetch(uint32_t hash, Prefetch step) const {
    const Bucket& chain = chain_of(hash);
    if (step == Prefetch::kBucket) return prefetch_lines(chain);
    if (chain.head != nullptr) prefetch_lines(*chain.head);
  }

  template <typename Predicate>
  Record* find(uint32_t hash, Predicate matches) const {
    Record* record = chain_of(hash).head;
    while (record != nullptr && !(record->hash == hash && matches(*record))) record = record->next_in_bucket;
    return record;
  }

  void insert(Record& record) {
    push(chain_of(record.hash), record);
    store(size_, size_ + 1);
    if (size_ > bucket_count_ && grows_) split_bucket();
  }

  void erase(const Record& record) {
    Record** link = &chain_of(record.hash).head;
    while (*link != &record) link = &(*link)->next_in_bucket;
    store(*link, record.next_in_bucket);
    store(size_, size_ - 1);
  }

  // `visit` must not insert or erase.
  template <typename Visitor>
  void for_each(Visitor visit) const {
    constexpr size_t kLookahead = 16;  // buckets, to the second record of a chain; twice that to the first
    for (size_t number = 0; number < bucket_count_; ++number) {
      if (number + 2 * kLookahead < bucket_count_) {
        if (const Record* far = bucket(number + 2 * kLookahead).head) prefetch_lines(*far);
        const Record* near = bucket(number + kLookahead).head;
        if (near != nullptr && near->next_in_bucket != nullptr) prefetch_lines(*near->next_in_bucket);
      }
      for (Record* record = bucket(number).head; record != nullptr; record = record->next_in_bucket) {
        visit(*record);
      }
    }
  }

 private:
  struct Bucket {
    Record* head = nullptr;
  };

  static void push(Bucket& to, Record& record) {
    store(record.next_in_bucket, to.head);
    store(to.head, &record);
  }

  Bucket& bucket(size_t number) const {
    return segments_[std::bit_width(number)][number - std::bit_floor(number)];
  }

  Bucket& chain_of(uint32_t hash) const {
    const size_t half = std::bit_floor(bucket_count_);
    const size_t number = hash & (2 * half - 1);
    return bucket(number < bucket_count_ ? number : number - half);
  }

  bool split_bucket() {
    const size_t added = bucket_count_;
    if (std::has_single_bit(added)) {
      auto* segment = static_cast<Bucket*>(std::malloc(added * sizeof(Bucket)));
      if (segment == nullptr) return false;
      store(segments_[std::bit_width(added)], segment);
    }
    Bucket& split = bucket(added - std::bit_floor(added));
    Record* record = split.head;
    store(split, {});
    store(bucket(added), {});
    store(bucket_count_, added + 1);
    while (record != nullptr) {
      Record* next = record->next_in_bucket;
      push(chain_of(record->hash), *record);
      record = next;
    }
    return true;
  }

  size_t size_ = 0;
  size_t bucket_count_ = 1;
  bool grows_ = true;
  Bucket first_bucket_;
  std::array<Bucket*, 64> segments_{};  // segment n holds the buckets whose number has n bits
};

}  // namespace ccr::matcher
