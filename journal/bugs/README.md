# Bugs

[promises-of-0.5](../promises-of-0.5.md) lists what this version promises. The README has the [open bugs](../../README.md#known-issues). [One suspected loss](../killed-between-epoch-ends.md) was no bug.

Each of these has a page, which says how far it is fixed:

- [1](bug-001-damaged-copy-deleted.md): one flipped bit made a host delete the last copy
- [2](bug-002-unreadable-manifest.md): one failed open lost the witness and its program
- [3](bug-003-copied-folder-wins.md): an operator's copy of a witness's folder took its place
- [4](bug-004-dropped-witness-deleted-early.md): a dropped witness was deleted before its successor was filled
- [5](bug-005-destroys-unasked.md): `delete` and `recover --force` destroyed data unasked
- [6](bug-006-replies-on-memory-alone.md): replies rested on memory alone
- [7](bug-007-damage-stays-protected.md): a running witness's damage went unnoticed
- [8](bug-008-rolled-back-disk.md): a rolled-back witness served an older history
- [9](bug-009-renamed-host-counts-twice.md): a renamed host was primary and witness at once
- [10](bug-010-restored-etcd-late-host.md): after a restore of etcd, a stale copy served while the current one was still booting
- [11](bug-011-restored-etcd-within-2s.md): a copy trusted an etcd that was restored within 2 s of its last contact
- [12](bug-012-fill-lost-with-the-history.md): others' orders wrapped the history, and an absent trader's fill was never sent
- [13](bug-013-damaged-program-runs.md): a stored program with a flipped bit ran
- [14](bug-014-wrong-clock-lasts.md): one wrong reading of the wall clock lasted for ever
- [15](bug-015-next-expected-ignored.md): a Logon with NextExpectedMsgSeqNum was not sent what it had missed
- [16](bug-016-possresend-forgotten.md): an order that was resent with PossResend traded twice once it was forgotten
- [17](bug-017-protected-on-unproven-paths.md): `protected` stood though a failover's paths did not work
- [18](bug-018-protected-while-standby-is-cut.md): `protected` stood for seconds after the standby was cut off
- [19](bug-019-standby-keeps-stopping.md): `protected` stood for a replica whose host kept stopping
- [20](bug-020-gateway-reaches-neither.md): `protected` stood while a gateway reached neither primary nor standby
- [21](bug-021-live-primary-called-down.md): `status` said `down` of a live primary behind a slow link
- [22](bug-022-waits-unreported.md): clients waited for seconds while status said that all was well
- [23](bug-023-fix-departures.md): the matcher departed from FIX 4.4
- [24](bug-024-doctor-passes-bad-setups.md): `doctor` passed set-ups on which `create` fails
- [25](bug-025-unsigned-tombstone.md): one key in etcd destroyed every copy
- [27](bug-027-moved-host-stays-down.md): a witness's host that moved left its workload down
- [28](bug-028-stray-etcd-member.md): hosts followed one wiped member of etcd
- [29](bug-029-timer-halts-for-good.md): a timer that crashed halted its workload for good
- [30](bug-030-unreadable-record.md): one unreadable record failed commands for every workload
- [31](bug-031-host-aborts-short-of-descriptors.md): a host with two spare descriptors aborted
- [32](bug-032-full-heap-closes-innocents.md): a full heap closed innocent sessions one by one
- [33](bug-033-etcd-learner.md): a learner of etcd 3.6 was taken for a final refusal
- [34](bug-034-deaf-as-it-swaps.md): both replicas are cut off just as one takes over
- [35](bug-035-no-gateway-reaches-any-copy.md): nobody was served while no gateway reached any copy
- [36](bug-036-recover-refuses-whole-disks.md): plain `recover` refused after a power cut and the loss of etcd
- [37](bug-037-write-protect-eagain.md): EAGAIN from `UFFDIO_WRITEPROTECT` would have ended the guest
- [38](bug-038-strict-openssl-and-leftover-folder.md): a strict `openssl.cnf` broke every link, and a folder outlives `delete`
- [39](bug-039-greedy-clients.md): one client's flood of large reads delayed the others by up to 28 s
- [40](bug-040-one-workload-takes-descriptors.md): one workload's idle clients took every descriptor of a gateway
- [41](bug-041-vanished-client.md): a client that vanished with output under way was closed after 940 s
- [42](bug-042-failover-in-a-large-epoch.md): a failover in a very large epoch took over a second while `protected`
- [43](bug-043-death-behind-a-queue.md): a primary that died just after a queue cost 2 s more
- [44](bug-044-many-failovers-at-once.md): many workloads that fail over at once, on few cores
- [45](bug-045-queue-at-one-stroke.md): a queue that forms at one stroke passes for a death
- [46](bug-046-replicas-stall-alike.md): two replicas that stalled alike were kept
- [47](bug-047-gateway-unheard-behind-a-jam.md): behind a jam, one gateway's clients went unheard for 5 s
- [48](bug-048-scenarios-fail-on-some-seeds.md): three scenarios failed on 2% to 5% of 200 seeds
- [49](bug-049-documents-disagree.md): the documents disagreed in sixteen places
- [50](bug-050-status-missed-a-folder.md): `ccr status NAME` missed a folder that `ccr status` had just named
- [51](bug-051-directory-test-under-tsan.md): `directory_test` failed under ThreadSanitizer
- [52](bug-052-connection-starves-behind-backlog.md): one connection starved behind a backlog for up to 2.4 s
- [53](bug-053-probes-fill-thin-link.md): probes of paths filled a link of 2 Mbit/s
- [54](bug-054-stolen-cpu.md): timed tests fail when the machine's CPU is stolen
- [55](bug-055-fill-drops-write-protection.md): a standby that was filled while the guest freed memory missed writes as a primary
- [56](bug-056-witness-keeps-freed-bytes.md): a witness that was filled while the guest freed memory kept the old bytes
- [57](bug-057-open-epoch-destroys-copies.md): one endless callback destroyed every copy
- [58](bug-058-crash-after-large-reply.md): a crash after a reply of 300 KiB destroyed both copies in memory
- [59](bug-059-failed-create-deletes-replies.md): a failed `create` deleted a workload that had confirmed replies
- [60](bug-060-recover-deposes-healthy.md): `recover` deposed a healthy primary that only it could not reach
- [61](bug-061-drain-ignores-bridge.md): `drain` called a host empty while it had a lapsed witness
- [62](bug-062-force-deposes-holding-primary.md): `recover --force` destroyed the only copy
- [63](bug-063-apply-replaces-lost.md): after etcd was lost, `apply` served an empty workload under the same name
- [64](bug-064-spare-deleted-while-down.md): an old copy deleted itself while its workload was down
- [65](bug-065-program-deleted-while-reopening.md): every host deleted the program while a full witness reopened
- [66](bug-066-read-error-deletes-copy.md): one passing EIO deleted the last copy
- [67](bug-067-kv-wedged-when-full.md): a full ccr-kv refused every command for good
- [68](bug-068-resend-on-a-full-heap.md): with a full heap, a ResendRequest got a Logout and no fills
- [69](bug-069-news-gap-filled.md): the News that warned of lost reports was itself gap-filled
- [70](bug-070-held-reports-too-old.md): engines rejected reports that were held for two minutes, and never got them again
- [71](bug-071-torn-epoch-resumed.md): a standby that had failed on a damaged spill became primary on half an epoch
- [72](bug-072-spill-unchecked.md): after a failed write-back, a client got bytes that the guest never sent
- [73](bug-073-fiber-stack-corrupts-checkpoint.md): a large `realloc` on a fiber's stack made replicas differ
- [74](bug-074-large-constants-overwritten.md): with `-mcmodel=medium`, large constants read as garbage
- [75](bug-075-restore-serves-deleted.md): after a restore of etcd, a deleted workload answered its namesake's clients
- [76](bug-076-recover-gives-port-away.md): `recover --all --force` gave a live workload's port to a deleted one
- [77](bug-077-possresend-after-replace.md): a replaced order that was resent with PossResend traded twice
- [78](bug-078-replace-keeps-account.md): a replace with a new Account was confirmed, and its fills went to the old one
- [79](bug-079-duplicate-says-order-is-dead.md): the refusal of a duplicate ClOrdID reported the live order as Rejected
- [80](bug-080-ignored-order-terms.md): orders traded despite their ExpireTime, StopPx or PriceType
- [81](bug-081-heap-stays-full.md): once the heap had been full, most symbols rejected orders for good
- [82](bug-082-killed-gateway-closes-cleanly.md): a killed gateway gave an orderly end of file in the middle of a reply
- [83](bug-083-half-close-loses-tail.md): a client that half-closed and read late lost the end of its reply
- [84](bug-084-kv-inline-escapes.md): an inline SET with backslashes stored other bytes
- [85](bug-085-kv-overwritten-values-kept.md): overwritten values kept their memory
- [86](bug-086-kv-numbers.md): ZADD, ZPOPMIN and INCR read or wrote numbers unlike Redis
- [87](bug-087-retired-secret-returns.md): an emptied secret file brought the retired secret back
- [88](bug-088-foreign-next-secret.md): another user's `.next` file was taken as the secret
- [89](bug-089-kv-rehash.md): in ccr-kv: a growing hash table froze the guest for seconds
- [89](bug-089-rehash-counts-as-hang.md): in the runtime: a sound rehash counted as a hang
- [90](bug-090-endless-send.md): an endless `ccr_send` filled its host's disk, and then its memory
- [91](bug-091-calloc-after-free-hangs.md): `calloc` of a large block just freed counted as a hang
- [92](bug-092-own-spare-blocks-standby.md): a workload's own dropped copy kept its new standby out
- [93](bug-093-own-spare-blocks-witness.md): a workload's own dropped witness kept its new witness out
- [94](bug-094-deposed-copy-blocks-restore.md): a deposed copy held the only room for a restore
- [95](bug-095-slow-restore-never-ends.md): a restore from a slow disk started again for ever
- [96](bug-096-restore-needs-scratch.md): a witness with too little free disk could never restore
- [97](bug-097-full-last-witness-never-rejoins.md): the last witness never rejoined after its disk had been full
- [98](bug-098-restore-waits-on-stalled-host.md): an idle host's stalled disk held a restore up for 30 minutes
- [99](bug-099-dead-disk-no-replicas.md): a primary whose disk had died could place no replica
- [100](bug-100-long-epochs-never-resync.md): with epochs of 5 s no new replica was made
- [101](bug-101-crashes-cancel-resync.md): a client that retried a crashing request cancelled every resync
- [102](bug-102-slow-etcd-never-fails-over.md): with etcd answering in 1.3 s, no failover ever came
- [103](bug-103-etcd-name-lookup.md): a silent name server delayed a failover
- [104](bug-104-crash-loop-fills-etcd.md): one client's crashing requests filled etcd
- [105](bug-105-lone-primary-floods-etcd.md): a primary with no replicas wrote three events a second
- [106](bug-106-recover-misses-recreated.md): after a restore of etcd, `recover` found no copy of a re-created workload
- [107](bug-107-many-closes-count-as-hang.md): a dead gateway's closes counted as one hung callback
- [108](bug-108-close-crash-loop.md): a fatal `ccr_on_close` and a dead gateway crashed the guest for ever
- [109](bug-109-slow-timer-crash-never-halts.md): a timer that waited for the link and then crashed never halted
- [110](bug-110-slow-link-to-gateway.md): at 2 Mbit/s to the gateways a reply of 1 MiB never arrived
- [111](bug-111-slow-link-from-gateway.md): at 1 Mbit/s from the gateway a large request never arrived
- [112](bug-112-new-clients-starve.md): busy senders kept any new client from being accepted
- [113](bug-113-departed-clients.md): clients that left a workload that is down used up the gateway's descriptors
- [114](bug-114-urgent-byte.md): input behind a TCP urgent byte was never read
- [115](bug-115-long-message-locks-out.md): one message over 4,096 bytes locked its session out for good
- [116](bug-116-few-logons-on-a-full-heap.md): with a full heap, most traders could not log on to cancel
- [117](bug-117-stale-vdso-after-failover.md): `dlopen` and `dl_iterate_phdr` crashed after any failover
- [118](bug-118-unlimited-stack-crashes-allowed-calls.md): on a host with an unlimited stack, `usleep` crashed the guest
- [119](bug-119-lto-breaks-exceptions.md): with `-flto` and `fesetround`, every `throw` crashed
- [120](bug-120-allowed-ids-and-clocks-crash.md): `getppid` and `times`, which the manual allows, ended the guest
- [121](bug-121-standby-backlog.md): a standby that was far behind in applying was `protected`
- [122](bug-122-idle-witness-dead-disk.md): an idle workload stayed `protected` with a dead witness disk
- [123](bug-123-late-swap-resets-clients.md): a late answer from etcd to a switchover reset every client
- [124](bug-124-reset-link-drops-clients.md): 2.5 s of TCP resets dropped a live gateway's clients
- [125](bug-125-crashes-keep-dead-gateway.md): crashes kept a dead gateway's sessions open
- [126](bug-126-system-authorities-slow.md): with the system's authorities, eight workloads failed over in 2 s
- [127](bug-127-renewed-authority-missed.md): daemons missed a renewed `--etcd-ca`
- [128](bug-128-full-disk-destroys-standby.md): a full disk and one large epoch destroyed a standby
- [129](bug-129-delete-still-serves.md): `delete` succeeded while the workload went on confirming writes
- [130](bug-130-drain-overbooks.md): `drain` moved three primaries with room for one standby
- [131](bug-131-drain-misses-starting.md): `drain` called a host empty while a primary started there
- [132](bug-132-doctor-passes-noexec.md): `doctor` passed a `noexec` data folder
- [133](bug-133-crash-keeps-spare-copies.md): after a crash, dropped copies were never freed
- [134](bug-134-gateway-keeps-memory.md): a gateway kept 2.3 GiB after its slow clients had left
- [135](bug-135-idle-connections-block-health.md): twelve idle connections delayed `/health` by 15 s
- [136](bug-136-two-gateways-one-name.md): two gateways with one name both ran
- [137](bug-137-empty-heap-refuses-malloc.md): an emptied heap of 256 MiB gave at most 135
- [138](bug-138-primary-keeps-freed-memory.md): the primary kept 77 MiB with nothing allocated
- [139](bug-139-last-log-lines-lost.md): the lines that explained a crash were missing from the log
- [140](bug-140-overflow-reported-as-mmap.md): a buffer overflow was reported as a refused `mmap`
- [141](bug-141-aligned-global-cannot-start.md): a global aligned to 64 KiB failed `create` with "Bad address"
- [142](bug-142-reader-behind-is-unheard.md): a trader that was reading a long resend could not cancel
- [143](bug-143-hung-successor-holds-sockets.md): after a take-over that hung, the old gateway could close nothing
- [144](bug-144-send-error-closes-cleanly.md): output that the kernel refused ended in an orderly close
- [145](bug-145-drain-resets-waiting-clients.md): draining a gateway reset clients that waited behind a full window
- [146](bug-146-new-guest-on-old-host.md): in a rolling upgrade, a host of 0.3.2 undid a new guest's crash with garbage
- [147](bug-147-failed-restore-stays.md): a failed `create --from` left its workload running
- [148](bug-148-backup-fails-when-halted.md): `backup` failed on a workload that a restore of etcd had halted
- [149](bug-149-upgrade-denied-but-done.md): an interrupted upgrade to the same program was denied, though it was made
- [150](bug-150-upgrade-lands-after-failure.md): an upgrade took place after its command had reported a failure
- [151](bug-151-halted-cannot-resize.md): a halted workload whose primary was destroyed could not be resized
- [152](bug-152-reset-replays-orders.md): after the daily reset, an engine that kept its numbers had its orders traded again
- [153](bug-153-matcher-timer-never-set-again.md): after `--cancel-timer`, the matcher never set its timer again
- [154](bug-154-force-runs-rehearsal.md): `recover --force` went on from the copy of a rehearsed upgrade
- [155](bug-155-load-output-lost.md): what `ccr_on_save` and `ccr_on_load` printed was thrown away
- [156](bug-156-switchover-loses-log-lines.md): a switchover lost the guest's last lines from `ccr logs`
- [157](bug-157-daily-reset-drops-fill.md): `--reset-at` dropped a fill that had gone to a dead gateway
- [158](bug-158-reject-into-closed-connection.md): a paused engine rejected a fill into a closed connection, and never got it again
- [159](bug-159-spop-not-random.md): SPOP drew a set of the numbers 1 to N in order
- [160](bug-160-full-kv-refuses-many-keys.md): a full `ccr-kv` refused a DEL of 4,096 short keys
- [161](bug-161-late-witness-name-taken.md): after etcd was lost, `apply` took the name of a workload whose witness booted late
- [162](bug-162-backup-of-old-witness.md): `backup` read a superseded witness after a restore of etcd
- [163](bug-163-upgrade-lands-after-denial.md): an upgrade whose swap was unanswered was denied, and then took place
- [164](bug-164-stale-answer-is-company.md): a standby that reached no host deposed a live primary
- [165](bug-165-heir-misses-its-record.md): a primary's death just after an upgrade cost 1.4 s
- [166](bug-166-many-rejects-lose-fills.md): of 100,000 fills that an engine rejected as too old, 98% never came again
- [167](bug-167-daily-reset-drops-resent-fill.md): `--reset-at` dropped an old fill whose resend had not been read
- [168](bug-168-stale-last-record.md): plain `recover` trusts the last record on a disk that had stopped
- [169](bug-169-delete-of-cut-off-hosts.md): `delete` succeeded while a workload that was cut off went on serving
- [170](bug-170-restore-hidden-by-health-checks.md): health checks hid a restore of a young etcd
- [171](bug-171-drained-gateway-false-alert.md): a gateway that was restarted while drained fired `CcrGatewayCutOff`
- [172](bug-172-qsort-overflows-fiber-stack.md): `qsort` overflowed a fiber's stack
- [173](bug-173-force-after-lost-etcd.md): with etcd lost too, `recover --force` destroyed a primary inside a large epoch
- [174](bug-174-slow-etcd-writes.md): `protected` stood while only etcd's writes were slow
- [175](bug-175-gateway-run-twice.md): a gateway's command could be run twice, and `ccr drain` then said that it could be stopped
- [176](bug-176-idle-connections-keep-out-health.md): 32 idle connections from one address, or 96 from several, kept out `/health`
- [177](bug-177-take-over-behind-slow-readers.md): a take-over paused all clients for as long as it took to copy what some had not read
- [178](bug-178-latest-done-order-forgotten.md): the latest done order was forgotten when older orders' fills were freed
- [179](bug-179-successor-short-of-files.md): a successor with room only for the inherited sockets took over, and served nobody
- [180](bug-180-absent-fill-lacks-route.md): a fill made while its trader was away lacked the Logon's routing fields
- [181](bug-181-halted-switchover-hangs.md): a switchover of a drained, halted workload did not return
- [182](bug-182-halted-without-witness-no-backup.md): a halted workload that had lost its witness could never be backed up
- [184](bug-184-blip-floods-gateway-link.md): one blip had a slow gateway's output sent again and again
- [185](bug-185-witness-in-the-standbys-way.md): a witness stayed on the only host that could take the standby
- [186](bug-186-small-sparse-tables.md): `calloc` of many sparse tables under 1 MiB counted as a hang
- [187](bug-187-connections-keep-their-memory.md): a burst of connections took the matcher's heap for good
- [188](bug-188-wiped-host-looks-deleted.md): `recover` called a live workload deleted, and advised destroying it
- [189](bug-189-drain-settles-dispute.md): `drain` chose between copies that differ
- [190](bug-190-failed-spawn-destroys-image.md): a guest that could not start cost its copy the image
- [191](bug-191-check-keeps-merged-log.md): the check of a reopened witness kept its whole log
- [192](bug-192-broken-witnesses-count-as-resyncs.md): four failed witnesses made their host refuse standbys
- [193](bug-193-guest-thaws-beside-saver.md): a guest ran again while an upgrade's saver still mapped its image
- [194](bug-194-large-reply-destroys-full-standby.md): a large reply destroyed a standby that had no memory and no disk to spare
- [195](bug-195-bridge-on-a-rehearsal.md): `recover --force` laid a bridge on the copy of a rehearsal, and destroyed it
- [196](bug-196-verify-fails-at-a-crash.md): `verify` failed when the guest crashed under it
- [197](bug-197-kills-blame-the-innocent.md): two kills of a guest from outside closed an innocent connection
- [198](bug-198-poison-evicted.md): the 65th crashing connection could bring back the first
- [199](bug-199-renamed-host-vouches-for-itself.md): a renamed host vouched for its own rolled-back bridge
- [200](bug-200-returned-hosts-cannot-vouch.md): hosts that returned with a new name and address could not vouch for a witness
- [201](bug-201-delete-behind-rejecting-firewall.md): `delete` took a firewall's reset for a stopped host
- [202](bug-202-endless-send-crash-loop.md): an endless `ccr_send` crashed its guest term after term
- [203](bug-203-close-blamed-at-first-crash.md): a connection lost its `ccr_on_close` at its first crash
- [204](bug-204-crash-storm-starves-far-gateway.md): while clients kept crashing the guest, a distant gateway got no reply
- [205](bug-205-text-file-busy.md): a guest failed to start with "Text file busy"
- [206](bug-206-hidden-reject-of-other-reports.md): a report whose Reject was lost never came again, and no News said so
- [207](bug-207-reset-flag-replays-orders.md): after ResetSeqNumFlag, an engine with the older numbers had its orders traded again
- [208](bug-208-reset-amid-connection-loses-fill.md): a reset amid a connection freed a fill that it had never carried
- [209](bug-209-returning-primary-resets-clients.md): a primary that came back from a cut reset the clients of healthy gateways
- [210](bug-210-dropped-standby-vouches.md): a dropped standby at the primary's old address vouched for a rolled-back witness
- [211](bug-211-force-takes-unfinished-fill.md): `recover --force` chose a witness whose log ended before its fill
- [212](bug-212-cancel-timer-ignored.md): `recover --cancel-timer` was ignored once etcd had lost the record
- [213](bug-213-failed-upgrade-bars-another.md): an upgrade that failed before it began ended one that was running
- [214](bug-214-full-lapsed-witness.md): a lapsed witness with a full disk could not take its bridge
- [215](bug-215-dies-outside-callbacks.md): a guest that died outside its callbacks was restarted for ever
- [216](bug-216-distant-gateway-never-served.md): a gateway 300 ms from the hosts was never served
- [217](bug-217-rejected-secret-changes-etcd.md): `drain GATEWAY`, `upgrade` and `resize` changed etcd with a secret that the hosts reject
- [218](bug-218-backup-replaces-link.md): `backup` replaced a symbolic link, and left its file stale
- [219](bug-219-full-witness-stays-protected.md): a quiet witness on a full disk stayed `protected`, and failed with the primary
- [220](bug-220-delete-trusts-restored-record.md): `delete` trusted a restored etcd's old record, and succeeded while the workload served
- [221](bug-221-backup-of-deleted-namesake.md): after etcd was restored, `backup` read a deleted workload of the same name
- [222](bug-222-crash-alert-missed.md): `CcrGuestCrashed` missed a timer's halt, and a crash before the first sample
- [223](bug-223-late-receipt-frees-unread-fills.md): an engine that was behind in reading lost fills, and was told that none was lost
- [224](bug-224-reset-never-catches-up.md): an engine that reset at each Logon never got through a long backlog of fills
- [225](bug-225-receipt-that-proved-nothing.md): a receipt freed fills that its engine had never taken
- [226](bug-226-resend-overtakes-its-original.md): an order traded twice when its PossResend copy arrived first
- [227](bug-227-first-crash-blamed.md): resent input was blamed at its first crash
- [228](bug-228-no-health-without-etcd.md): a host that started while etcd was down served neither `/health` nor metrics
- [229](bug-229-wrong-settings-restart.md): settings that could never work exited with 1, so the units restarted for ever
- [230](bug-230-unlistable-parent.md): a host would not start if it could not list its data folder's parent, though `doctor` passed
- [231](bug-231-wildcard-spellings.md): `--listen 0:7000` and `[::0]:7000` were advertised to others, and `--roles` refused a space
- [232](bug-232-package-lacks-readme.md): the package lacked the README and the changelog, to which its manual sends readers
- [233](bug-233-switchover-of-halted.md): `switchover` of a halted workload said that its primary's host was not its primary
- [234](bug-234-backup-of-disputed.md): `backup` did not say that `verify` had found the copies to differ
- [235](bug-235-walk-of-all-kept-fills.md): one message made the matcher go through all of a session's kept fills
- [236](bug-236-former-names-dropped-early.md): ClOrdIDs that a replace had ended were forgotten too early
- [237](bug-237-late-witness-deleted.md): after a plain `recover`, the only witness with later replies was deleted as it returned
- [238](bug-238-unreached-standby-stays.md): a standby that no gateway reached was never moved
- [239](bug-239-large-reply-stalls-copies.md): one large reply stalled a healthy standby until it was dropped
- [240](bug-240-guest-frozen-after-upgrade.md): a guest could stay frozen after a failed upgrade
- [241](bug-241-delete-stale-record.md): `delete` could succeed on the word of hosts that the workload had left while it waited
- [242](bug-242-delete-by-id-message.md): `delete ID` said that the name was deleted, while a namesake lived on
- [243](bug-243-recover-refuses-bridged-primary.md): after etcd was lost, plain `recover` refused a running primary with a bridge and no standby
- [244](bug-244-witness-without-inodes.md): a witness whose disk had no inodes left stayed `protected`
- [245](bug-245-thawed-gateway-unlisted.md): `drain` overlooked a gateway that lost its name while frozen
- [246](bug-246-silent-trader-fills-the-heap.md): one trader that gave no receipts filled the heap, and everybody's orders were refused
- [247](bug-247-slot-changes-between-crashes.md): a new gateway's input could crash the guest three times, not two
- [248](bug-248-reject-out-of-order.md): a report that was rejected as too old after a later one never came again
- [249](bug-249-bridge-amid-epoch.md): a full lapsed witness kept the workload down if its bridge held no epoch's end
- [250](bug-250-tried-hosts-never-retried.md): the search for a host that gateways reach never tried one twice
- [251](bug-251-long-callbacks-never-move-back.md): a guest with regular long callbacks never moved back
- [252](bug-252-note-never-retried.md): a note that a full disk had refused was never written again
- [253](bug-253-rack-cut-resets-clients.md): a primary that was cut off with a replica reset healthy gateways' clients
- [254](bug-254-upgrade-settles-dispute.md): `resize` and `upgrade` chose between copies that differ
- [255](bug-255-delete-trusts-old-note.md): after etcd's loss, `delete` succeeded on one host's old note
- [256](bug-256-delete-picks-namesake.md): `delete NAME` took an earlier namesake whose leftover had objected
- [257](bug-257-outreach-settles-dispute.md): the move of an unreached standby chose between copies that differ
- [258](bug-258-recover-hides-bridge.md): `recover` did not name a bridge that it passed over
- [259](bug-259-more-hopeless-settings.md): four more settings that could never work did not exit with 2
- [260](bug-260-heir-unknown-to-recover.md): plain `recover` trusted the old record after a bridge had replaced its full witness
- [261](bug-261-memfd-noexec.md): a program in memory could not run under `vm.memfd_noexec=1`
- [262](bug-262-retired-as-the-primary-gives-way.md): after a queue, a primary reset its gateways' clients just as it gave way
- [263](bug-263-far-primary-holds-for-ever.md): a primary that was too far from its replicas held output for ever
- [264](bug-264-room-taken-ahead.md): the room that the matcher took ahead never served logons again
- [265](bug-265-backup-misses-dispute.md): `backup` did not warn of a difference that a restored etcd had forgotten
- [266](bug-266-verify-without-standby.md): a `verify` without the standby let `switchover` keep the primary's state
- [267](bug-267-move-back-reruns-callback.md): the move back ran a long callback again
- [268](bug-268-upgrade-misses-late-verify.md): an upgrade missed a `verify` that ended just as it began
- [269](bug-269-heir-after-recover.md): 260 remained if a plain `recover` had made the bridge's record
- [270](bug-270-late-heir-erases-note.md): a slow copy of a witness removed a later copy's note
- [271](bug-271-matcher-upgrade-needs-history.md): a small matcher's upgrade failed unless `--history` was repeated
- [272](bug-272-live-standby-hides-note.md): plain `recover` refused a live standby whose mirror was the bridge
- [273](bug-273-end-of-alarm-shows-late.md): a failover waited up to 2 s too long after etcd's alarm was disarmed
- [274](bug-274-perror-ends-a-guest.md): `perror`, or `readsome` on a `--file`, ended a guest
- [275](bug-275-upgrade-gives-books-pages.md): a full matcher needed more heap after an upgrade than before
- [276](bug-276-ports-that-cannot-work.md): two ports that can never work were taken for passing faults
- [277](bug-277-failed-check-leaves-witness.md): a failed running check left the witness unreadable
- [278](bug-278-standby-moves-back-out-of-reach.md): a standby kept moving back to a host that a gateway cannot reach
- [279](bug-279-holding-while-replies-flow.md): status said `holding` while replies flowed
- [280](bug-280-status-omits-failed-copy.md): status omitted why a lapsed witness could not be copied
- [281](bug-281-new-witness-outvotes-standby.md): a new witness outvoted the last good copy
- [282](bug-282-upgrade-beats-unrecorded-dispute.md): an upgrade settled a difference that etcd had not recorded yet
- [283](bug-283-replacement-beats-unrecorded-dispute.md): a replacement beat an unrecorded dispute
- [284](bug-284-power-cut-and-one-disk.md): a power cut and one dead disk lost the workload
- [285](bug-285-recover-misses-heir.md): plain `recover` trusted a cut-off primary whose inherited bridge had gone on without it
- [286](bug-286-recover-drops-recovered-side.md): plain `recover` chose the longer of two histories that had both answered clients
- [287](bug-287-delete-beside-damaged-record.md): after etcd's loss, `delete` succeeded on the word of a witness that had lost its record
- [288](bug-288-reused-ids.md): a restored guest gave out old ids again
- [289](bug-289-refused-transaction.md): ccr-kv applied a transaction that it had refused
- [290](bug-290-own-libc-function.md): a guest's own snprintf was replaced in silence
- [291](bug-291-etcd-retry-storm.md): with TLS, retries kept a stalled etcd down
- [292](bug-292-hello-refused.md): node-redis could not connect to ccr-kv
- [293](bug-293-meson.md): Meson could not link a guest
- [294](bug-294-lld.md): lld made a guest that crashed
- [295](bug-295-response-file.md): a response file made a guest slow
- [296](bug-296-fortified-percent-n.md): a correct guest aborted under _FORTIFY_SOURCE=2
- [297](bug-297-status-misses-unlisted-primary.md): `status` said `down` while replies flowed
- [298](bug-298-deleted-workload-stays-down.md): a workload that had moved and was deleted showed as `down` for good
- [299](bug-299-apply-passes-dead-workload.md): `apply` succeeded though a workload was only a record
- [300](bug-300-drain-leaves-no-quorum.md): a drained host was still needed for a failover
- [301](bug-301-forced-recovery-forgotten.md): hosts that missed a forced recovery can go on without it
- [302](bug-302-slow-power-cut.md): a power cut that took its time, and one dead disk, lost replies
- [310](bug-310-laggard-rejoins-with-a-backlog.md): replies waited for a laggard that could take no entry
- [311](bug-311-guest-outruns-a-laggard.md): a guest outruns a replica that stepped aside as its link collapsed
- [320](bug-320-verify-after-verify.md): `verify` failed because the last one was not yet tidied away
- [330](bug-330-damaged-size-stalls-link.md): one changed bit left a gateway's clients waiting, under `protected`
- [331](bug-331-pool-outgrows-cgroup.md): spare buffers outgrew a container, and Linux killed the daemon
- [360](bug-360-many-hosts-after-a-stall.md): hundreds of hosts were slow to regain a stalled etcd
- [370](bug-370-avx-turned-off.md): SIGILL where AVX is listed, but turned off
- [380](bug-380-excuse-outlasts-its-cause.md): replies stayed on one disk after a short stall
- [381](bug-381-status-of-two-moments.md): `protected` beside a lagging witness
- [382](bug-382-lost-forced-record.md): a gateway did not put back a forced record that etcd had lost
- [383](bug-383-first-message-loses-fields.md): a link's first messages lost their new fields
- [384](bug-384-image-ahead-of-its-log.md): an image could be ahead of its own log
- [385](bug-385-force-prefers-newer-settings.md): after `ccr set`, a forced recovery could choose a shorter copy
- [390](bug-390-sound-witness-steps-aside.md): a sound witness steps aside on a full machine
- [410](bug-410-successors-silent-gap.md): a successor's first replies were missing from a trail that passed for whole
- [430](bug-430-host-settles-a-dispute.md): a host chose between copies that differ
- [431](bug-431-machine-stops-receiving-first.md): a machine that stops receiving first passes for a slow link
- [440](bug-440-reset-reads-as-an-end.md): a server's reset reached its peer as an orderly end
- [441](bug-441-slash-follows-a-link.md): `rmdir("link/")` removed the link's target
- [450](bug-450-create-leaves-a-bare-record.md): a create that etcd cut short could not be repeated
- [451](bug-451-take-over-trusts-a-stale-listing.md): a gateway's take-over trusted a stale listing
- [452](bug-452-cpu-feature-lost.md): no host would run a workload once all had lost a CPU feature
- [453](bug-453-checks-pass-while-clients-hang.md): every check passed while a gateway's clients hung
- [460](bug-460-stale-archive-lag.md): an archive's lag is as old as its archiver's last report
- [470](bug-470-stopgap-logs-delay-a-start.md): a host reads all its stopgap logs before it listens
- [490](bug-490-claim-in-a-pruned-place.md): a late claim won where `--keep` had removed the winner's
- [491](bug-491-claims-given-back-for-ever.md): a take-over could give claims back for ever
- [492](bug-492-take-over-leaves-only-a-record.md): a take-over that had left only a record could not be run again
- [550](bug-550-upgrade-script-stops.md): the manual's upgrade stopped at the first host
- [551](bug-551-mistyped-url-is-a-folder.md): a mistyped URL kept the archive on the archiver's own disk
- [552](bug-552-avx512-after-a-waiver.md): ccr's own code used AVX-512 after it had been waived
- [600](bug-600-one-disk-after-notaries.md): a workload that had just got its notaries released replies from one disk
- [601](bug-601-descriptors-pass-for-dead-disk.md): a host with no descriptors left passed for a failed disk
- [602](bug-602-witness-goes-on-unseen.md): in mid-upgrade, two frozen hosts served an older history
- [603](bug-603-dry-run-promises-no-loss.md): force lost replies that its dry run called safe, on a full disk
- [604](bug-604-long-stopgap-cannot-be-recovered.md): stopgap logs longer than the witness's disk could never be used
- [605](bug-605-old-copy-deleted-despite-room.md): a witness's old copy was deleted before its successor was whole
- [606](bug-606-both-witnesses-on-one-disk.md): both witnesses can lie on one disk
- [607](bug-607-gateway-forgets-after-take-over.md): a gateway that got its folder by a take-over forgot a forced recovery
- [609](bug-609-recover-loses-behind-a-cut-link.md): force lost replies that its dry run called safe, behind a cut link
- [610](bug-610-failed-open-deletes-second-copy.md): one failed read made a host delete a copy that the stopgap logs needed
- [611](bug-611-force-beside-cut-off-primary.md): force started a primary beside one that still served
- [612](bug-612-force-deletes-unseen-stopgap-log.md): a host that missed a forced recovery deleted its stopgap log
- [613](bug-613-stalled-disk-hides-a-rollback.md): in mid-upgrade, a stalled disk hid a witness's rollback
- [614](bug-614-one-disk-for-good-after-upgrade.md): with no room for a second witness, an upgraded workload rested on one disk for good
- [615](bug-615-flipped-bit-replaces-good-replicas.md): a flipped bit on the primary replaces sound replicas
- [616](bug-616-apply-outruns-hosts-after-etcd-loss.md): apply made an empty workload before its hosts were listed again
- [617](bug-617-planned-move-settles-dispute.md): a planned move chose between copies that differ
- [618](bug-618-reload-overwrites-sound-standby.md): a reload overwrote the sound standby
- [619](bug-619-dry-run-trusts-a-stale-note.md): the dry run bounded the loss by a note of any age
- [621](bug-621-old-gateway-passes-checks.md): a gateway of 0.4.0 served nobody, and passed every check
- [622](bug-622-right-disk-back-does-not-help.md): putting the right disk back did not end a halt for a rollback
- [623](bug-623-failed-assertion-is-not-undone.md): one failed assertion halted a server for good
- [624](bug-624-full-heap-loses-all-memory.md): a server that reported its full heap could not be resized
- [625](bug-625-restart-drops-what-it-would-not-save.md): a restart dropped the memory that it had refused to save
- [626](bug-626-lc-puts-calloc-outside-the-image.md): with `-lc`, a guest's `calloc` gave memory outside its image
- [627](bug-627-own-malloc-is-not-state.md): a guest with callbacks and jemalloc lost its heap at the first failover
- [628](bug-628-preempted-store-is-lost.md): a preempted thread could make a store that no replica got
- [629](bug-629-small-file-differences.md): six calls on files and sockets answered otherwise than on Linux
- [630](bug-630-callbacks-in-a-library-are-dropped.md): callbacks in a static library were left out
- [631](bug-631-constructors-dial-reuses-an-id.md): in an upgrade, a constructor's dial got the id of an open connection
- [632](bug-632-library-constructors-run-late.md): a shared library's constructors ran after the program's
- [633](bug-633-links-another-version-of-a-library.md): a program and its guest were linked with different versions of a library
- [634](bug-634-meson-leaves-old-code-inside.md): a rebuilt shared library left old code in the guest
- [635](bug-635-own-clock-function-moves-ccr-now.md): the runtime read the time through a guest's own `clock_gettime`
- [636](bug-636-upgrade-in-place-overwrites-argv.md): an upgrade in place overwrote the old `argv`
- [637](bug-637-childs-append-is-torn.md): a child's append had its parent's lines inside
- [638](bug-638-preemption-overruns-small-stack.md): a preemption overwrote the data below a small stack
- [639](bug-639-small-silent-differences.md): seven calls answered otherwise than on Linux
- [640](bug-640-private-mapping-is-stale.md): a private mapping never showed later writes to its file
- [641](bug-641-restart-keeps-removed-files.md): a restart kept files that had been removed from a folder of `--file`
- [642](bug-642-early-code-reaches-the-host.md): an ifunc resolver could read and write its host's files
- [643](bug-643-sendfile-goes-to-next-client.md): a waiting `sendfile` went on to the next client
- [644](bug-644-clients-reach-the-admin-port.md): clients were given a server's admin port
- [645](bug-645-nested-function-crashes.md): a GNU C nested function crashed its guest
- [646](bug-646-sorted-sections-break-exceptions.md): `--sort-section=alignment` broke a guest's exceptions
- [647](bug-647-upgrade-loses-the-exception-pool.md): an upgrade in place could lose libstdc++'s pool for exceptions
- [648](bug-648-childs-timed-wait-crashes.md): a child's timed wait aborted it
- [649](bug-649-cancelled-getline-aborts.md): cancelling a thread in `std::getline` aborted the server
- [650](bug-650-full-heap-ends-careful-server.md): a server that coped with its full heap was ended by the layer's own need
- [651](bug-651-dlopen-crashes.md): a failing `dlopen` crashed after a failover
- [652](bug-652-getenv-crashes-after-failover.md): `getenv` crashed after a failover
- [653](bug-653-backtrace-crashes-after-failover.md): `backtrace` crashed a server after a failover
- [654](bug-654-calloc-loop-starves-all.md): a loop of `calloc` starved all clients
- [655](bug-655-hung-server-passes-every-check.md): a server in an endless loop stayed `protected`
- [656](bug-656-mapped-file-blocks-restart.md): a server with a mapped file could not restart in the same memory
- [657](bug-657-own-pid-file-blocks-restart.md): a server found itself running in its old pid file
- [658](bug-658-resize-in-place-copies-all-globals.md): a resize in place paused clients in proportion to the globals
- [659](bug-659-room-for-globals-is-half.md): a guest had under 16 MiB of its promised 32 for globals
- [660](bug-660-small-silent-differences.md): four calls of libc failed in a workload, and nothing said so
- [661](bug-661-upgrades-cut-up-the-heap.md): an upgrade in place split the heap's free memory for good
- [662](bug-662-wrapped-malloc-cannot-start.md): a server linked with `--wrap=malloc` could not start
- [663](bug-663-fork-fails-with-ample-memory.md): `fork` failed with six times the data as memory
- [664](bug-664-rehearsal-passes-what-cannot-load.md): a rehearsal passed a program that could not load the old one's file
- [665](bug-665-unmapped-file-keeps-its-memory.md): a file kept all the memory of its mapping
- [666](bug-666-credentials-mark-locks-out-trader.md): a byte order mark locked out the first trader
- [667](bug-667-large-disconnect-leaves-orders-live.md): a large session's orders outlived its disconnect
- [668](bug-668-volume-limit-is-ignored.md): some of an order's instructions were ignored
- [669](bug-669-clients-addresses-are-wrong.md): every client of IPv6 was 0.0.0.0 to a server on IPv4
- [670](bug-670-crash-looks-like-clean-close.md): a crash looked like an orderly close
- [671](bug-671-dial-goes-to-old-address.md): a dial went to a name's old address
- [672](bug-672-orders-trade-after-site-power-cut.md): a restored guest took input before it heard of dead connections
- [673](bug-673-thawed-gateway-makes-dead-dial.md): a thawed gateway sent a failed dial's data
- [674](bug-674-logon-inside-session-needs-no-password.md): a Logon amid a session needed no Password
- [675](bug-675-reader-sees-guests-log.md): an event quoted a guest's log
- [676](bug-676-open-by-default.md): the matcher admitted anybody by default
- [677](bug-677-strangers-waiting-logons-take-the-heap.md): strangers could take the matcher's heap
- [678](bug-678-apply-keeps-revoked-trader.md): apply did not notice changed files
- [679](bug-679-upgrade-opens-closed-matcher.md): an upgrade that forgot a flag opened the matcher
- [680](bug-680-burst-behind-a-logon.md): costly orders behind a Logon halted the workload
- [681](bug-681-fill-or-kill-burst.md): a burst of fill-or-kill orders stopped all trading for 20 s
- [682](bug-682-one-traders-logons.md): one trader's Logons kept all others out
- [683](bug-683-one-traders-rejects.md): one trader's Rejects stopped everybody's resends
- [684](bug-684-unconfirmed-fills-stop-a-symbol.md): an absent trader's fills stopped one side of a symbol
- [685](bug-685-two-destinations-never-find-a-way.md): a program that tried two peers in turn got the wrong gateway for each
- [686](bug-686-one-bad-path-stalls-all-clients.md): one gateway's bad path stalled the clients of all
- [687](bug-687-retries-stick-to-blocked-gateway.md): retries stayed with a gateway whose dials hang
- [688](bug-688-cut-off-pair-fails-over-for-ever.md): two hosts that no gateway reaches swap roles for ever
- [689](bug-689-refused-with-room.md): with `--cancel-on-disconnect`, orders were refused though there was room
- [690](bug-690-upgrade-drops-waiting-logons.md): an upgrade that copied the heap dropped waiting Logons
- [691](bug-691-absent-traders-take-the-heap.md): a few absent traders' fills took the whole heap
- [692](bug-692-reset-logon-hides-cancels.md): a trader that reset its numbers never heard of its cancels
- [693](bug-693-once-full-heap-is-copied.md): once the heap has been full, an upgrade copies it
- [694](bug-694-drained-and-cut-off-passes-check.md): a drained gateway that was cut off passed every check
- [695](bug-695-stuck-input-looks-healthy.md): a gateway whose path lost large packets looked healthy
- [696](bug-696-take-over-is-quadratic.md): a gateway's take-over paused for the square of its clients
- [697](bug-697-unit-archives-into-private-tmp.md): the unit archived into a private /var/tmp
- [698](bug-698-delete-cuts-the-trail.md): `delete` cut the trail
- [699](bug-699-backup-deletes-other-backup.md): a backup deleted other backups
- [700](bug-700-moved-witnesses-leave-a-gap.md): witnesses that moved left a gap
- [701](bug-701-cut-off-archiver-undoes-its-twin.md): an archiver that was cut off undid its twin
- [702](bug-702-emptied-under-load-looks-healthy.md): an archive that was emptied under load looked healthy
- [703](bug-703-hand-over-passes-damaged-archive.md): a hand-over passed a damaged archive
- [704](bug-704-backup-overwrites-its-key.md): a backup replaced its own key
- [705](bug-705-s3-error-in-200-leaves-a-hole.md): an error with the status 200 left a hole
- [706](bug-706-force-undoes-hand-over.md): force restarted a workload that was handed over
- [707](bug-707-time-after-the-archives-end.md): a time after the archive's end passed
- [708](bug-708-forced-recovery-hides-gap.md): a forced recovery hid a gap
- [709](bug-709-old-site-serves-on-without-etcd.md): the old site served on while its etcd was down
- [710](bug-710-clock-step-hides-replies.md): a clock's step hid replies
- [711](bug-711-failed-upgrade-claims-anothers.md): a failed upgrade took another's success for its own
- [712](bug-712-upgrade-undoes-resize-and-set.md): a slow upgrade undid a resize and a set
- [713](bug-713-s3-follows-proxy-variables.md): requests to S3 followed proxy variables
- [714](bug-714-reloaded-unit-is-killed-at-stop.md): a reloaded host was killed at its stop
- [715](bug-715-handed-over-workloads-block-bases.md): handed-over workloads blocked all bases
- [716](bug-716-up-with-other-hosts.md): `ccr up` with other `--hosts` stranded its folder's workloads
- [717](bug-717-full-store-never-pruned.md): a full store was never pruned
- [718](bug-718-second-hand-over-hangs.md): a second hand-over hung
- [719](bug-719-hand-over-drops-settings.md): a hand-over dropped settings
- [720](bug-720-upgrade-on-a-newer-cpu.md): an upgrade is refused while the primary has a newer CPU
- [721](bug-721-apply-ignores-without-cpu.md): `apply` ignored `without-cpu` for a workload that exists
- [722](bug-722-rack-script-passes-dead-hosts.md): the manual's script for a rack went on past hosts that did not return
- [723](bug-723-failed-take-over-keeps-claim.md): a failed take-over kept its claim
- [724](bug-724-lag-restarts-at-failover.md): a failover set the lag back to zero
- [725](bug-725-apply-again-halts-the-next.md): each repeat of `apply --upgrade` halted one more workload
- [726](bug-726-dry-run-passes-what-fails.md): a dry run passed what then failed
- [727](bug-727-large-report-shows-all-down.md): a large report made a host look silent
- [728](bug-728-own-log-fills-every-disk.md): ccr's own logs fill every disk
- [729](bug-729-standby-takes-the-spare-from-a-restore.md): a new standby took the only host for a restore
- [730](bug-730-full-of-merged-log-never-reopens.md): a witness that is full of merged log never opens again
- [731](bug-731-handshakes-keep-etcd-down.md): TLS handshakes kept etcd down after an overload had ended
- [732](bug-732-slow-backup-fills-the-disk.md): a slow backup fills the disk
- [733](bug-733-large-sectors.md): `doctor` passed a disk on which no witness can be kept
- [734](bug-734-openssl-settings.md): a hardened `openssl.cnf` broke links, or aborted ccr
- [735](bug-735-host-ignores-its-cgroup.md): a host without `--memory` took more than its cgroup allows
- [736](bug-736-programs-and-restores-take-unbudgeted-memory.md): programs and restores took gigabytes beyond `--memory`
- [738](bug-738-protected-while-the-primary-lacks-etcd.md): `protected` stood while the primary could not reach etcd
- [739](bug-739-dead-site-resolves-alert.md): `CcrWorkloadDown` resolved when the last daemon that knew the workload died
- [800](bug-800-one-error-passes-for-a-lost-witness.md): one error made a host say that it had lost a witness
- [801](bug-801-old-copy-blocks-its-successor.md): an old copy blocks its own successor
- [802](bug-802-standby-that-cannot-log-stays.md): a standby that cannot log is never replaced
- [820](bug-820-unreadable-stopgap-log-forgotten.md): a stopgap log that could not be read at a start was forgotten
- [821](bug-821-damaged-stopgap-log-deleted.md): a wholly damaged stopgap log was deleted as a blank
- [822](bug-822-entries-before-damage-dropped.md): force lost the sound entries before a damaged one in a stopgap log
- [823](bug-823-delete-without-a-fence.md): `delete` could call a workload stopped that was not fenced
- [824](bug-824-plan-changes-after-dry-run.md): force lost more than its dry run had said, if a copy went away in between
- [825](bug-825-force-passes-over-a-read-only-copy.md): force passed over a whole copy on a read-only disk
- [840](bug-840-bad-request-behind-a-lock.md): a bad request halted a server if it first waited for a lock
- [841](bug-841-outsiders-pass-for-loopback.md): remote clients got the site that a server kept for 127.0.0.1
- [842](bug-842-forgotten-connection-takes-writes.md): writes to a forgotten connection succeeded
- [843](bug-843-ended-server-closes-cleanly.md): clients that an ended server had never accepted read an orderly end
- [844](bug-844-ignored-signal-cuts-childs-write.md): a signal that a child ignored cut its write short
- [845](bug-845-two-names-share-an-address.md): two names of `--connect` got one made-up address
- [846](bug-846-killed-child-hides-writes.md): after a child was killed, writes to freed pages could reach no replica
- [847](bug-847-loop-that-never-waits-is-a-hang.md): a server whose poll was never empty served nobody
- [848](bug-848-restart-drops-a-save-to-a-peer.md): a restart succeeded though the old program could not save to its peer
- [849](bug-849-restart-removes-a-changed-file.md): a restart removed a file that the program had changed through a mapping
- [850](bug-850-good-save-is-undone.md): a good save was undone because a line of a log had been refused
- [860](bug-860-no-threads-with-executable-stacks.md): a server that asks for an executable stack could start no thread
- [861](bug-861-rollback-is-refused.md): an installed release was refused once its build folder had moved on
- [880](bug-880-keep-trusts-a-listing.md): `--keep` removed a good base for a damaged one
- [881](bug-881-keep-trusts-the-clock.md): `--keep` removed history when the clocks jumped
- [882](bug-882-unreadable-folder-ends-the-log.md): a folder that could not be examined passed for the log's end
- [883](bug-883-restarted-witnesses-leave-a-gap.md): a restart of both witnesses' hosts left a gap
- [884](bug-884-delete-trusts-an-unfinished-hand-over.md): `delete` trusted an unfinished hand-over
- [885](bug-885-delete-skips-an-archive-not-begun.md): `delete` skipped an archive that had not begun
- [886](bug-886-drain-on-a-small-disk-makes-a-gap.md): `drain` on a small disk made a gap
- [887](bug-887-claimed-site-serves-after-failover.md): a site that had halted without etcd served after a failover
- [888](bug-888-read-only-store-hides-the-claim.md): a store that refused writes hid the claim
- [889](bug-889-late-start-of-050-passes-for-whole.md): a late start by 0.5.0 passed for whole
- [890](bug-890-begun-anew-ignores-a-claim.md): a host ignored the claim of an archive that was begun anew
- [891](bug-891-drain-while-handed-over-makes-a-gap.md): a move between a hand-over and its take-back leaves a gap
- [892](bug-892-archiver-needs-etcd-to-start.md): an archiver that starts while etcd is down sees no claim
- [900](bug-900-kv-transaction-outgrows-reserve.md): a transaction over several databases halted ccr-kv
- [901](bug-901-closed-connection-swallows-input.md): a closed connection takes input without end
- [902](bug-902-childs-reads-fill-the-heap.md): what a forked child reads stays in the heap
- [1048](bug-1048-failover-after-a-restart-repeats-replies.md): a failover after a restart repeated replies
- [1200](bug-1200-two-stand-ins.md): with two stand-ins, force went on while the old history could still serve
- [1201](bug-1201-force-passes-over-logs.md): force passed over stopgap logs that held confirmed replies
- [1202](bug-1202-second-force-takes-a-worse-copy.md): a second forced recovery preferred a copy that the first had outdone
- [1203](bug-1203-force-takes-a-laggard.md): force could take a laggard over a copy in sync
- [1204](bug-1204-rival-forced-recoveries.md): of two forced recoveries that did not see each other, a wrong clock let the earlier win
- [1205](bug-1205-right-disk-after-force.md): after force took a disk's old snapshot, the right disk was deleted or halted the workload
- [1206](bug-1206-floor-ahead-of-the-log.md): a power cut just after a takeover, with the far witness lost, needs force
- [1207](bug-1207-last-witness-comes-back-empty.md): a power cut that costs the only witness in sync needs an operator
- [1208](bug-1208-status-shows-a-half-signed-swap.md): `status` may show a swap that is not sealed
- [1209](bug-1209-dry-run-forgotten.md): force forgot its dry run when a notary with a later note returned
- [1220](bug-1220-moved-witness-counts-as-a-second-disk.md): a witness that is moved beside the other counts as a second disk
- [1240](bug-1240-restarts-that-dropped-a-save.md): more restarts succeeded though they dropped a save
- [1241](bug-1241-fork-needs-a-whole-copy.md): `fork` fails once a server's data takes half of `--memory`
- [1242](bug-1242-full-heap-stops-a-thread.md): a full heap stopped a thread for good
- [1243](bug-1243-hold-times-out-others.md): one request's sleep timed out other clients
- [1244](bug-1244-hopeless-allocation-waits.md): an allocation that could never fit waited for a resize
- [1245](bug-1245-helper-child-blocks-every-end.md): a helper child's status blocked every end
- [1260](bug-1260-hand-over-trusts-an-earlier-mark.md): a hand-over trusted an earlier one's mark
- [1261](bug-1261-two-hand-overs-leave-a-false-mark.md): hand-overs through two archives left a false mark
- [1262](bug-1262-lost-claim-revives-a-mark.md): the loss of a claim revived the mark before it
- [1263](bug-1263-going-back-passes-for-a-hand-over.md): going back by force passed for a hand-over
- [1264](bug-1264-damaged-last-object-stops-the-archiver.md): a damaged last object stopped the archiver for good
- [1265](bug-1265-delete-drops-unarchived-replies.md): `delete` dropped replies that no archive had
- [1266](bug-1266-restarted-witness-drops-an-archives-log.md): a witness that restarted dropped log that an archive lacked
- [1267](bug-1267-take-over-with-a-program-drops-memory.md): a take-over that named a program dropped a server's memory
- [1268](bug-1268-resize-after-a-halt-cuts-the-trail.md): a resize after a halt cut the trail
- [1269](bug-1269-archiver-ignores-forget.md): a running archiver ignored `--forget`
- [1270](bug-1270-halted-successor-keeps-its-claim.md): a take-over whose guest halts keeps its claim
- [1271](bug-1271-failed-check-spoils-the-archive.md): a failed check left an archive that looked well and did not restore
- [1272](bug-1272-other-path-ends-a-mark.md): an archiver ended a true mark that was made through another path
- [1273](bug-1273-forget-is-undone.md): `archive --all` undid `--forget` of a store that was gone
- [1274](bug-1274-down-neighbour-blocks-a-new-file.md): a workload that was down blocked another's new file
- [1275](bug-1275-no-restore-across-a-wrong-hash.md): no restore from an archive passes a wrong hash
- [1276](bug-1276-returned-host-stays-forgotten.md): a forgotten host that returns stays forgotten
- [1300](bug-1300-libraries-share-private-names.md): in a guest, one library called another's private function
- [1301](bug-1301-json-fractions.md): a number such as `1e50` in JSON was cast to an integer
- [1440](bug-1440-restart-on-an-old-primary.md): a restart ran unchecked on a primary of 0.5.0
- [1441](bug-1441-small-file-hid-a-failed-save.md): a small file hid a failed save
- [1442](bug-1442-restart-passed-a-partial-load.md): a restart passed a program that could load only a part
- [1450](bug-1450-long-request-times-out-others.md): one request's work timed out other clients
- [1580](bug-1580-listing-error-hides-claims.md): a listing that failed hid every claim
- [1581](bug-1581-store-lets-two-writers-win.md): a store that let two writers win passed the check
- [1582](bug-1582-trail-ends-early-and-exits-0.md): `ccr replies` printed half the trail, and exited with 0
- [1583](bug-1583-archiver-accepts-a-needless-gap.md): an archiver accepted a gap while a witness still had the log
- [1584](bug-1584-thawed-archiver-undoes-a-claim.md): a thawed archiver undid a claim
- [1660](bug-1660-refused-call-hid-a-failed-save.md): a refused call hid a failed save or load
- [1661](bug-1661-given-file-replaced-a-save.md): `--file` replaced a program's save
- [1662](bug-1662-late-exit-after-another-signal.md): a signal that asks for no end can cause one
- [1700](bug-1700-restored-primary-counts-on-a-dead-standby.md): a restored primary counted on a dead standby's log, and held replies for good
- [1801](bug-1801-protected-standby-cannot-log.md): a standby that cannot keep a stopgap log passes as ready
- [1802](bug-1802-standby-shares-a-witnesss-disk.md): a standby that shares a witness's disk passes as ready
- [1803](bug-1803-primary-behind-an-mtu-hole.md): a primary whose large packets are lost keeps its role
- [1804](bug-1804-crash-loop-fills-etcd.md): one client that keeps crashing a guest fills etcd
- [1805](bug-1805-few-hosts-stop-protected-workloads.md): three dead hosts can stop a protected workload
- [1806](bug-1806-missing-standby-polls-the-fleet.md): workloads without a standby keep reading the list of all hosts
- [1807](bug-1807-dead-standby-host-takes-every-spare.md): a dead standby host's standbys take every rack's spare
- [1900](bug-1900-a-late-fin-passes-an-outage.md): after a long outage, a guest took input before a client's close
- [1901](bug-1901-a-slow-switch-resets-every-client.md): a clients' switch that started late cost every connection
- [1902](bug-1902-a-closed-address-takes-input.md): an address acknowledged input for two minutes after the guest's close
- [1903](bug-1903-a-probe-passes-for-a-syn-cookie.md): one lost ACK broke a dial to a listener with SYN cookies
- [2601](bug-2601-early-merge-releases-a-fills-entries.md): a merge made a fill's entries pass for released
- [2602](bug-2602-restore-waits-for-the-dead-standby.md): a restored workload blames its dead standby for a wait that W6 demands
- [2701](bug-2701-archive-of-an-address-does-not-restore.md): the archive of a workload with an address did not restore
- [5901](bug-5901-a-client-holds-the-guest-after-an-outage.md): after an outage, one client can hold an address's guest
- [5902](bug-5902-a-flood-from-the-subnet-keeps-new-clients-out.md): a SYN flood from the address's own subnet kept new clients out
- [6101](bug-6101-new-standby-misses-its-swap.md): a standby that had just joined took a second to take over
- [6102](bug-6102-frozen-disk-delays-restores.md): one host's frozen disk delayed other workloads' repairs by half a minute
- [6103](bug-6103-old-copy-fills-the-only-disk.md): an old copy keeps its successor off a disk that fits one image (open)
- [6104](bug-6104-archive-gives-up-on-a-reboot.md): an archive got a gap while the host with its log rebooted
- [6105](bug-6105-nothing-frees-an-archives-witnesses.md): nothing freed the witnesses that were kept for an archive
- [6106](bug-6106-standby-keeps-the-witnesss-host.md): a standby kept the only host with room for a far witness
- [6107](bug-6107-overcommitted-restore-never-evicts.md): with `--overcommit`, a workload that was down never evicted
- [6301](bug-6301-crash-behind-a-spinning-queue.md): a crash behind a spinning queue halted the workload
- [6302](bug-6302-naps-in-timestamped-work.md): work that read the clock ran twenty to forty times as slowly
- [6303](bug-6303-datagrams-after-the-lease.md): datagrams could leave after the lease
- [6304](bug-6304-cp-overwrote-a-followed-journal.md): `ccr cp` overwrote a journal that was being followed
- [6305](bug-6305-a-spinner-for-each-client.md): each new spinning thread stopped all clients for a second
- [6306](bug-6306-protected-without-room-for-a-witness.md): `protected` stood though no host had room for a new witness
- [6401](bug-6401-long-requests-waited-for-seconds.md): a long request to a server with a `main` waited for seconds
- [6601](bug-6601-a-fill-ahead-of-its-log.md): a fill that was ahead of its log could take another history
- [7101](bug-7101-rehearsal-cuts-what-a-witness-keeps.md): a rehearsal could plan a cut that the witness then refused
- [7102](bug-7102-store-passes-its-check-by-luck.md): a store that was caught out passed a later check by luck
- [7501](bug-7501-archiver-exits-in-a-power-cut.md): an archiver that starts in a power cut exits
- [7502](bug-7502-protected-while-the-guest-waits.md): an address was `protected` while its guest still waited after an outage
- [7103](bug-7103-unlisted-host-counts-as-a-second-disk.md): a host that etcd did not list counted as a second disk
- [7201](bug-7201-parked-input-feeds-a-slow-disk.md): parked input doubled the log's bytes just when the disk was behind
- [7301](bug-7301-lost-packets-at-a-silent-death.md): on a network that loses packets, a silent death pauses an address's clients for over a second (open)
- [7302](bug-7302-two-tests-raced-a-hosts-tick.md): two tests of restores raced a host's tick (in the tests)
- [7401](bug-7401-archives-for-lto-merge-names.md): a static link merged names that the loader keeps apart
- [7402](bug-7402-wrap-catches-libc.md): a guest's `--wrap` caught libc's own calls
- [7403](bug-7403-link-flags-that-an-archive-lacks.md): `-init`, and a library's own `--wrap`, were lost
- [7404](bug-7404-file-that-claims-to-be-empty.md): a file of `/proc` was copied as an empty one
- [6307](bug-6307-crash-behind-a-busy-spinner.md): a crash behind a busy spinner halted the workload
- [7503](bug-7503-long-turns-at-an-address.md): behind a full link, a failover silences some of an address's clients for over a second (open)
- [10101](bug-10101-ingress-qdisc-loses-input.md): a device with an `ingress` qdisc lost acknowledged input
- [10102](bug-10102-tcx-program-skips-the-gate.md): another tool's tcx program switched the gate off
- [10103](bug-10103-removed-filter-loses-input.md): a removed filter never returned, and acknowledged input was lost
- [10104](bug-10104-firewall-admits-every-client.md): a stateful firewall admitted every client of an address
- [10201](bug-10201-reused-port-replays-old-input.md): a switchover fed an old connection's bytes into a new one
- [10202](bug-10202-urgent-byte-becomes-input.md): an urgent byte became ordinary input
- [10203](bug-10203-stranger-recalls-clients-input.md): any machine on the segment could read clients' input
- [10204](bug-10204-local-user-blocks-a-failover.md): any local user could keep a host from serving an address
- [10205](bug-10205-urgent-byte-loses-the-connection.md): a client with an unsent urgent byte lost its connection at a switchover
- [10206](bug-10206-damaged-ack-passes-for-a-rollback.md): one damaged ACK reset its client, and was reported as a rollback
- [10301](bug-10301-restore-drops-survive-rack.md): a restore dropped `--survive rack`
- [10302](bug-10302-restored-etcd-leads-clients-to-another-workload.md): after a restore of etcd, a port led to its former workload
- [10303](bug-10303-gateway-without-etcd-serves-the-old-owner-of-a-port.md): a gateway without etcd led a port to its former workload
- [10304](bug-10304-failed-set-undoes-the-one-that-succeeded.md): a `set` that failed undid the one that succeeded
- [10305](bug-10305-restored-etcd-keeps-old-claims.md): after a restore of etcd, two workloads got one address
- [10306](bug-10306-force-brings-back-old-ports-and-settings.md): force brought back old ports and settings
- [10307](bug-10307-proxied-client-is-taken-for-the-first-port.md): a balancer's client was taken for one of the first port
- [10308](bug-10308-empty-hosts-look-new.md): `apply` served an empty workload under an absent one's name
- [10309](bug-10309-upgrade-changes-a-connections-port.md): an upgrade changed a connection's port
- [10310](bug-10310-etcd-writer-opens-a-private-port.md): whoever could write to etcd could open a private port
- [10311](bug-10311-recover-is-refused-by-a-stale-claim.md): a stale claim kept `recover` from bringing a workload back
- [10312](bug-10312-delete-leaves-an-address-claimed-for-good.md): a deleted workload kept an address for good
- [10313](bug-10313-killed-set-port-keeps-the-old-port-claimed.md): a killed `set --port` left the old port claimed
- [10314](bug-10314-failed-set-port-closes-every-client.md): a failed `set --port` left a restored server with no way in
- [10315](bug-10315-restore-forgets-the-inner-port.md): a restore forgot the inner port
- [10316](bug-10316-restored-etcd-brings-back-old-drains.md): a restore of etcd brought back old drains
- [10401](bug-10401-archive-that-went-back-passes.md): a store that went back was taken over without force
- [10402](bug-10402-old-site-that-was-down-is-not-paused.md): a forced take-over did not pause an old site that was down
- [10403](bug-10403-paused-old-site-serves-again.md): a paused old site served again after two failovers
- [10404](bug-10404-take-over-calls-a-serving-workload-halted.md): a forced take-over called a workload halted that served on
- [10405](bug-10405-flaky-store-lets-two-sites-win.md): two sites won a take-over in a store that had been caught
- [10406](bug-10406-handed-over-site-fights-for-its-address.md): a handed-over workload took its address back
- [10501](bug-10501-resize-on-a-short-disk-cuts-the-archive.md): a resize on short disks cut a gap into a running archive
- [10502](bug-10502-two-resizes-leave-moments-without-a-base.md): the moments between two resizes never got a base
- [10503](bug-10503-gap-while-hosts-are-away.md): an archive got a gap for good while the hosts with its log were only away
- [10504](bug-10504-power-cut-before-the-next-base.md): a power cut after a resize cost the moments between
- [10505](bug-10505-trail-lacks-datagrams-and-dialled-addresses.md): the trail lacked a dial's address, and was silent about datagrams
- [10601](bug-10601-moved-folder-counts-as-a-second-disk.md): a witness that moved to the other's disk counted as a second disk, for good
- [10602](bug-10602-containers-hide-a-shared-disk.md): hosts in containers with their own boot ids put both witnesses on one disk
- [10603](bug-10603-address-serves-on-after-a-proven-rollback.md): an address served on from an older history that a client had disproved
- [10604](bug-10604-returning-host-exposes-no-rollback.md): a host that a forced opening left out named no loss when it returned
- [10605](bug-10605-verify-passes-other-held-output.md): `verify` passed a standby whose held output had changed, and a client got it
- [10606](bug-10606-disk-moved-online-counts-as-two.md): a volume that moved under a running host counted as its old disk
- [10607](bug-10607-rollback-of-input-holds-every-client.md): a rollback of input alone holds an address's clients for 125 s
- [10608](bug-10608-rollback-at-an-address-goes-unreported.md): a rollback at an address was not reported if its client had connected since
- [10701](bug-10701-failed-create-drops-a-feeds-history.md): a failed `create` was undone though its feed had published
- [10702](bug-10702-two-hosts-publish-at-a-switchover.md): at a switchover two hosts published at once
- [10703](bug-10703-thawed-primary-publishes-old-news.md): a deposed primary that thawed published a datagram that was seconds old
- [10704](bug-10704-dead-receiver-stops-all-datagrams.md): one receiver that was off stalled every destination
- [10705](bug-10705-bad-request-drops-the-feeds-backlog.md): a bad request or a switchover silently dropped the datagrams that waited for the link
- [10706](bug-10706-restart-drops-opening-datagrams.md): a restart dropped what the programs published as they ended and started
- [10801](bug-10801-store-passes-a-stacks-guard.md): a store passed a stack's guard
- [10802](bug-10802-restart-passes-a-load-in-another-thread.md): a restart passed a load that failed in another thread
- [10803](bug-10803-restart-loses-its-time-zone.md): a restart lost the server's time zone
- [10804](bug-10804-guest-computes-otherwise.md): a library's `--defsym` was dropped
- [10805](bug-10805-more-silent-differences.md): five calls differed from Linux with no word
- [10901](bug-10901-waiting-orders-trade-after-a-power-cut.md): orders of traders who had left traded after a power cut
- [10902](bug-10902-news-calls-live-orders-canceled.md): a News said that a disconnect had canceled orders which were live
- [10903](bug-10903-waiting-work-runs-in-one-callback-and-halts.md): one trader's valid Logons halted the matcher
- [10904](bug-10904-orders-behind-a-resend-stop-the-book.md): orders that had waited behind a resend all traded in one callback
- [10905](bug-10905-receipt-waits-behind-own-orders.md): a trader that answered every TestRequest was refused for fills without a receipt (open)
- [10906](bug-10906-search-of-a-million-fills.md): one trader's unconfirmed fills held up all others for 70 ms at a time
- [11001](bug-11001-empty-list-inherits-the-default.md): an empty list in a fleet's file took the default
- [11002](bug-11002-bad-readers-file-keeps-a-retired-secret.md): a bad readers' file kept a retired secret's links open
- [11003](bug-11003-status-shows-the-stores-password.md): `status` showed a password in the store's endpoint
- [11004](bug-11004-apply-misses-a-kept-variable.md): `apply` missed a variable that a server had kept
- [11005](bug-11005-apply-passes-unnoted-variables.md): `apply` passed variables that it could not compare
- [11101](bug-11101-one-burst-overloads-an-address-for-good.md): one short burst overloaded an address for good
- [11102](bug-11102-full-parking-holds-the-guest.md): with 64 MiB parked, every outage held the guest for 125 s
- [11103](bug-11103-backlog-holds-the-guest-after-an-outage.md): after an outage, 64 MiB of backlog deadlocked an address
- [11104](bug-11104-failover-in-overload-waits-for-resends.md): a failover at an overloaded address silenced clients for seconds
- [11105](bug-11105-overload-takes-the-hosts-memory.md): overload at an address grew its hosts by gigabytes
- [11106](bug-11106-full-queue-wedges-a-connection.md): a packet that the successor's own queue dropped wedged a connection
- [11107](bug-11107-upgrade-doubles-its-pause.md): at an address, clients waited twice the pause that `upgrade` reported
- [11108](bug-11108-clients-wait-on-after-an-upgrade.md): after a long upgrade or a halt, an address's clients waited as long again
- [11109](bug-11109-one-costly-client-delays-all.md): one costly client delays all the others for as long as it sends
- [11201](bug-11201-slow-readers-set-off-failovers.md): clients that were behind at an address set off one failover after another
- [11202](bug-11202-broadcast-deposes-the-primary.md): one broadcast deposed the primary, and each successor in turn
- [11203](bug-11203-slow-readers-fill-every-disk.md): slow readers fill every disk
- [11204](bug-11204-large-epoch-fills-every-disk.md): a large epoch fills every disk
- [11205](bug-11205-slow-readers-take-the-hosts-memory.md): unread output at an address took six times its size, outside `--memory`
- [11206](bug-11206-switchover-resets-a-large-reply.md): a switchover reset a client that was reading a large reply
- [11207](bug-11207-takeover-runs-out-of-descriptors.md): a takeover runs out of descriptors
- [11302](bug-11302-witness-folder-on-own-disk-fills.md): a disk that is mounted at `witness` fills with log
- [11303](bug-11303-fill-under-load-fills-the-spare-disk.md): a fill overruns the spare disk, and its remains keep that full
- [11304](bug-11304-verify-stops-replies-on-a-small-disk.md): `ccr verify` stops replies on a small disk
- [11305](bug-11305-sized-host-keeps-nothing-for-a-laggard.md): a host that is sized as documented keeps nothing for a laggard
- [11506](bug-11506-slow-witness-is-never-replaced.md): a slow witness was never replaced
- [11702](bug-11702-later-routing-rule-makes-address-deaf.md): a routing rule that came after ccr's made the address deaf
- [11703](bug-11703-source-check-by-mark-makes-address-deaf.md): a host that checks sources by mark was deaf
- [11704](bug-11704-masquerading-host-serves-no-new-client.md): a host that masquerades served no new client
- [11705](bug-11705-taken-priority-passes-for-ready.md): a standby that could not attach its filter counted as ready
- [11708](bug-11708-time-namespace-leaves-an-address-unclaimed.md): a host in a time namespace never answered for its address
- [11709](bug-11709-changed-mac-strands-clients.md): a device whose MAC changed stranded every client
- [11710](bug-11710-hosts-changed-address-is-not-served.md): a client whose address came to the primary's machine, or left it, was not served
- [11712](bug-11712-source-routing-serves-no-routed-client.md): with source routing, no client behind a router could connect
- [11811](bug-11811-address-takes-a-gateways-port.md): one client of an address kept a gateway from its port
- [11901](bug-11901-short-wait-after-an-ack-halts.md): a crash 5 ms after an acknowledgement halted the server
- [11902](bug-11902-crash-behind-spinners-halts.md): a crash behind a spinner that backs off, or behind six stages, halted the server
- [11903](bug-11903-float-loop-passes-for-a-spin.md): a loop that counts with a `double` passed for a spin
- [11904](bug-11904-follower-makes-a-hang-permanent.md): a hung request was committed for the sake of a follower or a close
- [11905](bug-11905-deadlock-stays-protected.md): a deadlocked server answered nobody, and stayed `protected`
- [11906](bug-11906-hang-under-a-lock-is-never-undone.md): a request that looped with a lock was not reported
- [11907](bug-11907-bad-request-closes-its-whole-batch.md): one bad request closed half the clients of a server that reads at ticks
- [11908](bug-11908-sleeping-request-stops-a-spinning-server.md): each request that slept stopped a server whose reader spins
- [11909](bug-11909-calloc-loop-starves-all.md): a thread that looped over `calloc` kept clients waiting for 3.4 s
- [13101](bug-13101-etcd-writer-rolls-a-workload-back.md): whoever could write to etcd could roll a workload back
- [13102](bug-13102-moved-witness-counts-for-its-old-rack.md): a witness that moved into the primary's rack counted for its old one
- [13103](bug-13103-rollback-across-a-term-passes-the-gateways.md): the gateways' last check missed a rollback that spanned a change of term
- [13104](bug-13104-close-behind-a-shut-window-is-overtaken.md): after an outage, a close behind a shut window was overtaken
- [13105](bug-13105-gateway-holds-a-close-through-an-outage.md): a gateway held a close through an outage, behind a few KB of input
- [13106](bug-13106-restore-does-not-wait-for-a-new-gateway.md): a restored primary did not wait for a gateway that had had no client
- [13107](bug-13107-wrapped-numbers-hold-a-guest.md): a client that had sent 2 GiB since a takeover held the guest for 125 s
- [13108](bug-13108-linux-client-ignores-the-hastening.md): after an outage a plain Linux client was not hastened, and held all the others
- [13201](bug-13201-dead-hosts-kernel-resets-routed-clients.md): a killed primary's kernel reset every routed IPv6 client
- [13202](bug-13202-container-on-the-primarys-machine-cannot-connect.md): a masqueraded container on the primary's machine cannot connect (open)
- [13203](bug-13203-client-behind-the-primarys-machine-hangs.md): a client whose router is the primary's machine hangs (open)
- [13204](bug-13204-address-drops-the-rest-of-a-closed-reply.md): an address dropped the rest of a closed reply, though its client kept reading
- [13205](bug-13205-dial-ignores-a-refusal-by-icmp.md): a dial from an address ignores a refusal by ICMP (open)
- [13206](bug-13206-clock-ahead-makes-a-flood-last.md): with a clock that was ahead, one crowd made a flood last for the whole offset
- [13207](bug-13207-successor-leaves-a-window-shut.md): a successor did not reopen a shut window
- [13301](bug-13301-restart-replaces-a-file-that-kept-its-time.md): a restart replaced the program's own file, if that had kept its time
- [13302](bug-13302-restart-passes-a-load-after-a-wait.md): a restart passed a load that came after a sleep or a dial
- [13303](bug-13303-take-over-cut-short-keeps-no-log.md): a take-over that was cut short kept no log for its archive
- [13304](bug-13304-etcd-has-a-plain-hash-of-variables.md): etcd had a plain hash of a workload's variables
- [13305](bug-13305-delete-leaves-crash-inputs.md): `delete` left clients' input on the hosts' disks
- [13306](bug-13306-older-backup-replaces-a-newer-one.md): a slow backup replaced a newer one, and both exited with 0
- [13307](bug-13307-apply-misses-a-file-that-cp-replaced.md): `apply` missed a file that `cp` had replaced
- [13308](bug-13308-many-refusals-push-out-a-doubt.md): many refusals at a start pushed its doubts out
- [13309](bug-13309-forced-restore-never-judges-the-load.md): a forced restore never judged the new program's load
- [13310](bug-13310-cp-between-workloads-copies-nothing.md): `cp` from one workload to another wrote a local file
- [13311](bug-13311-full-output-exits-with-0.md): commands exited with 0 though their output's disk was full
- [13312](bug-13312-failed-signal-arrives-after-a-take-back.md): a signal that had failed killed the program at a take-back
- [13313](bug-13313-apply-keeps-a-withdrawn-file.md): `apply` left a withdrawn file in a server
- [13314](bug-13314-take-back-of-a-delete-ignores-a-claim.md): the take-back of a killed `delete` ignored another site's claim
- [13315](bug-13315-restart-passes-a-load-that-resumes-after-a-dial.md): a restart passed a load that resumed after a dial
- [13401](bug-13401-idle-thread-pool-is-called-holding.md): an idle pool of threads was `holding`
- [13402](bug-13402-background-job-holds-every-reply.md): a background job held replies for 1.5 s
- [13403](bug-13403-backup-under-a-locked-folder-never-ends.md): `flock FOLDER ccr backup` never ended
- [13404](bug-13404-a-logging-thread-blocks-every-restart.md): a thread that logged kept a restart from ever ending
- [13405](bug-13405-a-restart-times-out-the-new-programs-dial.md): a restart let the new program's dial time out
- [13406](bug-13406-server-that-ticks-answers-a-tick-late.md): a server that reads at ticks answered a tick later
- [13407](bug-13407-each-napping-thread-delays-every-reply.md): each napping thread added a nap to every reply
- [13408](bug-13408-delayed-flush-holds-every-reply.md): a helper that sleeps holds every reply for its sleep (open)
- [13409](bug-13409-standbys-death-makes-a-long-request-a-hang.md): a standby's death made a long request a hang
- [13410](bug-13410-poll-with-a-timeout-switches-the-undo-off.md): a poll with a short timeout switched the undo off
- [13411](bug-13411-wait-for-a-sleepers-lock-passes-for-a-deadlock.md): a wait for a sleeper's lock passed for a deadlock
- [13501](bug-13501-ufw-drops-every-new-client.md): ufw drops every new client of an address
- [13502](bug-13502-bridged-host-serves-no-client.md): a bridged host with a stateful firewall served no client
- [13503](bug-13503-source-check-by-mark-stops-local-clients.md): a check of sources by mark stopped clients on the primary's machine
- [13504](bug-13504-masquerading-host-cannot-dial.md): each dial timed out on a host that masquerades
- [13505](bug-13505-firewall-drops-an-accepted-reconnection.md): a firewall dropped a client that had just been accepted
- [13506](bug-13506-firewalls-refusal-is-swallowed.md): a firewall's refusal never reached the client
- [13507](bug-13507-switchover-shuts-out-recent-ports.md): a switchover shut recent ports out for five minutes
- [13508](bug-13508-lost-urgent-pointer.md): an urgent byte becomes input when the primary's machine dies
- [13601](bug-13601-losing-set-address-stops-its-clients.md): the loser of two `set --address` stopped its clients for 5 s
- [13602](bug-13602-restore-undoes-a-stopped-daemons-drain.md): a restore of etcd erased the drain of a stopped daemon
- [13603](bug-13603-force-after-a-new-secret-brings-back-old-settings.md): after a change of the secret, force brought back old settings
- [13604](bug-13604-deleted-workload-takes-its-port-back.md): a deleted workload held the port of a live one after a restore of etcd
- [13605](bug-13605-etcd-fails-in-set-port-and-no-port-serves.md): no port served if etcd failed during `set --port`
- [13606](bug-13606-old-commands-undo-of-a-drain-is-undone.md): a daemon wrote its drain back after 0.6.0 had undone it
- [13607](bug-13607-old-primaries-let-two-workloads-take-one-address.md): primaries of 0.6.0 let two workloads take one address
- [13701](bug-13701-a-restart-passed-a-long-load-from-a-mapping.md): a restart passed a long load from a mapping
- [13702](bug-13702-a-long-load-timed-out-another-threads-dial.md): a long load timed out another thread's dial
- [13703](bug-13703-a-store-passed-a-guard-that-mmap-made.md): a store passed a guard that mmap made
- [13704](bug-13704-a-stray-store-changed-a-mapped-file.md): a stray store changed a mapped file
- [13705](bug-13705-a-restart-passed-a-load-after-a-timed-wait.md): a restart passed a load after a timed wait
- [13706](bug-13706-a-refused-cp-made-apply-restart-a-server.md): a refused cp made apply restart a server
- [13707](bug-13707-apply-missed-a-files-new-mode.md): apply missed a file's new mode
- [13708](bug-13708-a-restart-took-a-load-that-reads-the-clock-for-a-spin.md): a restart took a load that reads the clock for a spin
- [13709](bug-13709-a-library-with-older-names-was-refused.md): a library with older names was refused
- [13801](bug-13801-ended-claim-halts-a-workload-later.md): a claim that was taken back halted the workload later
- [13802](bug-13802-hosts-vouch-for-a-used-hand-over.md): the old hosts vouched for a hand-over that another site had used
- [13803](bug-13803-absent-hosts-claim-outlasts-its-take-back.md): a host that had missed a take-back halted the workload when it returned
- [13804](bug-13804-old-twin-gives-a-gap-away.md): a twin archiver of 0.6.0 gave an open gap away
- [13805](bug-13805-take-back-ignores-a-second-archive.md): a take-back ignored a claim in the workload's other archive
- [13806](bug-13806-late-take-back-loses-clients.md): a late take-back had lost an address's clients
- [13901](bug-13901-second-fault-hides-a-rollback.md): a rollback that a client proved was served on, if the restored primary was replaced first
- [13902](bug-13902-handed-over-site-still-publishes.md): a site that had been handed over went on publishing beside the new one
- [13903](bug-13903-halt-strands-released-datagrams.md): a halt stranded released datagrams, with no event
- [14001](bug-14001-given-up-thread-holds-every-epoch.md): a thread that had been given up held every epoch for 1.5 s
- [14002](bug-14002-outline-fails-its-outputs-checksum.md): a merge took sound output for damaged, and gave up its witness
- [14003](bug-14003-draft-passes-for-a-second-winner.md): a killed take-over's draft passed for a second winner
- [14201](bug-14201-forged-name-deletes-anothers-workload.md): a forged record could get another workload deleted
- [14202](bug-14202-force-from-memory-keeps-an-old-address.md): after force, a copy in memory served its old address
- [14203](bug-14203-undoing-a-drain-fails-at-once.md): `drain --undo` said that a gateway could not reach a primary
- [14301](bug-14301-empty-witness-stamps-an-old-moment-with-now.md): a run from a replaced witness with no log began with a moment of now
- [14601](bug-14601-primary-gives-way-while-its-filter-loads.md): on a busy host, a new primary gave way while its filter was being loaded
- [15101](bug-15101-half-close-in-a-failover-stalls-all.md): a half-close in a slow failover let one batch stall every client
- [15102](bug-15102-probe-shrinks-a-window.md): a successor's probe shrank a window, and replies waited a second
- [15103](bug-15103-far-clients-close-is-overtaken.md): after an outage, a far client's close behind 40 kB was overtaken
- [15104](bug-15104-gateway-goes-back-in-an-outage.md): going back to 0.6.0's gateway in an outage reset the clients
- [15104](bug-15104-gateway-that-goes-back-resets-its-clients.md): a gateway that goes back to 0.6.0 in an outage resets its clients (open)
- [16000](bug-16000-a-slow-election-undid-a-create.md): a slow election in etcd undid a `create`
- [16100](bug-16100-one-large-reply-holds-all.md): one very large reply holds every client (open)
- [16101](bug-16101-gateway-resets-a-broadcasts-readers.md): a gateway reset the readers of a large broadcast
- [16200](bug-16200-full-address-pauses-too-long.md): the documented 65,536 connections would pause a failover for over 3 s
- [16201](bug-16201-neighbours-output-fills-every-disk.md): neighbours' output fills every disk
- [16600](bug-16600-upgraded-primary-claims-its-address.md): a primary could claim its address after its heir had begun
- [16700](bug-16700-loops-wait-for-the-task-list.md): primaries and standbys stood still behind other processes' forks
- [16701](bug-16701-budget-doubles-a-bursts-wait.md): the windows' budget doubled a burst's longest wait
- [16800](bug-16800-a-passing-primary-shuts-the-way.md): one starved primary shut the way for all the others
- [16801](bug-16801-late-archiver-stops-replies-for-good.md): an archiver that returns late does not end the wait for it (open)
