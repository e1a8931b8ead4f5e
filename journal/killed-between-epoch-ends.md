# A guest that is killed between two epoch ends

A model's reading suggested that a torn image could pass for intact. While a very large epoch's pages go whole, the host absorbs the guest's own epoch ends, and waits for one that it has asked for.
A guest that dies between the two has a clean undo log, so `roll_back` succeeds, on an image that is ahead of the replicas.

It is no bug. Such an epoch has always put 32 MiB into the log, and a node keeps its copy, continues a resync or starts one only if the log ends an epoch.
On a cluster, a debugger killed the guest as it began the second end of an epoch of 71 MiB. The primary gave up its copy, the standby ran the request again, and `ccr verify` found three equal copies.
`OpenEpochTest.AGuestKilledBetweenTwoEndsOfPagesThatGoWholeLeavesTheLogInMidEpoch` keeps it so.
