# Bug 7501: an archiver that starts in a power cut exits

- **Found by:** the black box's `medley-of-a-server-5`, which cut the archiver's power 0.3 s before the hosts'.
- **How it shows:** `ccr archive NAME` exits with 1 and `NAME waits for its notaries`. Nothing is lost, and the package's unit starts it again. Without a unit, the archive stands still.
- **Cause:** it waited for etcd (bug 892), and once running for the notaries too. But it looked its workloads' names up as the short commands do, which need a sealed record. `--all` never did.
- **Fixed:** the name's record need not be sealed. Each use of the record asks the notaries again.
- **A first fix failed** in the same scenario. It asked the notaries twice, and they lost power in between.
- **Test:** `test_an_archiver_that_starts_in_a_power_cut_outwaits_it`.

`cp --follow` exits in the same way. That stays: it gives up on any workload that does not answer its first request, and the manual says to run it as a service.
