# Bug 453: every check passed while a gateway's clients hung

- **Found by:** starting a gateway with an old secret.
- **Cause:** `status --check` asked only the primary, `doctor` looked at no workload, and `/health` only at the gateway's own loop.
- **Fix:** a gateway lists in etcd the workloads whose primary it misses, or whose clients it refuses. `status --check` and `doctor` fail on those, and when no gateway takes clients.
- **The hard part** is `/health`. If a gateway failed whenever it missed a primary, one stuck workload would make a load balancer drop every gateway, and with them the other nineteen. So it fails only if it reaches no primary, or another gateway reaches all that it does and more. Two gateways that each miss a different primary both pass, and `status --check` names both.
- **Tests:** `GatewayReach`, and `tests/ops/test_checks.py`.

## Played against faults

Each of 62 faults got a cluster of four hosts and two gateways in network namespaces. A new client tried each gateway 2 s after the fault began, and again after 11 s if it lasted, while the checks ran. 47 were one fault of one machine: a kill, restart, freeze, cut, stall, starvation, lost packets or a slow disk.
Wherever both clients were served, `/health` was 200. These are the others, after 11 s. An alert counts if it was pending.

| Fault | Served | `--check` | `doctor` | `/health` | Chief alert |
|---|---|---|---|---|---|
| One gateway killed | At the other | 0 | Warns | None, 200 | `CcrProcessDown` |
| One gateway frozen, or cut from everything | At the other | 1 | Fails | None, 200 | `CcrProcessDown` |
| One gateway cut from the primary, or from all hosts | At the other | 2 | Fails | 503, 200 | `CcrGatewayCutOff` |
| Both cut from all hosts | No | 2 | Fails | 503, 503 | `CcrGatewayCutOff` |
| Both killed or frozen | No | 2 | Fails | None | `CcrNoGateway` |
| All hosts killed or frozen | No | 2 | Fails | 200, 200 | `CcrWorkloadDown` |
| All hosts but the primary's killed | No | 2 | Fails | 200, 200 | `CcrWorkloadHolding` |
| etcd and the far witness killed | No | 3 | Fails | 200, 200 | `CcrWorkloadHolding` |
| etcd and the only primary killed | No | 3 | Fails | 503, 503 | `CcrWorkloadDown` |

In the last row a gateway cannot tell that it is not the one that is cut off. No check sees a firewall between clients and a gateway, and a guest that crashes on every client shows only in `CcrGuestCrashed` and in `ccr status`'s text.
