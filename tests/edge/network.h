// Machines on one bridge, each a network namespace that ends with the test. The calling thread is in the
// clients' machine meanwhile. It needs root.
#pragma once

#include "base/fd.h"
#include "edge/device.h"

namespace ccr::edge {

class Network {
 public:
  enum Machine : int { kClients, kFirstHost, kSecondHost, kSwitch, kFarClients, kMachines };
  static constexpr const char* kDevice = "eth0";

  static bool is_possible();
  explicit Network(bool is_v6);
  ~Network();

  tcp::Subnet address(int last_part) const;  // the machines have 1, 2 and 3
  void run(Machine machine, const std::string& command) const;
  void enter(Machine machine) const;
  template <typename Function>
  auto inside(Machine machine, Function function) const {
    enter(machine);
    auto result = function();
    enter(kClients);
    return result;
  }

  void set_plugged(Machine machine, bool is_plugged) const;  // its own device does not notice
  void add_router(int mtu) const;  // the clients' machine, towards the far clients. Only it knows that MTU
  void lose(int per_thousand) const;
  void make_real_packets() const;  // of 1,500 bytes, with checksums that are made and checked

 private:
  bool is_v6_;
  Fd home_;
  std::array<Fd, kMachines> namespaces_;
};

}  // namespace ccr::edge
