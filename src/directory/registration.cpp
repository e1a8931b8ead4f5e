#include "directory/registration.h"

#include <spdlog/spdlog.h>

#include <bit>
#include <condition_variable>
#include <thread>

#include "base/hash.h"
#include "base/stop.h"
#include "base/thread.h"
#include "directory/etcd.h"
#include "directory/keys.h"
#include "directory/outwait.h"
#include "directory/routine.h"

namespace ccr::directory {
namespace {

constexpr std::chrono::seconds kLeaseLife = 5s;
constexpr Duration kLongestLeftOver = kLeaseLife + 2s;  // etcd extends leases when it starts
constexpr Duration kRenewalInterval = 1500ms;
constexpr Duration kLongestRenewalInterval = 2500ms;
constexpr Duration kRenewalSlot = 250ms;
constexpr Duration kAuditInterval = 10s;  // of the entry itself, which a restored etcd may have lost
constexpr Backoff::Pace kRetries{100ms, 400ms, 2};
constexpr Duration kWriteSpacing = 20ms;  // gathers a burst of changes into one write

// To a power of two near a fiftieth of the capacity. Down, so that a host never looks fuller than it is.
uint64_t round_use(uint64_t used, uint64_t capacity) {
  const uint64_t step = std::bit_floor(std::max<uint64_t>(capacity / 50, 1));
  return capacity == 0 ? 0 : used / step * step;
}

// Most of a call's cost to etcd is that of waking, which calls that come together share. So every daemon
// renews at a multiple of a slot on its wall clock.
Time nearest_slot(Time time) {
  const Duration wall = std::chrono::system_clock::now().time_since_epoch() + (time - Clock::now());
  return time + kRenewalSlot / 2 - (wall + kRenewalSlot / 2) % kRenewalSlot;
}

std::string published(HostInfo host) {
  host.memory_used = round_use(host.memory_used, host.memory_capacity);
  host.disk_capacity = round_use(host.disk_capacity, host.disk_capacity);  // it moves with every file
  host.disk_used = round_use(host.disk_used, host.disk_capacity);
  host.uplink_used = round_use(host.uplink_used, host.uplink_capacity);
  host.draining = false;
  return encode_value(host);
}

}  // namespace

class Registration::Keeper {
 public:
  // `second_key`, unless it is empty, gets the same value and lease. `own_key`, unless it is empty, stands in
  // for `key` while another process has that, once this one serves.
  Keeper(Etcd& etcd, std::string key, std::string second_key, std::string address, std::string value,
         std::string machine = {}, IsRival is_rival = {}, std::string own_key = {}, bool serves = false)
      : etcd_(etcd),
        key_(std::move(key)),
        second_key_(std::move(second_key)),
        own_key_(std::move(own_key)),
        address_(std::move(address)),
        machine_(std::move(machine)),
        is_rival_(std::move(is_rival)),
        wanted_(std::move(value)),
        serves_(serves) {}

  ~Keeper() {
    thread_ = {};
    if (alive_) std::ignore = etcd_.revoke_lease(lease_);  // or else it expires
  }

  static Result<std::unique_ptr<Registration>> start(std::unique_ptr<Keeper> keeper,
                                                     const std::stop_token& stop,
                                                     const IsInUseAt& is_in_use_at = {}) {
    keeper->is_in_use_at_ = is_in_use_at;
    CCR_TRY(keeper->list(stop));
    keeper->is_in_use_at_ = {};
    keeper->serves_ = true;
    keeper->alive_ = true;
    keeper->thread_ =
        CCR_TRY(start_thread([raw = keeper.get()](const std::stop_token& end) { raw->run(end); }));
    return std::unique_ptr<Registration>(new Registration(std::move(keeper)));
  }

  void set(std::string value) {
    const std::lock_guard lock(mutex_);
    if (value == wanted_) return;
    wanted_ = std::move(value);
    changed_.notify_one();
  }

  void leave_listed() {
    thread_ = {};
    alive_ = false;
  }

  bool alive() const { return alive_; }

 private:
  // An entry with this address may be left from before a reboot, or be that of a process that is ending.
  Result<> list(const std::stop_token& stop) {
    const auto attempt = [&] { return outwait_etcd([&] { return keep(wanted_); }, stop); };
    Result<> listed = attempt();
    const Time deadline = Clock::now() + kLongestLeftOver;
    Backoff retries(kRetries);
    while (!listed && listed.error().code == EEXIST && owner_has_this_address_ && Clock::now() < deadline &&
           retries.pause(stop))
      listed = attempt();
    return listed;
  }

  void run(const std::stop_token& stop) {
    Backoff retries(kRetries);
    while (alive_ ? sleep_unless_stopped(kWriteSpacing, stop) : retries.pause(stop)) {
      std::unique_lock lock(mutex_);
      if (alive_) changed_.wait_until(lock, stop, next_renewal_, [&] { return wanted_ != written_; });
      if (stop.stop_requested()) return;
      const std::string value = wanted_;
      lock.unlock();
      const Result<> kept = keep(value);
      if (!kept && alive_) spdlog::warn("cannot stay listed in etcd: {}", kept.error().message);
      if (kept && !alive_) spdlog::info("listed in etcd again");
      if (kept) retries.reset();
      alive_ = kept.has_value();
    }
  }

  Result<> keep(const std::string& value) {
    const Time now = Clock::now();
    const bool doubtful = !alive_ || audits_.is_due(now) || (is_displaced_ && now >= next_renewal_);
    if (audits_.is_due(now)) {
      CCR_TRY(etcd_.count_fleet());
      audits_.begin(now);
    }
    if (doubtful) etcd_.audit();
    if (doubtful || now >= next_renewal_) {
      CCR_TRY(renew());
      next_renewal_ = nearest_slot(now + std::min(etcd_.stretch(kRenewalInterval), kLongestRenewalInterval));
    }
    if (doubtful || value != written_) {
      CCR_TRY(publish(value));
      written_ = value;
    }
    return etcd_.check_writes();
  }

  Result<> renew() {
    if (lease_ != 0 && CCR_TRY(etcd_.renew_lease(lease_))) return {};
    lease_ = static_cast<int64_t>(random_id() >> 2) + 1;
    written_.clear();
    return etcd_.grant_lease(lease_, kLeaseLife, Urgency::kListing);
  }

  // Writes by compare-and-swap, so that a try that arrives late cannot undo a newer one.
  Result<> publish(const std::string& value) {
    const Range stored = CCR_TRY(etcd_.read({txn::get(key_)}, Urgency::kListing)).ranges[0];
    if (is_current(stored, value)) return {};
    if (Result<> owned = check_owner(stored); !owned) {
      if (owned.error().code != EEXIST || !serves_ || own_key_.empty()) return owned;
      if (!std::exchange(is_displaced_, true))
        spdlog::warn("another gateway has taken this one's name; both serve, and `ccr drain` drains both");
      return publish_beside(stored, value);
    }
    Txn write = swap(key_, stored, value);
    if (!second_key_.empty()) write.then.push_back(txn::put(second_key_, value, lease_));
    if (is_displaced_) write.then.push_back(txn::erase(own_key_));
    CCR_TRY(commit(write, value));
    is_displaced_ = false;
    return {};
  }

  // Only while the namesake's entry stands, so that a late try cannot list this process twice.
  Result<> publish_beside(const Range& namesake, const std::string& value) {
    const Range stored = CCR_TRY(etcd_.read({txn::get(own_key_)}, Urgency::kListing)).ranges[0];
    if (is_current(stored, value)) return {};
    Txn write = swap(own_key_, stored, value);
    write.when.push_back(txn::revision_is(key_, namesake.revision()));
    return commit(write, value);
  }

  Txn swap(const std::string& key, const Range& stored, const std::string& value) const {
    return {{txn::revision_is(key, stored.revision())},
            {txn::put(key, value, lease_), txn::get(key)},
            {txn::get(key)}};
  }

  Result<> commit(const Txn& write, const std::string& value) {
    const Range stored = CCR_TRY(etcd_.commit(write, Urgency::kListing)).ranges[0];
    if (!is_current(stored, value)) return fail("{} was written by another process", key_);
    return {};
  }

  bool is_current(const Range& stored, const std::string& value) const {
    return stored.first() != nullptr && stored.first()->lease == lease_ && stored.first()->value == value;
  }

  // An entry with this address and machine is left from before a restart, unless its process runs.
  Result<> check_owner(const Range& stored) {
    if (stored.first() == nullptr) return {};
    const auto owner = CCR_TRY(decode_value<GatewayInfo>(*stored.first()));  // a host has these fields too
    owner_has_this_address_ = owner.address == address_;
    const bool is_here = owner_has_this_address_ && (owner.machine.empty() || owner.machine == machine_);
    const bool is_own = is_here && !(is_rival_ && is_rival_(owner.id));
    if (is_own || (is_in_use_at_ && !is_in_use_at_(owner.address))) return {};
    return tl::unexpected(Error{fmt::format("the name {} is in use at {} (it is free 5s after that stops)",
                                            owner.name, owner.address),
                                EEXIST});
  }

  Etcd& etcd_;
  const std::string key_;
  const std::string second_key_;
  const std::string own_key_;
  const std::string address_;
  const std::string machine_;
  const IsRival is_rival_;
  IsInUseAt is_in_use_at_;  // only while it starts, so that two hosts never take a name in turns
  std::atomic<bool> alive_ = false;

  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::string wanted_;

  // The thread's own.
  bool serves_;
  bool is_displaced_ = false;  // `own_key_` may be listed
  int64_t lease_ = 0;
  std::string written_;
  bool owner_has_this_address_ = false;
  Time next_renewal_{};
  Routine audits_{etcd_, kAuditInterval};
  std::jthread thread_;
};

Result<std::unique_ptr<Registration>> Registration::start(Directory& directory, const HostInfo& host,
                                                          const std::stop_token& stop,
                                                          const IsInUseAt& is_in_use_at) {
  const std::string in_rack = host.rack.empty() ? "" : keys::rack(host.rack) + host.name;
  return Keeper::start(std::make_unique<Keeper>(directory.etcd(), keys::kHosts + host.name, in_rack,
                                                host.address, published(host)),
                       stop, is_in_use_at);
}

Result<std::unique_ptr<Registration>> Registration::start(Directory& directory, const GatewayInfo& gateway,
                                                          const std::stop_token& stop, IsRival is_rival,
                                                          bool serves) {
  return Keeper::start(
      std::make_unique<Keeper>(directory.etcd(), keys::kGateways + gateway.name, "", gateway.address,
                               encode_value(gateway), gateway.machine, std::move(is_rival),
                               keys::namesake(gateway.name, gateway.id), serves),
      stop);
}

Registration::Registration(std::unique_ptr<Keeper> keeper) : keeper_(std::move(keeper)) {}
Registration::~Registration() = default;

void Registration::update(const HostInfo& host) { keeper_->set(published(host)); }
void Registration::update(const GatewayInfo& gateway) { keeper_->set(encode_value(gateway)); }
void Registration::leave_listed() { keeper_->leave_listed(); }
bool Registration::alive() const { return keeper_->alive(); }

}  // namespace ccr::directory
