#include "host/eviction.h"

#include "base/stop.h"
#include "base/units.h"
#include "control/client.h"

namespace ccr::host {
namespace {

constexpr Duration kEvictionLimit = 6s;  // of all together, since the asker waits ten
constexpr Duration kPollInterval = 10ms;

struct Standby {
  CopyRef copy;
  protocol::Member primary;
  std::weak_ptr<image::Image> image;
  uint64_t bytes;
};

tl::unexpected<Error> busy() { return tl::unexpected(Error{"it is making room for another copy", EBUSY}); }

std::vector<Standby> outranked_standbys(Services& services, Copies& copies, const Outranks& outranks) {
  std::vector<Standby> found;
  for (const CopyRef& one : copies.list()) {
    if (one.member().role == protocol::Role::kWitness) continue;
    Result<Standby> standby = one.call([&](Copy& copy) -> Result<Standby> {
      if (copy.node() == nullptr || copy.node()->replica() == nullptr) return fail("it is no standby");
      const protocol::Record& record = copy.node()->record();
      if (!outranks(one.spec()) || record.primary.id == one.member().id) return fail("it stays");
      return Standby{one, record.primary, copy.image(), services.memory.bytes_of(copy.image())};
    });
    if (standby) found.push_back(std::move(*standby));
  }
  return found;
}

Result<> evict(Services& services, const Standby& standby, const std::string& reason, Time limit) {
  const std::stop_token stop = services.workers.stop_token();
  const Time asked = Clock::now();
  CCR_TRY(control::Client(services.security, standby.primary.address, stop)
              .evict(standby.copy.spec().id, standby.copy.member().id, reason));
  const auto close_once_dropped = [&](Copy& copy) -> Result<> {
    copy.node()->refresh();
    if (copy.node()->is_evicted(asked)) copy.close_for_image("it was evicted: " + reason);
    return {};
  };
  while (!standby.image.expired()) {
    if (Clock::now() >= limit || !sleep_unless_stopped(kPollInterval, stop))
      return fail("its primary has not dropped it");
    std::ignore = standby.copy.call(close_once_dropped);  // it may have closed already
  }
  return {};
}

Result<> evict_until_there_is_room(Services& services, std::vector<Standby> standbys,
                                   const std::string& reason) {
  const Time limit = Clock::now() + kEvictionLimit;
  std::string refusal;
  while (const uint64_t lacking = services.memory.overdraft()) {
    uint64_t held = 0;
    for (const Standby& one : standbys) held += one.bytes;
    if (held < lacking || Clock::now() >= limit)
      return fail("it lacks {} of memory{}", format_size(lacking), refusal);
    // The smallest that is enough, or else the largest.
    const auto next = std::ranges::min_element(standbys, {}, [&](const Standby& one) {
      return std::pair(lacking - std::min(lacking, one.bytes), one.bytes);
    });
    if (const Result<> evicted = evict(services, *next, reason, limit); !evicted)
      refusal =
          fmt::format(", and the standby of {} stays: {}", next->copy.spec().name, evicted.error().message);
    standbys.erase(next);
  }
  return {};
}

}  // namespace

// The empty image comes first, so that nothing else takes what is freed.
Result<std::shared_ptr<image::Image>> create_image_by_eviction(Services& services, Copies& copies,
                                                               const protocol::Spec& spec,
                                                               const std::string& reason,
                                                               const Outranks& outranks) {
  if (services.is_evicting.exchange(true)) return busy();
  const auto is_outranked = [&](const protocol::Spec& other) {
    return other.id != spec.id && outranks(other);
  };
  Result<std::shared_ptr<image::Image>> image = services.memory.overdraw_image(spec);
  const Result<> room = image.and_then([&](const auto&) {
    return evict_until_there_is_room(services, outranked_standbys(services, copies, is_outranked), reason);
  });
  if (!room) image = tl::unexpected(room.error());
  services.is_evicting = false;
  return image;
}

Result<> check_not_evicting(const Services& services) { return services.is_evicting ? busy() : Result<>(); }

}  // namespace ccr::host
