# A program's environment and time zones

A threaded order server had no way to get a variable, and `TZ=America/New_York` gave UTC without a word, since the guest had no zone files.

## Where the variables go

| Option | Verdict |
|---|---|
| In the `Spec`, beside `argv` | Every record, notary and report would hold the secrets, the read-only secret's too. It needs a new format as well |
| **In the bundle of `--file`** | Chosen. It goes to the primary's host alone, and the variables are then ordinary state. A host of 0.5.0 needs no change |

So `ccr set --env` cannot work, and is refused. On Linux, too, a new variable takes a restart.
A restart keeps the variables, as it keeps files: to drop `TZ` because a command did not repeat it would be the old silent error again. `apply` gives the whole list.

They are set just before the constructors. libc calls `malloc` earlier, but a parked guest must allocate there exactly as the first process did, and it has no bundle. So `MALLOC_CONF` comes too late.

## Where the zones come from

A program may set `TZ` by itself, so all zones must be there.

| Option | Verdict |
|---|---|
| Read the host's files on demand | Two hosts may differ, and the sandbox would need `open` |
| Link them into the guest | No heap, but new rules for summer time would take a new build |
| As ordinary files of `--file` | 600 files take a page each, which is 2.4 MiB of the files' room, and a restart would carry stale ones on |
| **Packed in the heap, each unpacked when a path leads to it** | Chosen. About 1 MiB. A restart brings that day's |

`create` refuses a `TZ` that is neither a zone nor a POSIX rule. A zone is unpacked even when files have no room left, since libc would take UTC.
