// The data that workloads write. The seed draws its shape as well as its values, so a codec that was tuned
// on one seed meets other record layouts and other words on the next.
#pragma once

#include <array>
#include <string>
#include <vector>

#include "bench/writer/random.h"

namespace ccr::writer {

// Fixed-size records of counters, times, prices, identifiers, flags and hashes.
class RecordSource {
 public:
  explicit RecordSource(uint64_t seed);

  size_t record_size() const { return record_size_; }
  void write_next(uint8_t* record);

 private:
  enum class Type : uint8_t { kSequence, kTime, kPrice, kQuantity, kName, kIdentifier, kFlag, kHash, kCount };
  struct Field {
    Type type;
    size_t offset;
    uint64_t value;
  };

  void add_field(Type type);
  void advance(Field& field);

  Random random_;
  std::vector<Field> fields_;
  std::vector<uint64_t> names_;
  size_t record_size_ = 0;
};

// Lines of a server's log: a time, and one of many messages, with words and numbers filled in.
class TextSource {
 public:
  explicit TextSource(uint64_t seed);

  std::string_view word() { return words_[random_.skewed_below(words_.size())]; }
  std::string_view line();  // lasts until the next call

 private:
  Random random_;
  std::vector<std::string> words_;
  std::vector<std::vector<std::string>> messages_;  // the fixed parts, each followed by a value
  uint64_t time_us_ = 1'800'000'000'000'000;
  std::array<char, 512> line_;
};

}  // namespace ccr::writer
