#include "posix/sockets/destinations.h"

#include <arpa/inet.h>

#include <ranges>

#include "posix/files/tree.h"

namespace ccr::posix {
namespace {

constexpr size_t kIpv4Offset = 12;

constinit Lazy<String> destinations;
constinit Lazy<Map<uint32_t, String>> names;  // of all lists so far, by their numbers

auto each_destination() {
  return std::views::split(std::string_view(*destinations), ' ') |
         std::views::transform([](auto word) { return std::string_view(word.begin(), word.end()); });
}

std::string_view host_of(std::string_view destination) {
  return destination.substr(0, destination.rfind(':'));
}

void add_to_hosts(std::string_view name, const Address& address) {
  const Place hosts = find_node(AT_FDCWD, "/etc/hosts");
  if (hosts.error != 0 || !S_ISREG(hosts.node->mode) || hosts.node->contents.trimmed() != 0) return;
  char number[INET_ADDRSTRLEN];
  String line = ::inet_ntop(AF_INET, &address.host[kIpv4Offset], number, sizeof number);
  ((line += ' ') += name) += '\n';
  Contents& contents = hosts.node->contents;
  String text(contents.size(), '\0');
  contents.read(0, {reinterpret_cast<uint8_t*>(text.data()), text.size()});
  // It goes first, since a file of the user's may give that name its real address.
  if (const size_t old = text.find(line); old != String::npos) text.erase(old, line.size());
  contents.write(0, as_bytes(line + text));
}

// A name's lies in 240.0.0.0/5, which is reserved. It depends on the name alone, unless another has that one.
Address address_of(std::string_view destination) {
  constexpr uint32_t kNumbers = 1 << 27;
  Address address = Address::of_client(destination);
  const std::string_view name = host_of(destination);
  if (!address.is_any()) return address;
  if (name == "localhost") return address.loopback();
  uint32_t hash = 2166136261;  // FNV-1a
  for (const char letter : name) hash = (hash ^ static_cast<uint8_t>(letter)) * 16777619;
  uint32_t number = hash >> 5;
  while (names->contains(number) && (*names)[number] != name) number = (number + 1) % kNumbers;
  const uint32_t bytes = htonl(0xf0000000 | number);
  std::memcpy(&address.host[kIpv4Offset], &bytes, sizeof bytes);
  if (names->try_emplace(number, name).second) add_to_hosts(name, address);
  return address;
}

}  // namespace

void set_destinations(std::string_view list) {
  if (*destinations == list) return;
  *destinations = list;
  for (const std::string_view destination : each_destination()) address_of(destination);
}

String find_destination(const Address& address) {
  for (const std::string_view destination : each_destination()) {
    const Address listed = address_of(destination);
    if (listed.host == address.host && listed.port == address.port) return String(destination);
  }
  return {};
}

}  // namespace ccr::posix
