## L. Promised by the documents of 0.4.0

These go beyond what the documents of 0.3.2 promised. A source of "same" is that of the row above.

|id|Promise|Assumes, or except|Source|
|-|-|-|-|
|L1|No reply is released that one host alone holds, or that no disk holds, so a power cut loses none.|Disks keep what they sync; `holding` while no disk works|docs/promises.md: Which faults lose data|
|L2|With the witness lost, the standby mirrors the bridge, and a failure of the primary's disk then costs under 1 s.|Not a standby of 0.3.2, or one that joined after the loss|docs/promises.md: What a fault costs|
|L3|With no sound bridge, any disk takes a witness at once, which moves once it can.|A bridge fails past memory + 2 GiB, and during a stall of 250 ms|docs/architecture.md: Losing the witness|
|L4|A primary without etcd gives way to the mirror of a standby that has restarted.||CHANGELOG.md: 0.4.0|
|L5|A damaged or unreadable witness or bridge is kept, named in `status`, and used within a minute of being mended.|Damage to a log's last write counts as a rollback|docs/operating.md: Damaged files|
|L6|A host scrubs its copies at 8 MiB/s; damage that the scrub, a merge or `verify` finds ends `protected`, and the copy is replaced.|Four times as long while cores are short|docs/formats/witness.md: Scrubbing|
|L7|A witness's disk that was rolled back by 200 ms or more is refused.|The primary's or standby's disk survives, is present, and synced within 65 ms|docs/promises.md: A disk that was rolled back|
|L8|A host deletes a copy only after `delete` or once a newer witness works, and neither uses nor deletes files that it did not make.||docs/operating.md: Damaged files|
|L9|A copy of a running host's data folder is not used.||CHANGELOG.md: 0.4.0|
|L10|A program is checked before it runs, and fetched from another host if damaged; a `record` is rebuilt from etcd.||docs/operating.md: Damaged files|
|L11|`recover --force` takes the most advanced whole copy, with any bridge or mirror, up to the last epoch before damage.|A damaged image or manifest yields nothing|docs/commands.md: recover|
|L12|A folder that `recover --force` could not compare is kept, and named in `status`.|Until it is removed, or the workload deleted|docs/operating.md: Damaged files|
|L13|A failed or interrupted `create` keeps a workload that may have served a client, and shows a failed guest's last 40 lines and refused calls.||docs/commands.md: create and delete|
|L14|A workload is `unprotected` within about 6 s of etcd refusing writes.||docs/promises.md: States|
|L15|A path from the standby to the witness or a gateway that loses large packets, or carries under 5 Mbit/s, ends `protected` in about 4 s.|125 ms more a path over 20; hosts of 0.4; no bursts of 100 KB|same|
|L16|Once `verify` finds that no replica equals the primary, the workload is `unprotected` until the operator chooses, also after a failover.|A replica that differs from two equal copies is replaced|docs/commands.md: verify|
|L17|A late pulse buys 2 s of patience and ends `protected` for as long, so a protected workload never waits them.|A host's stall does not count|docs/slow-or-dead.md: How it sees a queue|
|L18|Of two replicas that return together neither is dropped, and a host that stalled is watched for 400 ms before `protected`.||CHANGELOG.md: 0.4.0; docs/promises.md: What a fault costs|
|L19|A host may restart under another name or address, or with its folder moved.|1.5 s without an answer from the old one|docs/architecture.md: The rules (R13)|
|L20|A daemon that starts before etcd waits for it.|It exits if its name is in use, or etcd refuses it or is untrusted|docs/operating.md: Routine work|
|L21|A member of etcd that comes back as another cluster costs nothing, and a learner is passed over.|`--etcd` lists all members; the learner was only mocked|docs/formats/etcd.md: Stray members|
|L22|One unreadable record fails no command for other workloads, and `recover` rebuilds it.||CHANGELOG.md: 0.4.0|
|L23|A log that nobody reads stops no daemon; lines past 4 MiB are dropped and counted.||same; docs/operating.md: Monitoring|
|L24|A host with under 64 descriptors or 1,024 maps left refuses new copies, logs it, and fires `CcrShortage`.|It ends if its own `malloc` fails|docs/operating.md: Shortages|
|L25|A greedy client delays no other.|Once, when a connection turns costly; a long callback does|docs/promises.md: Limits|
|L26|A client whose machine vanishes is reset after 60 s, and each disconnect is logged.|4 minutes before Linux 6.15, if it had stopped reading|docs/formats/links.md: Clients at a gateway|
|L27|If a gateway's successor fails or hangs, the old process serves on within about 0.5 s.|Same user, `name`, `bind` and `rack`; needs etcd|docs/operating.md: Patching a gateway|
|L28|A drained gateway closes its ports and fails `/health`, but serves its connections.||docs/commands.md: switchover and drain|
|L29|A workload that its timer or a full heap halted can be drained, and stays `down`.|docs/writing-a-guest.md denies it for a full heap|same|
|L30|A callback that crashes twice after a failed `malloc` leaves the workload `down` until `resize`, which keeps its clients.|An input that asks for over twice the heap in use is closed|docs/writing-a-guest.md: A full heap|
|L31|`upgrade` and `resize` leave the old program untouched after a failure, interrupt or timeout, and exit 3 if the change is made but not protected.|ccr 0.4 in hosts and program; room for both sizes|docs/commands.md: upgrade and resize|
|L32|`apply --upgrade` upgrades one workload, then four at a time, and none after a failure.|A `file`'s contents are not compared|docs/commands.md: apply|
|L33|A backup has all that clients were told before it began, never pauses the guest, and replaces its file only when whole.|Needs the witness, and a reader that never stops for a minute|docs/commands.md: backup|
|L34|A crash's event has a backtrace and the client's address, and the host keeps the input.|No backtrace for a hang; the last 64, for a week|docs/operating.md: A guest's bug|
|L35|`ccr logs` outlives a failover.|Less about 100 ms; a restore loses all; a line may repeat|docs/commands.md: events, logs and faults|
|L36|`status` and metrics show waits by stage, the oldest input, and the guest's load, heap and faults; `ccr faults` names the functions.|Guests of 0.4|docs/commands.md: status; events, logs and faults|
|L37|A wait of over 1 s leaves an event and fires `CcrInputWaits`; a heap over 80% full fires `CcrHeapNearlyFull`.||docs/operating.md: Waiting, Alerts|
|L38|`doctor` fails if no workload could be created, advises on etcd's TLS, users and limits, and names a stray member.||CHANGELOG.md: 0.4.0|
|L39|`ccr_now_ns` is the time that hosts agree on, which one wrong clock moves by under 1 s.|UDP passes; a sixteenth slow while ahead|docs/writing-a-guest.md: Callbacks|
|L40|Instrumented stores, `malloc`, `memcpy`, the standard containers and libc's common writers take no page faults.|GCC 12 or Clang 19|docs/writing-a-guest.md: Speed|
|L41|Instrumented, uninstrumented and declared stores mix safely, and another compiler gives a guest that is as safe.|GNU `ld`; globals up to 1.75 GiB|same; docs/writing-a-guest.md: Building|
|L42|Up to 128 pages that a file with `<ccr/uninstrumented.h>` writes in every epoch take no faults.||docs/writing-a-guest.md: Speed|
|L43|Daemons and guests poll only while cores are spare, and epochs go uncompressed only while the link has room or cores are short.||docs/architecture.md: Polling and the tick; docs/compression.md|
|L44|Dense memory goes on huge pages, with no change to the system's settings.|Linux 6.1; 7/8 full|docs/sizing.md: The standby|
|L45|A witness's disk needs no more than twice the image, twice the larger of image and `--log-limit`, another limit, the largest epoch and scratch.|Scratch is up to three times the log being merged|docs/sizing.md: The witness disk|
|L46|The matcher resends what NextExpectedMsgSeqNum shows to be missing, reverses routing fields, and takes 12 decimals of a second.|About 200,000 reports a second in all|docs/matcher.md: Sessions|
|L47|`--reset-at` restarts numbers and history daily and keeps orders; `--allow-user-tags` ignores tags from 5000 up.||docs/matcher.md: ccr-matcher|
|L48|`upgrade` keeps all of the matcher's state, resends under way included.|It refuses fewer `--symbols` or another `--history`|docs/matcher.md: Limits|
|L49|Hosts and gateways of 0.3.2 upgrade one at a time, in any order, and old files, records and guests still work.|Old guests cannot be upgraded or resized|CHANGELOG.md: 0.4.0|
|L50|A failover pauses clients for about 70 ms after a kill, 130 ms in a burst, and 230 ms after silence.|Measured, on one machine|README.md: Figures|
