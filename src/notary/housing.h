// Where a host's folders lie, as it says itself. Its entry in etcd says the same, but may be an earlier
// process's, or out of date while the host lacks etcd.
#pragma once

#include "directory/nodes.h"

namespace ccr::notary {

struct Housing {
  static Housing of(const directory::HostInfo& host) {
    const bool has_rack = host.record_format >= directory::kAddressFormat;  // an older host's is no help
    return {has_rack ? host.rack : "", host.device, host.lower_devices, host.behind_loops};
  }
  void put_in(directory::HostInfo& host) const {
    host.rack = rack;
    host.device = device;
    host.lower_devices = lower_devices;
    host.behind_loops = behind_loops;
  }
  bool operator==(const Housing&) const = default;

  // As in directory::HostInfo.
  std::string rack;
  std::string device;
  std::vector<std::string> lower_devices;
  std::vector<std::string> behind_loops;
};

}  // namespace ccr::notary
