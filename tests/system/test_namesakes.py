"""Gateways on two machines that were given one name."""

from harness.processes import Process


def test_a_second_gateway_of_one_name_is_refused_though_both_bind_to_any_address(start_cluster):
    cluster = start_cluster(hosts=1)

    def start_on(machine):
        command = cluster.control.command("gateway", "--name", "edge", "--bind", "0.0.0.0")
        return Process(cluster.scope, machine, [*cluster.network.add(machine).enter, *command], cluster.logs)

    first = start_on("one")
    cluster.control.wait_for_nodes(1, 3)
    second = start_on("two")
    assert second.wait(30) == 1 and "the name edge is in use" in second.output()
    first.check()
