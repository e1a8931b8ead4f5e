# Read-only access

`ccr status` needed the cluster's secret and a certificate for etcd. Either is enough to destroy a workload, so a monitoring machine was as dangerous as an operator's.

| Way | Why not, or why |
|---|---|
| etcd's users and roles, with a second secret for hosts | Turning users on changes every daemon's set-up at once. etcd's JSON API also refuses a certificate's CommonName as a user, so each process would need a password and tokens. And each of a host's twenty requests and the notaries' would need a rule |
| A status page on the metrics port | That port has no credential, and events name clients' addresses |
| A host runs `status` or `events` for the reader | Chosen. The reader never reaches etcd, and its link has one handler that knows two queries, so a request that is added later is closed to it by default |

The second secret is a file of its own, and is not derived from the first. So it is off until installed, can be limited to a few hosts, and is withdrawn without changing the cluster's secret.
Its keys have other labels. Given to any other command, it is therefore a wrong secret, which those refuse before they touch etcd. With the same labels the handshake would succeed, and a refused hello counts as a host that does not answer, which most commands go on without.

The price is that the host asks all the others in the reader's place, with a thread for each. Hence the advice to use notaries, and the limit of eight readers.
