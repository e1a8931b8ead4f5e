# Bug 153: after `--cancel-timer`, the matcher never set its timer again

Found by a model tester of the operator's tools. New sessions got no Heartbeat, TestRequest or timeout.

**Cause.** The matcher remembered that its timer was set.

**Fix.** A new connection sets it again if it is overdue. `ccr-kv` does likewise at any command, while it has memory to give back.

**Test.** `Timer.IsSetAgainForANewConnectionIfItWasCanceled`. **Cost.** None.
