#include "gateway/gateway.h"

#include <spdlog/spdlog.h>

#include <fstream>
#include <ranges>

#include "base/file.h"
#include "base/hash.h"
#include "base/heap.h"
#include "base/stop.h"
#include "base/thread.h"
#include "directory/etcd.h"
#include "directory/outwait.h"
#include "directory/own_drain.h"
#include "directory/registration.h"
#include "gateway/exporter.h"
#include "gateway/handover.h"
#include "gateway/objections.h"
#include "peers/prober.h"

namespace ccr::gateway {
namespace {

constexpr Duration kRetryInterval = 500ms;
constexpr Duration kCatchUpInterval = 20ms;
constexpr Duration kMarkInterval = 1s;
constexpr Duration kLongestMarkInterval = 3s;
constexpr Duration kRelistingLimit = 4s;

Result<std::string> check_bind_address(const std::string& bind) {
  const Fd probe = CCR_TRY(net::resolve({bind, 0}).and_then(net::listen_on));
  return net::local_address(probe.get()).host;
}

// The kernel's boot and the network namespace, which own the ports. An address may be on several machines.
Result<std::string> this_machine() {
  std::string boot;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot;
  std::error_code error;
  const Path network = std::filesystem::read_symlink("/proc/self/ns/net", error);
  if (error) return fail("cannot tell this machine from others: {}", error.message());
  return boot + " " + network.string();
}

class Gateway {
 public:
  Gateway(const Options& options, directory::Directory& directory, const net::Security& security,
          std::string bind, std::string machine, int descriptors, ServedRecords* served)
      : options_(options),
        directory_(directory),
        drain_(directory, directory::GatewayInfo::mark_of(options.name),
               options.data.empty() ? Path() : options.data / ("drained-gateway-" + options.name)),
        prober_(security),
        beats_(security),
        surroundings_{
            .security = security,
            .recheck_etcd = [this] { wants_recheck_ = true; },
            .object = [this](const protocol::Record& known) { objections_.add(known); },
            .on_other_ports = [this] { loop_.mailbox().wake(); },
            // Clients may fill three quarters. The rest are kept, so that a failover can always dial.
            .descriptor_limit = descriptors - descriptors / 4,
            .name = options.name,
            .prober = &prober_,
            .beats = &beats_,
            .served = served,
            .proxies = {.networks = options.proxy_from}},
        info_{.name = options.name,
              .address = options.bind,
              .rack = options.rack,
              .id = random_id(),
              .machine = std::move(machine),
              .version = options.version},
        ports_(surroundings_, std::move(bind), *options.metrics) {}

  Result<> start(const std::stop_token& stop) {
    successors_.emplace(
        loop_, CCR_TRY(net::listen_locally(handover_socket_name(info_.id))),
        [this](Fd socket, const net::SocketAddress&) { successor_.emplace(std::move(socket)); });
    if (options_.take_over) {
      const Result<> taken = take_over(stop);
      if (!taken) return fail("cannot take over from gateway {}: {}", info_.name, taken.error().message);
    } else {
      CCR_TRY(start_exporter());
      CCR_TRY(start_registration(stop));
      CCR_TRY(directory::outwait_etcd(
          [this] { return drain_.read().map([this](bool on) { set_draining(on); }); }, stop));
      CCR_TRY(start_followers());
    }
    spdlog::info("gateway {} serves on {}", info_.name, info_.address);
    return {};
  }

  void serve(const std::stop_token& stop) {
    const std::stop_callback wake(stop, [&] { loop_.mailbox().wake(); });
    HeapTrimmer heap;
    while (!stop.stop_requested() && !(successor_ && give_way())) {
      ports_.start_missing();
      ports_.describe(info_);
      const bool complete = catch_up();
      note_reach(ports_.reach(Clock::now()));
      if (registration_) registration_->update(info_);
      options_.metrics->registered.set(registration_ && registration_->alive() ? 1 : 0);
      options_.metrics->last_turn = Clock::now();
      heap.step(Clock::now());
      loop_.run_once(Clock::now() + (complete ? kRetryInterval : kCatchUpInterval));
    }
  }

 private:
  // For a moment after etcd has stalled, it may lack the running process, or still list the one before that.
  Result<directory::GatewayInfo> find_predecessor(const std::stop_token& stop) const {
    const Time limit = Clock::now() + kRelistingLimit;
    for (bool is_first = true;; is_first = false) {
      const std::vector<directory::GatewayInfo> listed = CCR_TRY(directory_.gateways_named(info_.name));
      const auto old = std::ranges::find_if(listed, [&](const directory::GatewayInfo& gateway) {
        return gateway.address == info_.address && runs_on_this_machine(gateway.id);
      });
      if (old != listed.end()) return *old;
      const bool may_be_stale = listed.empty() || listed.front().address == info_.address;
      if (may_be_stale && is_first) spdlog::info("waiting for etcd to list the running gateway");
      if (may_be_stale && Clock::now() < limit && sleep_unless_stopped(kRetryInterval / 4, stop)) continue;
      if (listed.empty()) return fail("it is not running");
      return listed.front();
    }
  }

  Result<> take_over(const std::stop_token& stop) {
    const directory::GatewayInfo old = CCR_TRY(find_predecessor(stop));
    if (old.address != info_.address || !info_.serves_racks(old.rack))
      return fail("it has --bind {} and --rack '{}', which must stay, though racks may be added", old.address,
                  old.rack);
    set_draining(CCR_TRY(drain_.read()));
    Takeover takeover = CCR_TRY(Takeover::begin(old.id, surroundings_.security));
    if (takeover.old_metrics_address() != metrics_address()) CCR_TRY(start_exporter());
    predecessor_ = old.id;
    unconfirmed_ = old.serving;
    CCR_TRY(start_followers());  // what they find waits in the mailbox
    CCR_TRY(takeover.take(ports_));
    const Result<> told = net::notify_service_manager(fmt::format("MAINPID={}", ::getpid()));
    if (!told) spdlog::warn("{}", told.error().message);
    takeover.dismiss();
    ports_.describe(info_);
    catch_up();
    return {};
  }

  bool give_way() {
    net::LocalSocket successor = *std::exchange(successor_, {});
    const Result<> handed = hand_over(successor, surroundings_.security, metrics_address(), ports_);
    if (!handed) {
      spdlog::warn("a new process has not taken over, so this one goes on: {}", handed.error().message);
      return false;
    }
    spdlog::info("a new process has taken over");
    ports_.clear();
    if (registration_) registration_->leave_listed();
    exporter_.reset();
    return true;
  }

  // After a takeover, what the old process had to let go of first. True once nothing is missing.
  bool catch_up() {
    Result<> done = registration_ ? Result<>() : start_registration({});
    if (!exporter_) done = start_exporter().and_then([&] { return done; });
    if (!done && std::exchange(missing_, done.error().message) != done.error().message)
      spdlog::warn("{}; will keep trying", missing_);
    return done.has_value();
  }

  std::string metrics_address() const {
    return options_.metrics_address ? options_.metrics_address->text() : "";
  }

  Result<> start_exporter() {
    exporter_ = CCR_TRY(
        metrics::Server::start(options_.metrics_address, metrics_source(info_.name, *options_.metrics)));
    return {};
  }

  Result<> start_registration(const std::stop_token& stop) {
    const auto is_rival = [own = info_.id, replaced = predecessor_](protocol::GatewayId listed) {
      return listed != own && listed != replaced && runs_on_this_machine(listed);
    };
    registration_ =
        CCR_TRY(directory::Registration::start(directory_, info_, stop, is_rival, options_.take_over));
    return {};
  }

  Result<> start_followers() {
    workload_follower_ = CCR_TRY(start_thread([this](const std::stop_token& stop) {
      std::vector<std::string> racks;
      for (const auto& rack : options_.rack | std::views::split(','))
        racks.emplace_back(rack.begin(), rack.end());
      directory_.follow_workloads(
          std::bind_front(&Gateway::on_workloads, this), stop,
          [this] { return wants_recheck_.exchange(false); }, racks);
    }));
    mark_follower_ = CCR_TRY(start_thread([this](const std::stop_token& stop) {
      while (sleep_unless_stopped(std::min(directory_.etcd().stretch(kMarkInterval), kLongestMarkInterval),
                                  stop)) {
        objections_.raise(directory_);
        judge_reach();
        if (const Result<bool> marked = drain_.read())
          loop_.mailbox().post([this, on = *marked] { set_draining(on); });
      }
    }));
    return {};
  }

  // On the follower's thread, which reports only the deletion of a workload that it has seen itself.
  void on_workloads(directory::WorkloadChanges changes) {
    for (const protocol::Record& record : changes.changed) std::erase(unconfirmed_, record.spec.id);
    std::erase_if(unconfirmed_, [&](protocol::WorkloadId id) {
      const bool deleted = directory_.is_deleted(id).value_or(false);
      if (deleted) changes.removed.push_back(id);
      return deleted;
    });
    for (const protocol::Record& record : changes.changed) {
      if (record.spec.has_address()) changes.removed.push_back(record.spec.id);  // it may have just got that
    }
    std::erase_if(changes.changed,
                  [&](const protocol::Record& record) { return !info_.is_meant_for(record.spec); });
    loop_.mailbox().post([this, changes] { ports_.apply(changes); });
  }

  void note_reach(Reach reach) {
    const std::lock_guard lock(reach_mutex_);
    reach_ = std::move(reach);
    if (reach_.missed.empty()) options_.metrics->set_cut_off("");
  }

  // Not on the main thread, since it may wait for etcd.
  void judge_reach() {
    std::unique_lock lock(reach_mutex_);
    const Reach reach = reach_;
    lock.unlock();
    if (reach.missed.empty()) return;
    const Result<> verdict = check_reach(reach, read_listings(reach));
    lock.lock();
    if (!reach_.missed.empty()) options_.metrics->set_cut_off(verdict ? "" : verdict.error().message);
  }

  // Only what the verdict depends on, since in a power cut every gateway asks.
  Result<Listings> read_listings(const Reach& reach) {
    std::set<std::string> hosts;
    for (const Reach::Missed& missed : reach.missed) hosts.insert(missed.host);
    Listings listings{CCR_TRY(directory_.hosts_named({hosts.begin(), hosts.end()}))};
    const bool may_any_run = std::ranges::any_of(listings.hosts, &directory::HostInfo::primaries);
    if (!may_any_run || reach.reached.empty()) return listings;
    if (const Time now = Clock::now(); now >= next_gateways_read_) {
      other_gateways_ = CCR_TRY(directory_.gateways());
      next_gateways_read_ = now + directory_.etcd().stretch(kMarkInterval) - kMarkInterval;
    }
    listings.gateways = other_gateways_;
    return listings;
  }

  void set_draining(bool draining) {
    if (draining == (options_.metrics->draining.get() != 0)) return;
    spdlog::info("{}", draining ? "draining: accepts no more connections" : "accepts connections again");
    options_.metrics->draining.set(draining ? 1 : 0);
    ports_.set_draining(draining);
  }

  const Options& options_;
  directory::Directory& directory_;
  directory::OwnDrain drain_;  // the mark follower's, once that runs
  peers::Prober prober_;
  peers::Beats beats_;
  std::atomic<bool> wants_recheck_ = false;
  Objections objections_;
  const Surroundings surroundings_;
  directory::GatewayInfo info_;
  std::optional<metrics::Server> exporter_;
  std::unique_ptr<directory::Registration> registration_;
  protocol::GatewayId predecessor_ = 0;
  std::string missing_;
  net::Loop loop_;
  Ports ports_;
  std::optional<net::LocalSocket> successor_;
  std::optional<net::Acceptor> successors_;
  std::vector<protocol::WorkloadId> unconfirmed_;  // that the old process served
  std::mutex reach_mutex_;
  Reach reach_;
  std::vector<directory::GatewayInfo> other_gateways_;  // these two are the mark follower's
  Time next_gateways_read_{};
  std::jthread workload_follower_;
  std::jthread mark_follower_;
};

}  // namespace

Result<> run(const Options& options, directory::Directory& directory, const net::Security& security,
             const std::stop_token& stop) {
  std::string bind = CCR_TRY(check_bind_address(options.bind));
  std::string machine = CCR_TRY(this_machine());
  const int descriptors = CCR_TRY(prepare_descriptors());
  std::unique_ptr<ServedRecords> served;
  if (!options.data.empty()) served = CCR_TRY(ServedRecords::open(options.data, options.name, directory));
  const auto gateway = CCR_TRY(construct<Gateway>(options, directory, security, std::move(bind),
                                                  std::move(machine), descriptors, served.get()));
  CCR_TRY(gateway->start(stop));
  if (options.on_started) options.on_started();
  gateway->serve(stop);
  return {};
}

}  // namespace ccr::gateway
