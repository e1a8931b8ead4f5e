// The routes and the rule that deliver an address's packets to this machine, once the filter has marked them.
// Any thread may call, and may block while another program changes the network.
#pragma once

#include "edge/device.h"

namespace ccr::edge {

Result<> add_routing_rules(const Device& device);  // if they are missing

// Asks the kernel what it would do with a neighbour's packet. If that is not delivered, it adds the address's
// route, puts a rule ahead of all others, and asks again.
Result<> deliver_marked_packets(const Device& device, const tcp::Subnet& address);

}  // namespace ccr::edge
