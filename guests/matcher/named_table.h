// Owns up to kLimit records, and finds them by their `name`.
#pragma once

#include "guests/matcher/hash_index.h"
#include "guests/matcher/name.h"
#include "guests/matcher/pool.h"

namespace ccr::matcher {

template <typename Record, size_t kLimit>
class NamedTable {
 public:
  NamedTable() { pool_.reserve(); }  // leaves some room after orders have filled the heap

  size_t size() const { return index_.size(); }
  void for_each(auto visit) const { index_.for_each(visit); }
  void reserve_index(size_t records) { index_.reserve(records); }
  void prefetch(std::string_view name, Prefetch step) const { index_.prefetch(Name::hash(name), step); }

  // Null if there is no room for another record.
  Record* find_or_add(std::string_view name) {
    const uint32_t hash = Name::hash(name);
    Record* record = index_.find(hash, [&](const Record& other) { return other.name.view() == name; });
    if (record != nullptr || index_.size() == kLimit) return record;

    record = pool_.take();
    if (record == nullptr) return nullptr;
    store_named(*record, {.hash = hash, .name = Name(name)});
    index_.insert(*record);
    return record;
  }

  void remove(Record& record) {
    index_.erase(record);
    pool_.give_back(record);
  }

 private:
  HashIndex<Record> index_;
  Pool<Record> pool_;
};

}  // namespace ccr::matcher
