# Alerting on a workload that nobody reports

Only a primary knows whether its workload is protected, so the worst state, `down`, is the one with no reporter. An
alert on the primary's own gauge goes quiet just when it is needed. Nothing here was a question of speed, and nothing
was timed.

| Option | Why not |
|---|---|
| `absent()` for each workload | The rules would have to list the workloads |
| "Was there five minutes ago, and is not now" | Fires on every delete, and stops firing while the workload is still down |
| An exporter that runs `ccr status` | One more daemon to keep alive, and blind while etcd is down |
| Every replica and gateway exports the term that it knows; a rule subtracts the primaries | Chosen |

The term also settles which of two primaries to believe. A deposed one that is cut off says `holding` for as long as
the cut lasts, and would otherwise page someone for a workload that is fine. Gateways know every workload, so one
whose three hosts all died still alerts. If the gateways died too, `CcrClusterSilent` is what is left.

Reasons are not labels: they hold host names and error texts, and each new one would be a new series.

## One stuck copy hid a whole host

A host's report asked each copy's thread in turn and waited for ever. One hung thread would have made every workload
on that host look `down`, and stopped the host from publishing its use of memory and disk. `host::Census` asks all at
once and waits 500 ms. It keeps one open question for each copy, so questions don't pile up in a stuck mailbox, and
only the first report pays the wait. A stuck copy is listed as stuck and not left out, because `ccr delete` takes an
empty list to mean that the copies are gone.

## The HTTP server

prometheus-cpp's own exposer has no way to add `/health`. cpp-httplib 0.11 sets `SO_REUSEPORT` by default, so two
hosts given one port would share it silently. CivetWeb is what that exposer uses, so it is called directly, with
prometheus-cpp writing the text. Debian builds it without IPv6, which showed only when it was tried, so `--metrics`
refuses such an address by name. Stopping it takes up to two seconds.
