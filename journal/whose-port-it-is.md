# Whose port it is

**The problem.** A gateway opened ports by whatever etcd last said, and the primary served whatever a gateway sent. When etcd went back, or was out of reach, one workload confirmed another's writes (bugs 10302 and 10303). An open also had no port at all under a lone `--port`, so "no port" could pass for the first (10307).

| Option | Verdict |
|---|---|
| `set` waits for gateways that etcd no longer lists | It cannot know them all, and does nothing about a restore |
| Gateways open only what a sealed record has | A gateway that starts in an outage would refuse clients that it now keeps waiting. And it would still act on a sealed record that is out of date |
| **The primary decides, and gateways follow the later of etcd's record and the last sealed one** | Chosen |

Each open carries the port that was dialled. The primary looks it up in its own record, and writes the inner port itself. For a port that it lacks, the guest gets an abort in place of the open, which every runtime answers with a close and otherwise ignores, and the client is reset. So safety rests on one record, and the gateway's choice only decides how soon the right port opens.

A lone port is sent as P:0. We feared that guests of 0.4, which take the whole of an open for the peer's address, would show the five new bytes. They hand it out as a C string, and the first of those bytes is a zero.

A gateway of 0.6.0 sends no port while it believes in a lone one. A record has a lone port only if that has never changed, so the primary accepts such an open then, and resets it otherwise.

**Costs.** A client that connects while `set --port` runs may be reset: on a port that is closing, on a new one before the primary has read the record, or through a gateway of 0.6.0 before that has. A primary of 0.6.0 refuses nothing.
