# Bug 273: a failover waited up to 2 s too long after etcd's alarm was disarmed

- **Found by:** the black-box check. `followers-alarm-NOSPACE` and `-CORRUPT` waited 7.6 and 7.3 s, where they allow 7.
- **Cause:** a process tried a write every 2 s, and repeated its verdict in between. A refusal thus stood for up to 2 s after its end, and the 4 s for objections began only then.
- **Fix:** a refused write is tried again after 400 ms.
- **Tried on paper:** trying again at once, as when no member answers. But a refused write passes through every member's log, and a host with many workloads would send them back to back.
- **Test:** `EtcdWrites.ThatAreRefusedAreTriedAgainWithinHalfASecond` fails without the fix. Both scenarios now wait 6.5 s.
  With about four runnable threads to a core, `test_the_corrupt_alarm_ends_protection` failed 15 times in 26, and 7 in 10 without the fix. Each failure that was read was the pause of [54](bug-054-stolen-cpu.md). With priority for its cores, it passed 20 in 20.
- **Cost:** while etcd refuses writes, up to five times as many tries.
