#include "tests/edge/network.h"

#include <fcntl.h>
#include <linux/ethtool.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <thread>

namespace ccr::edge {
namespace {

Fd current_namespace() { return Fd(::open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC)); }

bool switch_offloads_off(const std::string& device) {
  const Fd socket(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  for (const uint32_t command : {ETHTOOL_STXCSUM, ETHTOOL_SRXCSUM}) {
    ethtool_value off{.cmd = command};
    ifreq request{};
    device.copy(request.ifr_name, device.size());
    request.ifr_data = reinterpret_cast<char*>(&off);
    if (::ioctl(socket.get(), SIOCETHTOOL, &request) != 0) return false;
  }
  return true;
}

}  // namespace

bool Network::is_possible() { return ::geteuid() == 0; }

Network::Network(bool is_v6) : is_v6_(is_v6), home_(current_namespace()) {
  for (Fd& machine : namespaces_) {
    CCR_CHECK(::unshare(CLONE_NEWNET) == 0);
    machine = current_namespace();
  }
  run(kSwitch, "ip link add br0 up type bridge mcast_snooping 0");
  for (const Machine machine : {kClients, kFirstHost, kSecondHost}) {
    run(kSwitch, fmt::format("ip link add port{} up master br0 type veth peer name {} netns /proc/{}/fd/{}",
                             int{machine}, kDevice, ::getpid(), namespaces_[machine].get()));
    run(machine, fmt::format("echo 0 >/proc/sys/net/ipv6/conf/{0}/accept_dad; ip link set lo up; "
                             "echo 1 >/proc/sys/net/ipv4/conf/all/rp_filter; "
                             "ip address add {1} dev {0}; ip link set {0} up",
                             kDevice, address(machine + 1).text()));
    while (!inside(machine, [this] { return Device::find(kDevice)->can_serve(address(100)).has_value(); }))
      std::this_thread::sleep_for(1ms);
  }
}

Network::~Network() { CCR_CHECK(::setns(home_.get(), CLONE_NEWNET) == 0); }

tcp::Subnet Network::address(int last_part) const {
  return tcp::Subnet::parse(is_v6_ ? fmt::format("fd00::{}/64", last_part)
                                   : fmt::format("10.9.0.{}/24", last_part))
      .value();
}

void Network::enter(Machine machine) const {
  CCR_CHECK(::setns(namespaces_[machine].get(), CLONE_NEWNET) == 0);
}

void Network::run(Machine machine, const std::string& command) const {
  CCR_CHECK(inside(machine, [&] { return std::system(("set -e; " + command).c_str()); }) == 0);
}

void Network::set_plugged(Machine machine, bool is_plugged) const {
  run(kSwitch, fmt::format("ip link set port{} {}", int{machine}, is_plugged ? "master br0" : "nomaster"));
}

void Network::add_router(int mtu) const {
  const std::string far = is_v6_ ? "fd01::" : "10.8.0.";
  const int prefix = is_v6_ ? 64 : 24;
  const char* at_once = is_v6_ ? "nodad" : "";
  const auto route_by = [&](Machine machine, const std::string& router) {
    run(machine, "ip route add default via " + router);
  };
  run(kClients, fmt::format("ip link add far up type veth peer name {0} netns /proc/{1}/fd/{2}; "
                            "ip address add {3}1/{4} dev far {6}; ip route add {3}2 dev far mtu lock {5}; "
                            "cd /proc/sys/net; echo 1 >ipv4/ip_forward; echo 1 >ipv6/conf/all/forwarding",
                            kDevice, ::getpid(), namespaces_[kFarClients].get(), far, prefix, mtu, at_once));
  run(kFarClients,
      fmt::format("ip address add {0}2/{1} dev {2} {3}; ip link set {2} up", far, prefix, kDevice, at_once));
  route_by(kFarClients, far + "1");
  for (const Machine host : {kFirstHost, kSecondHost}) route_by(host, address(1).ip.text());
  make_real_packets();
}

void Network::lose(int per_thousand) const {
  run(kSwitch,
      fmt::format("nft 'add table bridge loss; add chain bridge loss every {{ type filter hook forward "
                  "priority 0; }}; add rule bridge loss every numgen random mod 1000 < {} drop'",
                  per_thousand));
}

void Network::make_real_packets() const {
  for (const Machine machine : {kClients, kFirstHost, kSecondHost})
    CCR_CHECK(inside(machine, [] { return switch_offloads_off(kDevice); }));
}

}  // namespace ccr::edge
