#include "guests/matcher/credentials.h"

#include <crypt.h>

#include <algorithm>
#include <fstream>
#include <span>
#include <stdexcept>

#include "guests/fix/values.h"

namespace ccr::matcher {
namespace {

using std::chrono::microseconds;

constexpr microseconds kHighestCost{12'000};  // no order is matched during a check

std::string_view name_of(const Credential& trader) { return trader.name.data(); }

std::string_view take_until(std::string_view& text, char end) {
  const std::string_view first = text.substr(0, text.find(end));
  text.remove_prefix(std::min(first.size() + 1, text.size()));
  return first;
}

std::string_view trimmed(std::string_view text) {
  constexpr std::string_view kBlanks = " \t\r";
  text.remove_prefix(std::min(text.find_first_not_of(kBlanks), text.size()));
  return text.substr(0, text.find_last_not_of(kBlanks) + 1);
}

// Control characters, and what editors put in unasked: blank and zero-width characters and curly quotes. A
// name with one looks right, and would lock its trader out.
bool has_stray_character(std::string_view text) {
  for (size_t place = 0; place < text.size(); ++place) {
    const std::string_view rest = text.substr(place);
    if (std::iscntrl(static_cast<uint8_t>(rest[0])) != 0 && rest[0] != '\t') return true;
    if (rest[0] == '\xa0' && (place == 0 || static_cast<uint8_t>(text[place - 1]) < 0x80)) return true;
    for (const char* start :
         {"\xc2\xa0", "\xc2\xad", "\xe2\x80", "\xe2\x81", "\xe3\x80\x80", "\xef\xbb\xbf"}) {
      if (rest.starts_with(start)) return true;
    }
  }
  return false;
}

// Nothing unless it is a whole hash of SHA-crypt or bcrypt. The other methods are broken, or map memory,
// which a guest may not.
std::optional<microseconds> cost_of(std::string_view hash) {
  if (hash.size() >= sizeof(Credential::hash) ||
      ::crypt_checksalt(std::string(hash).c_str()) == CRYPT_SALT_INVALID || !take_until(hash, '$').empty())
    return std::nullopt;
  const std::string_view method = take_until(hash, '$');
  std::string_view field = take_until(hash, '$');
  if (method == "2a" || method == "2b" || method == "2y") {
    const uint64_t exponent = fix::parse_number(field).value_or(0);
    if (field.size() != 2 || exponent < 4 || exponent > 31 || hash.size() != 53) return std::nullopt;
    return microseconds(int64_t{80} << exponent);
  }
  uint64_t rounds = 5000;
  if (take_until(field, '=') == "rounds" && !field.empty()) {
    rounds = fix::parse_number(field).value_or(0);
    take_until(hash, '$');
  }
  const bool is_whole = (method == "5" && hash.size() == 43) || (method == "6" && hash.size() == 86);
  return is_whole && rounds >= 1000 ? std::optional(microseconds(rounds / 2)) : std::nullopt;
}

}  // namespace

constinit Credentials credentials;

// How long the comparison takes says nothing of use to somebody who lacks the salt.
bool Credential::accepts(std::string_view password) const {
  std::array<char, CRYPT_MAX_PASSPHRASE_SIZE> phrase{};
  password.copy(phrase.data(), phrase.size() - 1);
  if (password != phrase.data()) return false;
  crypt_data scratch{};
  const char* computed = ::crypt_rn(phrase.data(), hash.data(), &scratch, sizeof scratch);
  return computed != nullptr && std::string_view(computed) == hash.data();
}

void Credentials::read(const std::string& file) {
  std::ifstream stream(file);
  if (!stream) stream.open(file.substr(file.rfind('/') + 1));  // as a guest finds a --file
  if (!stream) throw std::runtime_error("cannot read " + file + ": give it to ccr too, as --file " + file);
  parse(std::string(std::istreambuf_iterator<char>(stream), {}));
}

void Credentials::parse(std::string_view text) {
  constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
  clear();
  are_new_ = true;
  for (size_t number = 1; !text.empty(); ++number) {
    const auto refuse = [&](const std::string& reason) {
      throw std::runtime_error("--credentials, line " + std::to_string(number) + ": " + reason);
    };
    if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());  // files may be joined
    const std::string_view line = trimmed(take_until(text, '\n'));
    if (line.empty() || line.starts_with('#')) continue;
    if (has_stray_character(line))
      refuse("it has a stray character, such as a no-break space or a curly quote, or the file is UTF-16");
    const size_t colon = line.rfind(':');
    const std::string_view name = trimmed(line.substr(0, colon));
    const std::string_view hash = trimmed(line.substr(colon + 1));
    if (colon == std::string_view::npos || name.empty() || !Name::fits(name))
      refuse("expected a SenderCompID of up to 64 bytes, a colon and a hash");
    const std::optional<microseconds> cost = cost_of(hash);
    if (!cost) refuse("that is not a hash as `openssl passwd -6` or `htpasswd -B` makes one");
    if (cost > kHighestCost)
      refuse(
          "checking that hash would hold up trading: use up to 24,000 rounds, or a bcrypt cost of up to 7");
    if (count_ == kMaxTraders) refuse("there can be only " + std::to_string(kMaxTraders) + " traders");
    Credential& trader = traders_[count_++] = {.cost = *cost};
    name.copy(trader.name.data(), name.size());
    hash.copy(trader.hash.data(), hash.size());
  }
  if (count_ == 0) throw std::runtime_error("--credentials names no trader");
  const std::span listed = std::span(traders_).first(count_);
  std::ranges::sort(listed, {}, name_of);
  if (const auto twice = std::ranges::adjacent_find(listed, {}, name_of); twice != listed.end())
    throw std::runtime_error("--credentials names " + std::string(name_of(*twice)) + " twice");
}

const Credential* Credentials::find(std::string_view name) const {
  const std::span listed = std::span(traders_).first(count_);
  const auto found = std::ranges::lower_bound(listed, name, {}, name_of);
  return found != listed.end() && name_of(*found) == name ? &*found : nullptr;
}

}  // namespace ccr::matcher
