#include "cli/network_flags.h"

#include "net/address.h"
#include "protocol/tcp/ip.h"

namespace ccr::cli {
namespace {

constexpr size_t kMaxPorts = 16;  // each is a key in the transaction that creates the workload
constexpr size_t kMaxDestinations = 64;
constexpr size_t kLongestHost = 253;

Result<> add_port(protocol::Spec& spec, const std::string& text) {
  const size_t colon = text.find(':');
  const auto port = static_cast<uint16_t>(CCR_TRY(parse_number(text.substr(0, colon), 1, UINT16_MAX)));
  const auto inner = static_cast<uint16_t>(CCR_TRY(parse_number(text.substr(colon + 1), 1, UINT16_MAX)));
  if (std::ranges::count(spec.ports(), port) > 0) return fail("{} is given twice", port);
  if (spec.port_map.size() == kMaxPorts) return fail("a workload has at most {} ports", kMaxPorts);
  if (spec.port != 0 && spec.port_map.empty()) spec.port_map.push_back({spec.port, spec.port});
  if (spec.port != 0 || colon != std::string::npos) spec.port_map.push_back({port, inner});
  if (spec.port == 0) spec.port = port;
  return {};
}

Result<> add_destination(std::vector<std::string>& destinations, const std::string& text) {
  const net::Address address = CCR_TRY(net::Address::parse(CLI::detail::to_lower(text)));
  if (address.port == 0 || address.is_wildcard() || !net::is_host(address.host) ||
      address.host.size() > kLongestHost)
    return fail("'{}' cannot be dialled", text);
  if (destinations.size() == kMaxDestinations)
    return fail("a workload has at most {} destinations", kMaxDestinations);
  if (std::ranges::count(destinations, address.text()) == 0) destinations.push_back(address.text());
  return {};
}

// No name, since a primary sends from its loop, where it cannot wait for a resolver.
Result<> add_publication(std::vector<std::string>& publications, const std::string& text) {
  net::Address address = CCR_TRY(net::Address::parse(text));
  const Result<protocol::tcp::Ip> ip = protocol::tcp::Ip::parse(address.host);
  if (!ip || address.port == 0 || address.is_wildcard())
    return fail("'{}' is not an IP address and a port, such as 239.1.2.3:4000; it takes no name", text);
  address.host = ip->text();
  if (std::ranges::count(publications, address.text()) != 0) return {};
  if (publications.size() == kMaxDestinations)
    return fail("a workload has at most {} destinations", kMaxDestinations);
  publications.push_back(address.text());
  return {};
}

}  // namespace

void declare_publish_flag(CLI::App& app, std::vector<std::string>& publications) {
  add_repeated(app, "--publish", "IP:PORT", "A destination for its UDP datagrams, multicast too; repeatable",
               std::bind_front(add_publication, std::ref(publications)));
}

void declare_port_flag(CLI::App& app, protocol::Spec& spec) {
  required(add_repeated(
      app, "--port", "P[:INNER]",
      "Where clients reach it, at its address or on every gateway, and the program's own port; repeatable",
      std::bind_front(add_port, std::ref(spec))));
  // With an address, clients outlive any machine, and need no gateway. It is off since it takes a free
  // address, a shared Ethernet segment and privileged hosts. Turn it on wherever the network allows
  // (journal/address.md).
  add_parsed(app, "--address", "IP/BITS", "Its primary serves clients there, in place of gateways",
             [&spec](const std::string& text) {
               return protocol::tcp::Subnet::parse(text).map(
                   [&](const auto& address) { spec.address = address.text(); });
             });
}

void declare_connect_flag(CLI::App& app, std::vector<std::string>& destinations) {
  add_repeated(app, "--connect", "HOST:PORT", "A destination that the guest may dial; repeatable",
               std::bind_front(add_destination, std::ref(destinations)));
}

// `rack` keeps every reply through the loss of a rack. It is off since it needs three racks, doubles the
// bytes sent to witnesses, and makes replies wait for the links between racks. Turn it on where a rack can
// fail as a whole (journal/racks.md).
CLI::Option* declare_survive_flag(CLI::App& app, protocol::Spec& spec) {
  return add_parsed(app, "--survive", "WHAT",
                    "host (the default), or rack: each reply waits for a disk in another",
                    [&spec](const std::string& text) -> Result<> {
                      if (text != "host" && text != "rack")
                        return fail("'{}' is neither host nor rack", text);
                      spec.survives_rack = text == "rack";
                      return {};
                    });
}

std::string describe_ports(const protocol::Spec& spec) {
  const std::vector<uint16_t> ports = spec.ports();
  return fmt::format("port{} {}{}", ports.size() > 1 ? "s" : "", fmt::join(ports, ", "),
                     spec.has_address() ? " of " + spec.ip() : "");
}

}  // namespace ccr::cli
