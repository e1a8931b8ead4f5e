#include "net/destinations.h"

#include <algorithm>

namespace ccr::net {

Result<Address> find_allowed(const std::vector<std::string>& allowed, std::string destination) {
  for (char& letter : destination)
    letter = static_cast<char>(std::tolower(static_cast<unsigned char>(letter)));
  Result<Address> address = Address::parse(destination);
  if (address && std::ranges::count(allowed, address->text()) > 0) return address;
  return tl::unexpected(Error{"--connect does not list it", EACCES});
}

}  // namespace ccr::net
