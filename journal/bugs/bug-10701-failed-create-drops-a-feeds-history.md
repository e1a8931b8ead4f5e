# Bug 10701: a failed `create` was undone though its feed had published

- **Found by:** a model tester.
- **How it showed:** an interrupted take-over had published numbers 99 to 127. Run again, it published them with other prices.
- **Cause:** only streams' bytes counted as serving.
- **Fix:** a released datagram counts. No checkpoint shows one, so a successor of a workload with `--publish` takes it that its predecessor has served.
- **Cost:** such a `create` that fails after a failover is kept, for the operator to delete.
- **Tests:** `PublishingNode`.
