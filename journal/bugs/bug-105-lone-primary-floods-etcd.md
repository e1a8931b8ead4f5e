# Bug 105: a primary with no replicas wrote three events a second

- **Found by:** a model tester of leads.
- **Cause:** an obstacle was left out only if it equalled the last one, and the two roles take turns.
- **Fix:** each role has its own last obstacle. [104](bug-104-crash-loop-fills-etcd.md) bounds any other flood.
- **Test:** the scenario `Lone.APrimaryTellsEachObstacleOnce`.
- **Cost:** none.
