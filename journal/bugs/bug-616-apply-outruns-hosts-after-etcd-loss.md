# Bug 616: apply made an empty workload before its hosts were listed again

A tester's script showed it. `create` and `apply` ask the listed hosts whether they hold the name. Just after etcd was replaced, the workload's own hosts were not listed yet.

A key in etcd now says that hosts have had 10 s to list themselves since it was made or restored. A command that finds none waits that long, and writes it. `ccr up` writes it at once, since it has seen all its hosts.
Having daemons mark an etcd that has forgotten them would spare new clusters the wait, but misses the case in which the listed daemons have all restarted.

**Still open:** if all of a workload's hosts and notaries stay frozen or cut off from the new etcd for longer, and the gateways have restarted, nobody who can be asked knows of it. Hosts would have to remember each other.

Test: `RestoredEtcd.GivesHostsTimeToListThemselvesAsANewOneDoes`. `tests/open_bugs` has the rest.
