# Bug 11107: at an address, clients waited twice the pause that `upgrade` reported

- **Found by:** a model tester.
- **Seen:** after a pause of 7.1 s, a client waited 6.3 s more.
- **Cause:** only its own backed-off timer brought its request again. ICMP errors undid that only after an outage.
- **Fix:** every successor sends them to a peer that still owes it input 100 ms after its answer.
- **Cost:** a client that has set `IP_RECVERR` may see a call fail at any takeover that has lost its input.
- **Test:** `Successor.HastensAPeerAfterAnyTakeoverUntilItHasResent`, and the script.
