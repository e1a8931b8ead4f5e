# The code against the documents that it relies on

Tests meet only a healthy etcd, one kernel and our own FIX client. So the code was read beside the documents of each, looking
for what they allow and the tests never show.

## etcd

Read: the configuration and maintenance guides of 3.6, its changelog (a copy from before the release), `rpctypes/error.go`,
`embed/serve.go`, the maintenance server's `Status`, the comment on `RangeResponse.count`, and etcd's issues 9395, 9888 and 21100.

Debian 12 has 3.4.23. The unit, system, operations and benchmark tests also passed, unchanged, on 3.5.16 from Debian 13 and on 3.5.30 from
Debian unstable, each unpacked with `dpkg -x` and put first in `PATH`. **3.6 was not run**: neither Debian nor conda-forge had it. For that there
is this reading, and `tests/directory/api_test.cpp`, which plays errors in both versions' forms from a scripted member.

| The documents say | The code did | Now |
|---|---|---|
| Over its quota, etcd takes only reads and deletes. Compaction is off by default. | A standby proved that it reached etcd by a read. With the alarm raised, `ccr status` said `protected` though no swap could succeed. | Hosts read the alarm every 10 s, and treat it as etcd being down. In a `ccr up` cluster `unprotected` showed after 12 s, and replies flowed. |
| An election starts every lease afresh. | Events hung on 8-day leases, so one election a week would keep them for ever. | Each day's first event deletes the old ones. |
| "too many requests" is `ResourceExhausted` (HTTP 429), and "not leader" is `FailedPrecondition`. | Neither was tried again. Any `FailedPrecondition` counted as "the lease exists", and any `NotFound` as "it is gone". | Errors are told apart by their text. |
| The JSON gateway can be off. | "HTTP 404" | The message names the setting. |
| 3.6 drops `error` from error bodies. | Read `message` first. | Unchanged, and tested |
| `count` ignores filters; 128 operations a transaction; every flag of `ccr up` and the harness is in 3.6's list. | Agreed | |

For the quota, a trial write in every look-up would have been exact, but it turns each standby's poll into a raft write. Compacting
from ccr would take history from others who share that etcd. A check in `ccr status` alone would have left the metrics wrong.

## Linux

Read: `ioctl_userfaultfd(2)`, `mincore(2)`, `fsync(2)` and the `O_DIRECT` notes of `open(2)`, from man-pages 6.03.

| The documents say | Found |
|---|---|
| A new name is durable only once its folder is synced. | A `--data` folder with several new levels had only the last synced into its parent. Fixed. Segments, manifests and programs were right. |
| A system call cannot write to a protected page. | The manual told authors to avoid it, but whether `uname`, `sysinfo` or `clock_gettime` failed depended on whether the page had been written in that epoch, and few check those calls. They and `gettimeofday` now go through the stack. `sched_getaffinity`, `clock_getres` and a sleep's remainder can still get `EFAULT`. |
| Direct I/O must be aligned, and not run during a `fork`. | Buffers are aligned, and guests start by `posix_spawn`. |
| `mincore` tells residence in RAM, which a swapped page lacks. | It only picks pages to warm or spot-check. Holes are found by `SEEK_DATA`. |
| `DONTWAKE` only without `WP`. `UFFDIO_WRITEPROTECT` may give `EAGAIN`. | The first holds. An `EAGAIN` would end the guest, which restarts from its last epoch. None has been seen, so there is no retry. |

## OpenSSL 3.0

Read: `SSL_CTX_set_psk_use_session_callback`, `SSL_key_update` and `SSL_get_error`. Each call of a PSK callback gives a new session
with key, cipher and version. Keys are updated only after the handshake and between whole writes. The error queue is cleared before
both calls whose result goes to `SSL_get_error`. It is not cleared before a write, where a stale entry could only change the text of
a failure. The page leaves the identity's memory with the caller until the handshake ends, and the code reuses one buffer a thread,
relying on OpenSSL's copying it at once.

## FIX 4.4

Read: the field notes of ExecutionReport and NewOrderSingle as others reproduce them, and QuickFIX 1.15's FIX 4.4 headers. For the
session rules, public copies of two of the standard's texts: volume 2 of FIX 4.4 with the errata of 2003, from message delivery to the start of
Reject, and all 20 scenarios of the session layer's test cases.

A script compared the dictionary with those headers. The fields of all 11 messages and of the header agree, and so do the groups,
except that ours also lets NoUnderlyings hold its two nested groups.

| The standard says | The matcher did | Now |
|---|---|---|
| A report without TimeInForce is of a Day order. | Never sent it, so IOC and FOK orders read as Day. | Sent, also on a rejection, with Price |
| ExecInst, MinQty, MaxFloor and the like restrict how an order trades. | Accepted and ignored them: an all-or-none order could be filled in part. | Rejected, with OrdRejReason 11 |
| A gap fill stands for messages that need not be sent again. | Covered fills that the ring had overwritten, with no sign. | A News follows. Keeping every report would need unbounded memory. |
| A Logout beyond a gap gets a ResendRequest, and is confirmed after the resend. | Confirmed it at once, so orders in the gap waited for the next Logon. | As the standard says, with a limit of 10 s |
| Whoever began a Logout disconnects, and may first ask for a resend (scenario 13). | Closed at once. | Serves resends for 2 s of the 10 that are allowed. A new Logon need not wait for that. |
| A session message that is resent counts only for its number. | Obeyed a resent ResendRequest, TestRequest or Logout. | Skipped |
| When two ResendRequests cross, answer and ask again (scenario 20). | Asked only once, and its gap fill could cover that request. | Asks again |
| An engine should notice an endless loop of resends. | Asked for ever. | Logout after four requests with no progress |

Left as they are: a canceled order keeps its ClOrdID, and a PossResend is recognised only while its order is remembered. Encryption
is optional, and not supported. A known PossResend gets the order's status, as the text on NewOrderSingle asks, and not the silence of test case 19.
Cases 6 and 14m were [mended later](bugs/bug-023-fix-departures.md).

## The manual's own caveats

`ccr-kv` warned that a command which found the heap full might be partly applied. A sorted set could be left with its two indexes
disagreeing. Commands now take their memory first, and a test fails each allocation of each in turn.

`ccr.toml` and a fleet's file were each written again in some 25 ways, as people and editors do. None was misread. Five of each were
refused, naming the line or what was missing.

## What engines in the field need

| Need | Choice |
|---|---|
| NextExpectedMsgSeqNum | As the standard says, so the Logon's own gap gets no ResendRequest. A later message beyond it does, in case the trader fills nothing. |
| 1 to 12 decimals of a second | FIX 4.4 allows only 0 or 3. Taking more harms no one. |
| Routing fields | An order keeps its own, since one session may speak for many firms, and a fill comes long after. They sit in a separate slot, so other orders stay at 192 bytes. |
| A daily reset | Off by default: an engine with no schedule would come back with numbers that the matcher has forgotten. Absent sessions start again when next used, so a reset walks only the connections. |
| Tags from 5000 up | Off by default: FIX leaves them to agreement, and one that is ignored may have been a condition on the order. |
