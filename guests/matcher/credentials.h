// Who may log on: each trader's salted hash, in the form of crypt(3).
#pragma once

#include <array>
#include <chrono>
#include <string>
#include <string_view>
#include <utility>

#include "guests/matcher/name.h"

namespace ccr::matcher {

struct Credential {
  std::array<char, Name::kMaxBytes + 1> name{};  // both end with a 0
  std::array<char, 128> hash{};
  std::chrono::microseconds cost{};  // of one check, roughly

  bool accepts(std::string_view password) const;
};

// It takes nothing from the heap, so an upgrade that leaves that in place can still bring new ones.
class Credentials {
 public:
  static constexpr size_t kMaxTraders = 10'000;

  // Each replaces all, with lines of NAME:HASH. They throw std::runtime_error, with a reason to show.
  void read(const std::string& file);
  void parse(std::string_view text);

  bool are_required() const { return count_ > 0; }
  const Credential* find(std::string_view name) const;  // or null
  size_t size() const { return count_; }
  void clear() { count_ = 0; }
  bool take_change() { return are_new_ && std::exchange(are_new_, false); }  // true once after each parse

 private:
  size_t count_ = 0;
  bool are_new_ = false;
  std::array<Credential, kMaxTraders> traders_{};  // by name
};

extern Credentials credentials;

}  // namespace ccr::matcher
