// FIX for tests, written with '|' for the delimiter. It shares no code with the library that it checks.
#pragma once

#include <algorithm>
#include <map>
#include <sstream>
#include <string>

namespace ccr::testing {

using Fields = std::map<int, std::string>;

inline std::string replace_all(std::string text, char from, char to) {
  std::ranges::replace(text, from, to);
  return text;
}

// Adds BeginString, BodyLength and CheckSum to fields that each end with '|'.
inline std::string frame(const std::string& body, const std::string& version = "FIX.4.4") {
  const std::string covered =
      replace_all("8=" + version + "|9=" + std::to_string(body.size()) + "|" + body, '|', '\1');
  unsigned sum = 0;
  for (const char byte : covered) sum += static_cast<unsigned char>(byte);
  return covered + "10=" + std::to_string(1000 + sum % 256).substr(1) + '\1';
}

inline Fields parse_fields(const std::string& text) {
  Fields fields;
  std::istringstream stream(text);
  for (std::string field; std::getline(stream, field, '|');) {
    fields[std::stoi(field)] = field.substr(field.find('=') + 1);
  }
  return fields;
}

}  // namespace ccr::testing
