#include "gateway/ports.h"

#include "gateway/exporter.h"
#include "tests/gateway/toy_primary.h"

namespace ccr::gateway::test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class PortsTest : public testing::Test {
 protected:
  protocol::Record record(protocol::WorkloadId id) const {
    return {.spec = {.id = id, .name = "test", .port = port.address().port}, .primary = primary.member()};
  }
  directory::GatewayInfo after(const directory::WorkloadChanges& changes) {
    for (const protocol::Record& changed : changes.changed) primary.set_record(changed);
    ports.apply(changes);
    ports.start_missing();
    directory::GatewayInfo info;
    ports.describe(info);
    return info;
  }

  SecretFile secret;
  Surroundings surroundings = without_etcd(secret.load());
  ToyPrimary primary{surroundings.security, 1};
  ReservedPort port;
  Metrics metrics;
  Ports ports{surroundings, "127.0.0.1", metrics};
};

TEST_F(PortsTest, APortInUseIsReportedAndTakenOnceFree) {
  Fd squatter = net::resolve(port.address()).and_then(net::listen_on).value();
  EXPECT_THAT(after({.changed = {record(7)}}).failures.at(0).reason, HasSubstr("already in use"));
  EXPECT_EQ(metrics.workloads().at(0)->listening.get(), 0);

  squatter = {};
  const directory::GatewayInfo info = after({});
  EXPECT_THAT(info.serving, ElementsAre(7));
  EXPECT_TRUE(info.failures.empty());
  EXPECT_TRUE(echoes(connect_plainly(port.address())));
}

TEST_F(PortsTest, AGatewayThatStartsDrainedReportsNoLinkAsLost) {
  const auto page = [&] { return metrics_source("edge", metrics).page().text(); };
  ports.set_draining(true);
  after({.changed = {record(7)}});
  EXPECT_THAT(page(), testing::Not(HasSubstr("ccr_gateway_connected")));
  ports.set_draining(false);
  after({});
  EXPECT_THAT(page(), HasSubstr("ccr_gateway_connected"));
}

TEST_F(PortsTest, AGatewayThatWasLongDrainedGetsTimeToReachAPrimary) {
  protocol::Record unreachable = record(7);
  unreachable.primary.address = "127.0.0.1:1";
  ports.set_draining(true);
  after({.changed = {unreachable}});
  const auto counters = std::const_pointer_cast<WorkloadCounters>(metrics.workloads().at(0));
  const Time undrained = Clock::now();
  counters->connected_at = undrained - 4s;
  ports.set_draining(false);
  after({});
  EXPECT_FALSE(counters->misses_primary(undrained));
}

TEST_F(PortsTest, ADrainedGatewayReportsAMissedPrimaryWhileItHasClients) {
  ports.set_draining(true);  // so no thread runs, and the counters are the test's
  after({.changed = {record(7)}});
  const auto counters = std::const_pointer_cast<WorkloadCounters>(metrics.workloads().at(0));
  counters->connected_at = Clock::now() - 4s;
  EXPECT_TRUE(after({}).failures.empty());
  counters->connections.set(1);
  EXPECT_THAT(after({}).failures.at(0).reason, HasSubstr("cannot reach the primary"));
}

TEST_F(PortsTest, PortsFollowTheSealedRecordWhenEtcdIsBehindOrGoesBack) {
  const ReservedPort next;
  protocol::Record sealed = record(7);
  sealed.version = 2;
  sealed.spec.port = next.address().port;
  primary.set_record(sealed);
  const auto open_ports = [&] { return after({}).ports; };
  const std::map<uint16_t, uint16_t> wanted{{sealed.spec.port, sealed.spec.port}};
  ports.apply({.changed = {record(7)}});
  wait_until([&] { return open_ports() == wanted; });
  EXPECT_TRUE(echoes(connect_plainly(next.address())));
  ports.apply({.changed = {record(7)}});
  EXPECT_EQ(open_ports(), wanted);
}

TEST_F(PortsTest, TheOldPortStaysOpenUntilThePrimaryKnowsOfTheNewOne) {
  const ReservedPort next;
  const uint16_t old_port = port.address().port, new_port = next.address().port;
  after({.changed = {record(7)}});
  ASSERT_TRUE(echoes(connect_plainly(port.address())));
  protocol::Record moved = record(7);
  ++moved.version;
  moved.spec.port = new_port;
  ports.apply({.changed = {moved}});
  using Open = std::map<uint16_t, uint16_t>;
  ASSERT_EQ(after({}).ports, (Open{{old_port, old_port}, {new_port, new_port}}));
  EXPECT_TRUE(echoes(connect_plainly(port.address())));
  primary.set_record(moved);
  wait_until([&] { return after({}).ports == Open{{new_port, new_port}}; });
}

TEST_F(PortsTest, AWorkloadWithoutAPrimaryYieldsItsPortToOneWhoseSealedRecordHasIt) {
  const ReservedPort former;
  protocol::Record deleted = record(7), live = record(8);
  deleted.primary.address = "127.0.0.1:1";
  primary.set_record(live);
  live.version = 0;
  live.spec.port = former.address().port;
  ports.apply({.changed = {deleted, live}});
  wait_until([&] { return !after({}).ports.contains(live.spec.port); });
  std::const_pointer_cast<WorkloadCounters>(metrics.workloads().at(0))->connected_at = Clock::now() - 4s;
  wait_until([&] {
    const std::vector<directory::PortFailure> failures = after({}).failures;
    return std::ranges::count(failures, 8, &directory::PortFailure::workload) == 0;
  });
  EXPECT_TRUE(echoes(connect_plainly(port.address())));
}

TEST_F(PortsTest, AProxysClientIsResetIfItsPortClosesBeforeItsHeader) {
  surroundings.proxies.networks = {Network::parse("127.0.0.0/8").value()};
  const ReservedPort admin;
  protocol::Record both = record(7);
  both.spec.port = admin.address().port;
  both.spec.port_map = {{both.spec.port, 80}, {port.address().port, 90}};
  after({.changed = {both}});
  const Fd client = connect_plainly(port.address());
  protocol::Record closed = both;
  ++closed.version;
  closed.spec.port_map.pop_back();
  after({.changed = {closed}});
  wait_until([&] { return net::resolve(port.address()).and_then(net::listen_on).has_value(); });
  send_all(client, as_bytes("PROXY TCP4 192.0.2.1 192.0.2.2 5555 9000\r\nping"));
  EXPECT_EQ(receive(client, 4), "");
}

TEST_F(PortsTest, ADeletedWorkloadResetsItsClientsAndFreesItsPort) {
  after({.changed = {record(7)}});
  const Fd client = connect_plainly(port.address());
  ASSERT_TRUE(echoes(client));
  EXPECT_THAT(after({.changed = {record(8)}, .removed = {7}}).serving, ElementsAre(8));
  EXPECT_EQ(read_to_end(client).error, ECONNRESET);
  EXPECT_EQ(metrics.workloads().size(), 1);
}

}  // namespace
}  // namespace ccr::gateway::test
