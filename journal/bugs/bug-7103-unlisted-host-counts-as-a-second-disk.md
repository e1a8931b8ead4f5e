# Bug 7103: a host that etcd did not list counted as a second disk

- **Found by:** reading, and then shown on a cluster.
- **Trigger:** a witness's folder is moved to the other witness's disk, and its host starts without reaching etcd.
- **Cause:** a host serves before it lists itself. The primary reads the hosts' entries before the swap that names a restarted witness, found none, and went by what it knew: two disks. So it released replies that were on one, and did not say so.

| Option | Verdict |
|---|---|
| Name no witness whose host is not listed | Replies wait for that swap, so a host that is cut off from etcd alone would stop its workloads |
| Serve nobody until listed | An entry from before a reboot can delay that by 7 s, and `recover` needs hosts while etcd is gone |
| Ask every restarted witness's host | Two more requests for each workload after a power cut, when hosts are busiest |
| **Ask a host that is not listed** | Chosen. The swap fails without an answer, and is tried again |

- **A wrong guess:** that a witness's boot is its host's, and so could tell a stale entry. Each opening of a copy draws its own.
- **What was left** is fixed as [bug 10601](bug-10601-moved-folder-counts-as-a-second-disk.md).
- **Test:** `test_a_folder_that_moved_to_the_other_disk_counts_so_before_its_host_is_listed`.
