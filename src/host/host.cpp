#include "host/host.h"

#include <fcntl.h>
#include <pthread.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <unistd.h>

#include "archive/feed.h"
#include "backup/links.h"
#include "base/heap.h"
#include "base/peer_errors.h"
#include "base/stop.h"
#include "base/thread.h"
#include "control/client.h"
#include "control/extension.h"
#include "directory/registration.h"
#include "host/admission.h"
#include "host/archive_feed.h"
#include "host/backups.h"
#include "host/devices.h"
#include "host/exporter.h"
#include "host/extension.h"
#include "host/handover.h"
#include "host/homing.h"
#include "host/housekeeping.h"
#include "host/legacy.h"
#include "host/outreach.h"
#include "host/readers.h"
#include "host/requests.h"
#include "host/rescue.h"
#include "host/starved_primaries.h"
#include "host/stranded_witnesses.h"
#include "metrics/server.h"
#include "notary/links.h"
#include "notary/roster.h"
#include "peers/pulses.h"

namespace ccr::host {
namespace {

using protocol::Role;

constexpr Duration kPublishInterval = 1s;
constexpr uint64_t kMemoryPerPooledByte = 128;  // the pool comes on top of --memory
constexpr Duration kNotaryHeadStart = 5s;

Result<Fd> claim_data_folder(const Services& services) {
  CCR_TRY(make_private_directory(services.options.data));
  Fd lock = CCR_TRY(open_file(services.options.data / "lock", O_RDWR | O_CREAT));
  // A host that was just killed keeps its lock until the kernel has freed its memory.
  const Duration patience = services.options.take_over ? 1min : 3s;
  for (const Time deadline = Clock::now() + patience; ::flock(lock.get(), LOCK_EX | LOCK_NB) != 0;) {
    if (Clock::now() >= deadline) return fail("another host is using {}", services.options.data.string());
    std::this_thread::sleep_for(2ms);
  }
  CCR_TRY(make_private_directory(services.programs_folder()));
  CCR_TRY(make_private_directory(services.witness_folder()));
  CCR_TRY(make_private_directory(services.bridges_folder()));
  CCR_TRY(sync_directory(services.options.data));
  // The folder's own name must last too. A parent that may not be listed cannot be synced alone.
  if (const Result<> synced = sync_directory(services.options.data / ".."); !synced) {
    if (synced.error().code != EACCES) return tl::unexpected(synced.error());
    if (::syncfs(lock.get()) != 0) return fail_errno("sync {}", services.options.data.string());
  }
  return lock;
}

Result<directory::HostInfo> identify(const Services& services) {
  const Options& options = services.options;
  directory::HostInfo host{.name = options.name,
                           .address = services.address().text(),
                           .roles = options.roles,
                           .rack = options.rack,
                           .overcommit = options.overcommit,
                           .cpu_features = channel::cpu_features(),
                           .memory_capacity = services.memory.capacity(),
                           .uplink_capacity = options.uplink_bytes_per_second,
                           .version = options.version};
  CCR_TRY(make_private_directory(services.data));
  if (host.has_role(Role::kPrimary) || host.has_role(Role::kStandby)) CCR_TRY(channel::check_kernel());
  return host;
}

// Whether another process goes by this host's name at that address. Its entry in etcd outlasts it by seconds.
bool has_namesake_at(const Services& services, const std::string& address) {
  const Result<control::HostReport> report = control::Client(services.security, address).report();
  if (!report) return report.error().code != EHOSTUNREACH;
  return report->host.name == services.options.name && report->host.address != services.address().text();
}

std::optional<CopyRef> find_addressee(Copies& copies, const nlohmann::json& hello) {
  std::optional<CopyRef> named = copies.find(hello.at("to"));
  if (named || hello.at("purpose") != peers::Greeting::kPurpose) return named;
  const std::optional<protocol::WorkloadId> workload = peers::Greeting::from_json(hello).workload;
  if (!workload) return std::nullopt;
  const std::vector<CopyRef> others = copies.list(workload);
  return others.empty() ? std::nullopt : std::optional(others.front());
}

void route(Services& services, Copies& copies, Requests& requests, const nlohmann::json& hello,
           net::Incoming incoming) {
  const std::string purpose = hello.at("purpose");
  if (purpose == control::kPurpose || purpose == control::kExtendPurpose ||
      purpose == control::kStopgapPurpose || purpose == control::kRescuePurpose ||
      purpose == backup::kTakePurpose || purpose == backup::kSeedPurpose ||
      purpose == archive::kFeedPurpose || purpose == control::kKnownHostsPurpose) {
    return services.workers.try_start(
        [&, purpose, incoming = std::move(incoming)](const Result<>& thread) mutable {
          if (!thread) return incoming.refuse(thread.error().message);
          net::BlockingLink link = net::BlockingLink::accept(std::move(incoming));
          const std::stop_callback on_stop(services.workers.stop_token(), link.canceller());
          if (purpose == backup::kTakePurpose) return serve_backup(services, copies, link);
          if (purpose == backup::kSeedPurpose) return serve_seed(services, copies, link);
          if (purpose == control::kExtendPurpose) return serve_extension(services, copies, link);
          if (purpose == control::kStopgapPurpose) return serve_stopgap(services, link);
          if (purpose == control::kRescuePurpose) return serve_rescue(services, copies, link);
          if (purpose == archive::kFeedPurpose) return serve_feed(services, copies, link);
          if (purpose == control::kKnownHostsPurpose) return services.known_hosts.serve(link);
          control::serve(link, requests);
        });
  }
  if (purpose == peers::kBeatsPurpose) return services.beats.accept(hello, std::move(incoming));
  if (purpose == notary::kPurpose)
    return services.notary->accept(std::move(incoming), hello.contains(notary::kWantsHousing));
  if (hello.at("purpose") == peers::kProbePurpose) return services.prober.accept(hello, std::move(incoming));
  const std::optional<CopyRef> target = find_addressee(copies, hello);
  if (!target) return incoming.refuse(std::string(wording::kNoSuchCopy));
  target->post([hello, incoming = std::move(incoming)](Copy& copy) mutable {
    copy.accept(hello, std::move(incoming));
  });
}

// Here, so that a standby can tell a copy that is late from a host that has stopped.
void answer_knock(const net::Datagrams& datagrams, const Steal& steal, const peers::AddressedPulse& knock) {
  using enum protocol::Pulse::Kind;
  const protocol::Pulse answer{steal.is_heavy() ? kHostLosesTime : kHostRuns, knock.pulse.term,
                               knock.pulse.stamp};
  if (const Result<net::Address> sender = net::Address::parse(knock.sender))
    datagrams.send(*sender, peers::encode({knock.to, knock.from, answer}));
}

void route_pulse(Copies& copies, const net::Datagrams& datagrams, const Steal& steal, ByteView datagram,
                 Time at) {
  std::optional<peers::AddressedPulse> arrived = peers::decode_pulse(datagram);
  const std::optional<CopyRef> target = arrived ? copies.find(arrived->to) : std::nullopt;
  if (!target) return;
  if (arrived->pulse.kind == protocol::Pulse::Kind::kKnock) return answer_knock(datagrams, steal, *arrived);
  arrived->pulse.arrived = at;
  target->post([addressed = *arrived](Copy& copy) {
    if (protocol::Node* node = copy.node()) node->on_pulse(addressed.from, addressed.pulse, Clock::now());
  });
}

// A host whose notary cannot write still runs its copies.
Result<> start_notary(Services& services) {
  services.notary = CCR_TRY(
      construct<notary::Service>(services.data / "notary", services.options.name, services.address().text(),
                                 std::bind_front(&directory::Contact::test, &services.etcd_contact)));
  services.notary_upkeep.emplace(*services.notary, services.directory, services.notaries,
                                 services.data / "drained");
  CCR_TRY(services.notaries.links().start());
  services.notary->await_first_save(kNotaryHeadStart);
  return {};
}

Result<> serve(Services& services, Copies& copies, Requests& requests, int lock_fd,
               const std::stop_token& stop) {
  HeapTrimmer heap(services.memory.capacity() / kMemoryPerPooledByte);
  CCR_TRY(start_notary(services));
  const DeviceNames devices({services.data, services.witness_folder(), services.data / "stopgaps"});
  const Chores::Handle watching_disks =
      services.chores.add(CCR_TRY(watch_devices(devices, services.options.rack, *services.notary)));
  services.datagrams = CCR_TRY(net::Datagrams::open(services.options.listen, services.security));
  copy::AgreedClock& clock =
      services.clock.emplace(services.directory, *services.datagrams, requests.describe_host().address);
  const std::jthread pulses = CCR_TRY(start_thread([&](const std::stop_token& end) {
    ::pthread_setname_np(::pthread_self(), "pulses");
    const auto on_datagram = [&](ByteView datagram, Time arrived) {
      route_pulse(copies, *services.datagrams, services.steal, datagram, arrived);
      clock.on_datagram(datagram);
    };
    services.datagrams->receive(on_datagram, end);
  }));
  CCR_TRY(services.archive_claims.load());
  load_legacy_notes(services);
  const std::vector<Chores::Handle> chores = keep_services(services, copies);
  const peers::Beats::SharedTick tick(services.beats, Chores::kTick,
                                      [&] { services.chores.tick(Clock::now()); });
  take_stock(services, copies);  // before listening: a refusal tells a primary that the copy is gone
  const std::vector<Chores::Handle> disk_chores = keep_disk(services, copies);
  Chores::Chore meeting = services.known_hosts.start();
  const auto server = CCR_TRY(net::Server::start(
      services.options.listen, services.security,
      [&](const nlohmann::json& hello, net::Incoming incoming) {
        route(services, copies, requests, hello, std::move(incoming));
      },
      reception_for_readers(services.workers, services.options.answer_query)));
  std::unique_ptr<directory::Registration> registration;
  std::atomic<bool> has_registration = false;  // the exporter answers while the host waits for etcd
  const auto is_listed = [&] { return has_registration && registration->alive(); };
  const auto exporter = CCR_TRY(metrics::Server::start(
      services.options.metrics, {[&] { return metrics_page(requests.checked_survey(), is_listed()); },
                                 [&] { return check_health(requests.survey()); }}));
  const auto entry = [&] {
    directory::HostInfo host = requests.describe_host();
    host.known_variety = services.notaries.roster().disk_variety();
    return host;
  };
  registration = CCR_TRY(directory::Registration::start(
      services.directory, entry(), stop, std::bind_front(has_namesake_at, std::cref(services))));
  has_registration = true;
  const std::vector<Chores::Handle> company = keep_company(services, std::move(meeting));
  spdlog::info("host {} is listening on {}", services.options.name, server->address().text());

  services.notary_upkeep->step(Clock::now());
  const std::stop_source ending;
  const std::stop_callback on_stop(stop, [&] { ending.request_stop(); });
  const Result<std::unique_ptr<Handover>> handover =
      Handover::offer(services, copies, requests, lock_fd, [&] {
        registration->leave_listed();
        ending.request_stop();
      });
  if (!handover) spdlog::warn("no new process will be able to take over: {}", handover.error().message);
  if (services.options.on_started) services.options.on_started();

  StarvedPrimaries starved(services, requests);
  Outreach outreach(services, requests);
  Homing homing(services, requests, outreach);
  const auto tend = [&](const std::stop_token&) {
    services.steal.measure(Clock::now());
    starved.step(Clock::now());
    registration->update(entry());
    if (!services.is_leaving) homing.step(Clock::now());
    outreach.step(Clock::now());
    services.notary_upkeep->step(Clock::now());
    services.old_images.expire(Clock::now());
    heap.step(Clock::now());
  };
  const Chores::Handle tending = services.chores.add({kPublishInterval, tend});
  const Chores::Handle watching_device =
      services.chores.add({copy::ClientDevice::kLookInterval,
                           [&](const std::stop_token&) { services.client_device.look(Clock::now()); },
                           [&] { return !services.options.client_device.empty(); }});
  StrandedWitnesses stranded(services, copies, requests);
  const Chores::Handle recovering = services.chores.add(
      {StrandedWitnesses::kLookInterval, std::bind_front(&StrandedWitnesses::step, &stranded)});
  const Chores::Handle claiming = services.chores.add(services.archive_claims.pass_on(copies));
  const Chores::Handle freeing = services.chores.add(services.archived_witnesses.close_outlived(copies));
  while (sleep_unless_stopped(1h, ending.get_token())) continue;
  return {};
}

}  // namespace

Result<> run(const Options& options, directory::Directory& directory, const net::Security& security,
             const std::stop_token& stop) {
  CCR_TRY(prepare_descriptors());
  directory.set_own_rack(options.rack);
  Fd lock;  // outlasts every socket and file, since the next process needs those
  const std::unique_ptr<Services> owned = CCR_TRY(construct<Services>(options, directory, security));
  Services& services = *owned;
  Copies copies(services);
  if (!options.client_device.empty()) CCR_TRY(services.client_device.open(options.client_device));
  Requests requests(services, copies, CCR_TRY(identify(services)));
  if (const Result<> taken = options.take_over ? take_over(services) : Result<>(); !taken)
    return fail("cannot take over host {}: {}", options.name, taken.error().message);
  lock = CCR_TRY(claim_data_folder(services));
  Result<> served = serve(services, copies, requests, lock.get(), stop);
  services.workers.stop_and_wait();
  services.notary.reset();  // it must sign nothing once another process can have its file
  return served;
}

}  // namespace ccr::host
