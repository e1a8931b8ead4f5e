// A URL that somebody has typed may have a password in it, which no message may repeat.
#pragma once

#include <string>

namespace ccr {

// All from its scheme to its last '@' is hidden, since a password may have any character.
inline std::string without_password(std::string url) {
  const size_t end = url.rfind('@');
  if (end == std::string::npos) return url;
  const size_t scheme = url.find("://");
  const size_t begin = scheme < end ? scheme + 3 : 0;
  return url.replace(begin, end - begin, "***");
}

}  // namespace ccr
