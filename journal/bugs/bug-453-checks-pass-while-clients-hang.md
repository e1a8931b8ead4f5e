# Bug 453: every check passed while a gateway's clients hung

- **Found by:** starting a gateway with an old secret.
- **Cause:** `status --check` asked only the primary, `doctor` looked at no workload, and `/health` only at the gateway's own loop.
- **Fix:** a gateway lists in etcd the workloads whose primary it misses, or whose clients it refuses. `status --check` and `doctor` fail on those, and when no gateway takes clients.
- **The hard part** is `/health`. If a gateway failed whenever it missed a primary, one stuck workload would make a load balancer drop every gateway, and with them the other nineteen. So it fails only if it reaches no primary, or another gateway reaches all that it does and more. Two gateways that each miss a different primary both pass, and `status --check` names both.
- **Tests:** `GatewayReach`, and `tests/ops/test_checks.py`.
