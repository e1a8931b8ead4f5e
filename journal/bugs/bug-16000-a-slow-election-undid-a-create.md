# Bug 16000: a slow election in etcd undid a `create`

| | |
|---|---|
| Found by | The gate, on a machine that had over half of its CPU stolen |
| How it showed | `ccr create` ended with "cannot reach etcd: no answer within 2s", and deleted the workload whose copies it had just made |
| Cause | While a command waits for a workload, it reads the record many times a second. The first read that etcd left unanswered for 2 s ended the command. So the longer a `create`, `upgrade` or `drain` took, the likelier it failed |
| Fix | Those reads are repeated for 15 s, with a warning (`src/cli/patience.h`) |
| Test | `test_a_create_outlasts_a_silent_etcd` |

A longer limit for every call was the other option. But `status` should say at once that etcd is down, and a take-over calls an old site's etcd that may be gone. So a command's other calls still get 2 s.
