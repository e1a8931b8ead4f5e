# Bug 18: `protected` stood for seconds after the standby was cut off

- **Found by:** earlier checks.
- **Cause:** the links to the witness and from each gateway were asked once a second, and needed six misses. etcd was tried only by look-ups, every 3 s, which fail after 2 s more.
- **Fix:** those links are asked every 200 ms, and count as cut 600 ms after the first unanswered question. A gateway reports that at once. Each host that has a standby reads etcd every 200 ms, once for all its copies, and they are not ready once a read has waited 650 ms.
  So each cut shows within 850 ms. A primary that dies sooner still meets it: no test of a link can tell of a cut at the moment that it begins.
- **Test:** `Protected.EndsWhenTheStandbyIsCutFrom*` in the simulator, and `test_protection_ends_a_second_after_the_standby_is_cut_from_etcd`.
  Each fails without its part of the fix, as does `AGatewayTellsOfThatBeforeItsNextKeepalive` without the gateway's prompt report.
- **Cost:** four more small questions a second from each standby and each gateway's stream, and five reads of etcd a second from each host with standbys. An election in etcd that takes over 650 ms now shows as `unprotected`.
  The extra answers made [164](bug-164-stale-answer-is-company.md) five times as likely, and so exposed it.
