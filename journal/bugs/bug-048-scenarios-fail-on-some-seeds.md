# Bug 48: three scenarios failed on 2% to 5% of 200 seeds

- **Found by:** earlier checks.
- **Cause:** two faults of the product, and three of tests, which [liveness.md](../liveness.md#the-scenarios-that-failed-on-200-seeds) lists with their fixes.
- **Test:** `CCR_SCENARIO_SEEDS=200 scenario_test` passed all 29,313 cases.
- **Cost:** a recruit on a host that has stalled is watched for 400 ms.
