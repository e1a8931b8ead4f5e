# Bug 35: nobody was served while no gateway reached any copy

- **Found by:** the simulator.
- **Cause:** a primary gave way only when a replica reported a gateway. To all three copies, gateways that reach none of them look dead.
- **Fix:** etcd tells the difference. If a listed gateway serves the workload, and the primary has heard none for 8 s, its host moves the standby to a host that it has not tried. The gateway reads the new record and greets that standby, which then takes over as usual.
- **Test:** `test_a_workload_moves_to_a_host_that_its_gateways_reach`. The search is the host's and not the protocol's, so the simulator does not run it.
- **Cost:** a resync for each try. The wait doubles, each host is tried once, and the workload stays `protected` meanwhile. Clients are reset after 5 s, as with any silent gateway.
- **Not fixed:** a gateway that is cut from etcd, and from every host that its last record names, has no address left to ask.
