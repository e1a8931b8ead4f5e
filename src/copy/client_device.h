// The device of --client-device, on which a host serves its workloads' addresses, as it was last seen. Any
// thread may call.
#pragma once

#include <mutex>

#include "edge/raw_sockets.h"

namespace ccr::copy {

class ClientDevice {
 public:
  static constexpr Duration kLookInterval = 100ms;

  ~ClientDevice();

  // Before the first copy. These two block for a moment.
  // It fails only for a wrong name. A host that lacks something else still keeps its other copies.
  Result<> open(const std::string& name);
  void look(Time now);

  std::string problem() const;               // why it can serve no address at all, if it was asked to
  std::vector<std::string> subnets() const;  // the host's own addresses there
  const std::shared_ptr<const edge::FrameSockets>& frames() const { return frames_; }  // if find_for succeeds
  uint16_t lowest_port() const { return lowest_port_; }
  Result<edge::Device> find_for(const protocol::tcp::Subnet& address) const;  // or why it cannot serve that
  Result<> check_unused(const protocol::tcp::Subnet& address) const;          // asks the subnet, and blocks

 private:
  Result<edge::Device> seen() const;

  std::string name_;
  Result<> support_;
  uint16_t lowest_port_ = 0;
  std::shared_ptr<const edge::FrameSockets> frames_;
  Time next_set_up_{};
  edge::Leftovers leftovers_;
  mutable std::mutex mutex_;
  Result<edge::Device> seen_ = fail("it has no --client-device");
};

}  // namespace ccr::copy
