# Bug 382: a gateway did not put back a forced record that etcd had lost

- **Found by:** reading N7, and then the black box's `forced-record-is-lost-gateway`, in which two histories were served.
- **Trigger:** after a forced recovery, etcd is replaced by an empty one, and only a gateway still knows of the recovery. The hosts that missed it return, and the operator runs plain `ccr recover`.
- **Cause:** a gateway objected only to an older record, and a missing one makes no event. So the command put the old record back, "with nothing lost". The old side served for a moment, through a gateway that had missed the recovery too.
- **Fix:** a gateway that holds a forced record and is not being served looks it up every second, and puts it back if it is missing. `ccr recover` waits 2 s before it reads etcd.
- **Test:** `Forced.AGatewayPutsItBackIfEtcdLosesEverything`.
