# Bug 15104: going back to 0.6.0's gateway in an outage reset the clients

- **Found by:** a model tester, in the fix of bug 13105.
- **Seen:** a client had 300 kB waiting when 0.6.0's gateway took over. All clients were reset once the hosts returned.
- **Cause:** reading ahead let held input grow past one event's size, which 0.6.0 relies on, and the handover kept its version.
- **Fix:** such a handover has version 4. So 0.6.0 refuses it, and the running gateway serves on.
- **Cost:** going back must wait until that input has passed.
- **Test:** `Estate.InputThatWasReadAheadTakesAVersionThatOlderGatewaysRefuse`, and the script.
