#include "bench/writer/content.h"

#include <algorithm>
#include <charconv>
#include <cstring>

namespace ccr::writer {
namespace {

constexpr size_t kFieldSizes[] = {8, 8, 8, 4, 8, 4, 1, 4};  // by type
constexpr size_t kMaxNumberSize = 20;

size_t round_up(size_t size, size_t unit) { return (size + unit - 1) / unit * unit; }

char* put(char* to, std::string_view text) { return to + text.copy(to, text.size()); }

std::string make_word(Random& random) {
  constexpr std::string_view kConsonants = "tnsrhldcmfpgwbvk";
  constexpr std::string_view kVowels = "eaoiu";
  std::string word;
  for (uint64_t syllables = 1 + random.below(4); syllables > 0; --syllables) {
    word += kConsonants[random.below(kConsonants.size())];
    word += kVowels[random.below(kVowels.size())];
  }
  return word;
}

}  // namespace

RecordSource::RecordSource(uint64_t seed) : random_(seed), names_(1000) {
  for (uint64_t& name : names_) make_word(random_).copy(reinterpret_cast<char*>(&name), sizeof name);
  add_field(Type::kSequence);
  add_field(Type::kTime);
  for (uint64_t left = 5 + random_.below(10); left > 0; --left) {
    add_field(static_cast<Type>(random_.below(static_cast<uint64_t>(Type::kCount))));
  }
  record_size_ = round_up(record_size_, sizeof(uint64_t));
}

void RecordSource::add_field(Type type) {
  const size_t size = kFieldSizes[static_cast<size_t>(type)];
  const size_t offset = round_up(record_size_, size);
  const uint64_t start = type == Type::kTime ? 1'800'000'000'000'000'000 : 1'000'000;
  fields_.push_back({type, offset, start + random_.below(1'000'000)});
  record_size_ = offset + size;
}

void RecordSource::advance(Field& field) {
  switch (field.type) {
    case Type::kSequence:
      ++field.value;
      break;
    case Type::kTime:
      field.value += random_.skewed_below(20'000);
      break;
    case Type::kPrice:
      field.value += random_.below(21) - 10;
      break;
    case Type::kQuantity:
      field.value = 100 * (1 + random_.skewed_below(50));
      break;
    case Type::kName:
      field.value = names_[random_.skewed_below(names_.size())];
      break;
    case Type::kIdentifier:
      field.value = random_.skewed_below(100'000);
      break;
    case Type::kFlag:
      field.value = random_.skewed_below(5);
      break;
    default:
      field.value = random_.below(uint64_t{1} << 32);
  }
}

void RecordSource::write_next(uint8_t* record) {
  std::array<uint8_t, 256> built;
  // Fields are in order, and each value fits its field, so a whole word also clears the padding after it.
  for (Field& field : fields_) {
    advance(field);
    std::memcpy(&built[field.offset], &field.value, sizeof field.value);
  }
  std::memcpy(record, built.data(), record_size_);
}

TextSource::TextSource(uint64_t seed) : random_(seed), words_(4000), messages_(200) {
  for (std::string& each : words_) each = make_word(random_);
  for (std::vector<std::string>& parts : messages_) {
    parts.resize(2 + random_.below(4));
    for (std::string& part : parts) {
      for (uint64_t left = 1 + random_.below(4); left > 0; --left) part.append(" ").append(word());
      part += '=';
    }
  }
}

std::string_view TextSource::line() {
  time_us_ += random_.skewed_below(200);
  char* end = std::to_chars(line_.data(), line_.data() + kMaxNumberSize, time_us_).ptr;
  for (const std::string& part : messages_[random_.skewed_below(messages_.size())]) {
    end = put(end, part);
    end = part.size() % 2 == 0
              ? put(end, word())
              : std::to_chars(end, end + kMaxNumberSize, random_.skewed_below(1'000'000)).ptr;
  }
  *end++ = '\n';
  return {line_.data(), end};
}

}  // namespace ccr::writer
