// Keeps one host or gateway listed in etcd, under a lease of a few seconds, from a thread of its own. It
// registers again whenever the lease or etcd's data is lost. The directory must outlive it.
#pragma once

#include <stop_token>

#include "directory/directory.h"

namespace ccr::directory {

class Registration {
 public:
  using IsInUseAt = std::function<bool(const std::string& address)>;
  using IsRival = std::function<bool(protocol::GatewayId listed)>;  // any thread calls it

  // Blocks until registered. Waits for etcd as outwait_etcd() does. Fails if the name is listed at another
  // address, unless `is_in_use_at` denies that.
  static Result<std::unique_ptr<Registration>> start(Directory& directory, const HostInfo& host,
                                                     const std::stop_token& stop = {},
                                                     const IsInUseAt& is_in_use_at = {});
  // It also fails if another machine, or a rival on this one, keeps the name listed at the same address.
  // A gateway that `serves` clients already, or loses its name later, is listed beside its namesake instead.
  static Result<std::unique_ptr<Registration>> start(Directory& directory, const GatewayInfo& gateway,
                                                     const std::stop_token& stop = {}, IsRival is_rival = {},
                                                     bool serves = false);
  ~Registration();  // unlists it

  // Any thread may call, as often as it likes, and is not blocked. Only a change is written, and a host's
  // use is first rounded down so that it seldom changes.
  void update(const HostInfo& host);
  void update(const GatewayInfo& gateway);

  void leave_listed();  // stops for good, and leaves the entry for a successor to overwrite

  bool alive() const;  // the last renewal succeeded

 private:
  class Keeper;
  explicit Registration(std::unique_ptr<Keeper> keeper);
  std::unique_ptr<Keeper> keeper_;
};

}  // namespace ccr::directory
