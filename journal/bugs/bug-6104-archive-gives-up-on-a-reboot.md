# Bug 6104: an archive got a gap while the host with its log rebooted

- **Found by:** reading. Both witnesses are replaced while the archive is behind, and their hosts stay away for over 30 s.
- **Cause:** the archiver [gave up after 30 s](bug-1583-archiver-accepts-a-needless-gap.md). The old witness was deleted when it returned.

| Option | Verdict |
|---|---|
| A longer timeout | A reboot has no bound |
| Wait for ever | The new witnesses keep only a log limit. After that the gap grows with the wait |
| Go on at once, and fill the gap later | The best for users, and not built. It needs a new kind of object in every reader, in `--keep` and in the audit, and hosts that keep a witness for an archive that is current |
| **Wait for as long as that costs no log** | Chosen |

- **Fix:** the archiver waits until a witness of the record says that it is pressed: it keeps half its log limit, holds replies for the archive, or has merged what it kept. `ccr archive --accept-gap` ends it.
- **A wrong guess:** that the 30 s could stay as the least wait. A busy guest passed its log limit meanwhile, and the gap grew. It is now 3 s, for a second look.
- **Price:** nothing is archived meanwhile, so a lost site loses more. The lag shows that, and `status` names the hosts. A quiet workload whose two witnesses' hosts are both gone for good needs the command.
- **Tests:** `test_an_archiver_waits_for_the_hosts_of_replaced_witnesses`, `test_an_operator_ends_the_wait_for_hosts_that_are_gone` and `test_the_wait_for_absent_hosts_costs_no_later_log`.
