#include "gateway/gateway.h"

#include <spdlog/spdlog.h>

#include "base/file.h"
#include "base/hash.h"
#include "directory/registration.h"
#include "gateway/exporter.h"
#include "gateway/ports.h"

namespace ccr::gateway {
namespace {

constexpr Duration kRetryInterval = 500ms;

Result<std::string> check_bind_address(const std::string& bind) {
  const Fd probe = CCR_TRY(net::resolve({bind, 0}).and_then(net::listen_on));
  return net::local_address(probe.get()).host;
}

}  // namespace

Result<> run(const Options& options, directory::Directory& directory, const net::Security& security,
             const std::stop_token& stop) {
  const std::string bind = CCR_TRY(check_bind_address(options.bind));
  // Clients may fill three quarters. The rest are kept, so that a failover can always dial.
  const int descriptors = CCR_TRY(prepare_descriptors());
  const int descriptor_limit = descriptors - descriptors / 4;
  const Surroundings surroundings{
      .security = security,
      .lookup = [&](const protocol::Spec& spec) { return directory.lookup(spec.name, spec.id); },
      .swap = std::bind_front(&directory::Directory::swap, &directory),
      .descriptor_limit = descriptor_limit};
  const auto exporter = CCR_TRY(
      metrics::Server::start(options.metrics_address, metrics_source(options.name, *options.metrics)));
  directory::GatewayInfo info{
      .name = options.name, .address = options.bind, .rack = options.rack, .id = random_id()};
  const auto registration = CCR_TRY(directory::Registration::start(directory, info));
  spdlog::info("gateway {} serves on {}", options.name, options.bind);

  net::Loop loop;
  Ports ports(surroundings, bind, *options.metrics);
  const std::stop_callback wake(stop, [&] { loop.mailbox().wake(); });
  const std::jthread follower([&](const std::stop_token& stop_following) {
    directory.follow_workloads(
        [&](directory::WorkloadChanges changes) {
          std::erase_if(changes.changed,
                        [&](const protocol::Record& record) { return !info.is_meant_for(record.spec); });
          loop.mailbox().post([&ports, changes] { ports.apply(changes); });
        },
        stop_following);
  });
  while (!stop.stop_requested()) {
    ports.start_missing();
    ports.describe(info);
    registration->update(info);
    options.metrics->registered.set(registration->alive() ? 1 : 0);
    options.metrics->last_turn = Clock::now();
    loop.run_once(Clock::now() + kRetryInterval);
  }
  return {};
}

}  // namespace ccr::gateway
