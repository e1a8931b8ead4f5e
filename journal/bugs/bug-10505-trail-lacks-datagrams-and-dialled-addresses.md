# Bug 10505: the trail lacked a dial's address, and was silent about datagrams

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** `replies` showed `-` for an order that was sent right after a dial, left out market data, and exited with 0.
- **Cause:** Addresses came only from arrivals. Datagrams are in no entry.
- **Fix:** A dial's own event gives the address. The log says whether the workload publishes, and `replies` then warns.
- **Cost:** None. An archive that only 0.6.0 has written gives no warning.
- **Test:** `Trail.HasTheAddressOfADialThatHasYetToGetThrough` and `Trail.SaysOnceThatItHasNoDatagrams`.
