# Bug 13305: `delete` left clients' input on the hosts' disks

**Fixed.** A model tester found it in 0.6.0.

The input that had crashed a guest, which may hold a logon's password, outlasted its workload. Only a later crash on that host removed old inputs.

Each host now looks into that folder every 5 s. It removes the inputs of workloads whose deletion the secret has signed, and any over a week old. So a host that was away does it on its return. That costs one read of etcd for each workload that has crashed on that host in the week.
The bundle with a start's files and variables goes after ten minutes, as before, whether or not the workload is deleted.

`test_a_crash_names_its_functions_and_keeps_its_input` shows it.
