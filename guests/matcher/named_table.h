// Owns up to kLimit records, and finds them by their `name`.
#pragma once

#include "guests/matcher/hash_index.h"
#include "guests/matcher/name.h"
#include "guests/matcher/slots.h"

namespace ccr::matcher {

template <typename Record, size_t kLimit>
class NamedTable {
 public:
  static constexpr size_t kMaxSize = kLimit;

  explicit NamedTable(Slots& slots) : slots_(slots) {}

  size_t size() const { return index_.size(); }
  void for_each(auto visit) const { index_.for_each(visit); }
  void reserve_index(size_t records) { index_.reserve(records); }
  void prefetch(std::string_view name, Prefetch step) const {
    index_.prefetch(Name::hash(name, salt_), step);
  }
  void relieve_index(Reserve& reserve) { index_.relieve(reserve); }

  Record* find(std::string_view name) const {
    return index_.find(Name::hash(name, salt_),
                       [&](const Record& other) { return other.name.view() == name; });
  }

  // Null if it is new, and the table is full or no slot is available.
  Record* find_or_add(std::string_view name) {
    Record* record = find(name);
    if (record != nullptr || index_.size() == kLimit || slots_.available() == 0) return record;

    record = &slots_.take<Record>();
    store_named(*record, {.hash = Name::hash(name, salt_), .name = Name(name)});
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
  const uint64_t salt_ = new_salt();
  HashIndex<Record> index_;
};

}  // namespace ccr::matcher
