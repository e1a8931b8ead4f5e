# Bug 10308: `apply` served an empty workload under an absent one's name

**Found by** a model tester.

**How it showed.** With etcd lost, the old hosts away and new ones running, the usual `apply` exited with 0, and the port answered from an empty store.

**Cause.** Nothing that is present tells such a cluster from a new one.

**Fix.** `apply` creates nothing in an etcd that has no record, tombstone or founding mark, unless it is given `--new-cluster`. `ccr up` sets the mark. `create` needs none, since it says that the workload is new.

**Cost.** That flag, once. A script that always gives it has no guard. Nor has an etcd that is restored from before a workload was made, if no host that is present ever met that workload's.

**Tests.** `test_apply_takes_no_emptied_cluster_for_a_new_one`. The tester's script is `tests/fixed_bugs/bug_10308_empty_hosts_look_new.py`.
