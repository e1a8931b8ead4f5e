# Bug 171: a gateway that was restarted while drained fired `CcrGatewayCutOff`

- **Found by:** a model tester of the clients and connectors.
- **Cause:** it dials no primary until it listens, and reported each link that it had never wanted as down. So did a gateway whose port was in use.
- **Fix:** `ccr_gateway_connected` is absent until the gateway dials for that workload. A first draft reported 1, which is untrue as well.
- **Test:** `PortsTest.AGatewayThatStartsDrainedReportsNoLinkAsLost`.
- **Cost:** a bad route from such a gateway shows only once it accepts connections again.
