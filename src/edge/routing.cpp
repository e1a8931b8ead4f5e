#include "edge/routing.h"

#include <linux/fib_rules.h>
#include <linux/rtnetlink.h>
#include <net/if.h>
#include <sys/socket.h>

#include <algorithm>

#include "edge/filter_layout.h"
#include "edge/netlink.h"

namespace ccr::edge {
namespace {

constexpr uint32_t kRoutingTable = 3271;
constexpr uint32_t kRulePriority = 71;  // ahead of the main table, and of most others' rules
constexpr uint32_t kLoopbackIndex = 1;

uint8_t family_of(const tcp::Ip& ip) { return ip.is_v4() ? AF_INET : AF_INET6; }
uint8_t bits_of(const tcp::Ip& ip) { return ip.wire().size() * 8; }

Result<> unless_there(Result<> result) {
  return !result && result.error().code == EEXIST ? Result<>() : result;
}

// Only for what arrives on the device: a check of sources asks with the same mark, and must not find the
// addresses local.
Result<> add_rule(const Device& device, uint8_t family, uint32_t priority) {
  Bytes name(device.name.begin(), device.name.end());
  name.resize(IFNAMSIZ);
  return unless_there(NetlinkRequest(RTM_NEWRULE, NLM_F_CREATE | NLM_F_EXCL,
                                     fib_rule_hdr{.family = family, .action = FR_ACT_TO_TBL})
                          .add(FRA_PRIORITY, priority)
                          .add(FRA_IIFNAME, name)
                          .add(FRA_FWMARK, kDeliverMark)
                          .add(FRA_TABLE, kRoutingTable)
                          .send(fmt::format("add a routing rule, which needs CONFIG_IP{}_MULTIPLE_TABLES",
                                            family == AF_INET ? "" : "V6")));
}

// Not 0 unless it must be: later rules without a priority would then all get 0, and so the opposite order.
Result<uint32_t> priority_ahead_of_all(uint8_t family) {
  uint32_t priority = kRulePriority;
  CCR_TRY(NetlinkRequest(RTM_GETRULE, NLM_F_DUMP, fib_rule_hdr{.family = family})
              .send("list the routing rules", [&](ByteView message) {
                Reader reader(message);
                reader.fixed<fib_rule_hdr>();
                const ByteView attributes = reader.rest();
                const auto number = [&](int type) {
                  return Reader(find_attribute(attributes, type)).fixed<uint32_t>();
                };
                if (number(FRA_TABLE) != RT_TABLE_LOCAL && number(FRA_TABLE) != kRoutingTable)
                  priority = std::min(priority, std::max(number(FRA_PRIORITY), 1U) - 1);
              }));
  return priority;
}

Result<> add_route(const tcp::Ip& ip) {
  const rtmsg route{.rtm_family = family_of(ip),
                    .rtm_dst_len = bits_of(ip),
                    .rtm_protocol = RTPROT_STATIC,
                    .rtm_scope = RT_SCOPE_HOST,
                    .rtm_type = RTN_LOCAL};
  return unless_there(NetlinkRequest(RTM_NEWROUTE, NLM_F_CREATE | NLM_F_EXCL, route)
                          .add(RTA_TABLE, kRoutingTable)
                          .add(RTA_DST, ip.wire())
                          .add(RTA_OIF, kLoopbackIndex)
                          .send("add a route, which needs CAP_NET_ADMIN and the loopback device"));
}

// 0.6.0 delivered every address, which spoils a check of sources by mark. A process of that release may still
// need the route, so it goes only where it does harm.
void remove_default_route(uint8_t family) {
  const rtmsg all{.rtm_family = family, .rtm_scope = RT_SCOPE_HOST, .rtm_type = RTN_LOCAL};
  std::ignore = NetlinkRequest(RTM_DELROUTE, 0, all).add(RTA_TABLE, kRoutingTable).send("remove a route");
}

// Each has other low bits than a subnet's first and last addresses.
std::vector<tcp::Ip> neighbours_of(const Device& device, const tcp::Subnet& address) {
  constexpr size_t kEnough = 3;
  std::vector<tcp::Ip> found;
  for (int flip = UINT8_MAX; flip > 0 && found.size() < kEnough; flip = flip * 3 / 4) {
    tcp::Ip ip = address.ip;
    ip.bytes.back() ^= flip;
    if (address.contains(ip) && !device.is_local(ip) && ip.bytes.back() % 4 % 3 != 0) found.push_back(ip);
  }
  return found;
}

bool is_delivered(const Device& device, const tcp::Ip& from, const tcp::Ip& to) {
  bool is_local = false;
  std::ignore = NetlinkRequest(RTM_GETROUTE, 0, rtmsg{family_of(to), bits_of(to), bits_of(to)})
                    .add(RTA_DST, to.wire())
                    .add(RTA_SRC, from.wire())
                    .add(RTA_IIF, device.index)
                    .add(RTA_MARK, kDeliverMark)
                    .send("ask for a route", [&](ByteView message) {
                      is_local = Reader(message).fixed<rtmsg>().rtm_type == RTN_LOCAL;
                    });
  return is_local;
}

}  // namespace

Result<> add_routing_rules(const Device& device) {
  for (const uint8_t family : {AF_INET, AF_INET6}) {
    const auto is_served = [&](const tcp::Subnet& own) {
      return family_of(own.ip) == family && own.ip.is_unicast();
    };
    if (std::ranges::any_of(device.addresses, is_served)) CCR_TRY(add_rule(device, family, kRulePriority));
  }
  return {};
}

Result<> deliver_marked_packets(const Device& device, const tcp::Subnet& address) {
  const std::vector<tcp::Ip> neighbours = neighbours_of(device, address);  // the host may refuse some
  const auto works = [&] {
    return std::ranges::any_of(neighbours,
                               [&](const tcp::Ip& from) { return is_delivered(device, from, address.ip); });
  };
  if (works()) return {};
  const uint8_t family = family_of(address.ip);
  CCR_TRY(add_route(address.ip));
  CCR_TRY(add_rule(device, family, kRulePriority));
  if (neighbours.empty() || works()) return {};
  const uint32_t priority = CCR_TRY(priority_ahead_of_all(family));
  CCR_TRY(add_rule(device, family, priority));
  if (works()) return {};
  remove_default_route(family);
  if (works()) return {};
  return fail("the host's routing does not deliver what arrives on {} for {}", device.name,
              address.ip.text());
}

}  // namespace ccr::edge
