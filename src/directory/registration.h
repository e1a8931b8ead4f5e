// Keeps one host or gateway listed in etcd, under a lease of a few seconds, from a thread of its own. It
// registers again whenever the lease or etcd's data is lost. The directory must outlive it.
#pragma once

#include "directory/directory.h"

namespace ccr::directory {

class Registration {
 public:
  // Blocks until registered. Fails if etcd cannot be reached, or the name is alive at another address.
  static Result<std::unique_ptr<Registration>> start(Directory& directory, const HostInfo& host);
  static Result<std::unique_ptr<Registration>> start(Directory& directory, const GatewayInfo& gateway);
  ~Registration();  // unlists it

  // Any thread may call, as often as it likes, and is not blocked. Only a change is written, and a host's
  // use is first rounded down so that it seldom changes.
  void update(const HostInfo& host);
  void update(const GatewayInfo& gateway);

  bool alive() const;  // the last renewal succeeded

 private:
  class Keeper;
  explicit Registration(std::unique_ptr<Keeper> keeper);
  std::unique_ptr<Keeper> keeper_;
};

}  // namespace ccr::directory
