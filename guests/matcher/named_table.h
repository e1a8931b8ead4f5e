// Owns up to kLimit records, and finds them by their `name`.
#pragma once

#include "guests/matcher/hash_index.h"
#include "guests/matcher/name.h"
#include "guests/matcher/slots.h"

namespace ccr::matcher {

template <typename Record, size_t kLimit>
class NamedTable {
 public:
  explicit NamedTable(Slots& slots) : slots_(slots) {}

  size_t size() const { return index_.size(); }
  void for_each(auto visit) const { index_.for_each(visit); }
  void reserve_index(size_t records) { index_.reserve(records); }
  void prefetch(std::string_view name, Prefetch step) const { index_.prefetch(Name::hash(name), step); }

  // Null if it is new, and the table is full or no slot is available.
  Record* find_or_add(std::string_view name) {
    const uint32_t hash = Name::hash(name);
    Record* record = index_.find(hash, [&](const Record& other) { return other.name.view() == name; });
    if (record != nullptr || index_.size() == kLimit || slots_.available() == 0) return record;

    record = &slots_.take<Record>();
    store_named(*record, {.hash = hash, .name = Name(name)});
    index_.insert(*record);
    return record;
  }

  void remove(Record& record) {
    index_.erase(record);
    slots_.give_back(record);
  }

 private:
  friend struct SavedState;

  Slots& slots_;
  HashIndex<Record> index_;
};

}  // namespace ccr::matcher
