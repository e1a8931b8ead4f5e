# Bug 40: one workload's idle clients took every descriptor of a gateway

- **Found by:** earlier checks. Other workloads' clients were reset.
- **Cause:** one limit, three quarters of the files, served all workloads.
- **Fix:** the next eighth is a reserve, of which no workload may take more than it leaves. Refusals were already logged as shortages.
- **Test:** `ClientsTest.OneWorkloadsClientsLeaveDescriptorsForAnothers`. Its first form passed without the fix, since a link's descriptor happened to be freed.
- **Cost:** links are sure of an eighth of the descriptors, not a quarter.
