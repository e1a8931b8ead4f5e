# Bug 11904: a hung request was committed for the sake of a follower or a close

- **Found by:** a model tester. Nobody was ever answered again, and no command helped.
- **Cause:** only a client's input made it a hang. For anybody else the epoch was closed, with the looping thread in it.
- **Fix:** what nobody else can serve beside is never committed. Others wait for it, and it is a hang once a client does. See [one-deadline.md](../one-deadline.md).
- **Test:** `Requests.ALoopOrADeadlockIsCommittedForNobodysSake`.
