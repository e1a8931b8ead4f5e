# Bug 214: a lapsed witness with a full disk could not take its bridge

- **Found by:** a model reader of the manual, which admitted it.
- **Cause:** a restore reads one witness, so a bridge's entries had to be stored there first. But a full disk is a usual reason for the bridge, and the workload stayed down until room was freed.
- **Fix:** when that witness refuses, the bridge's host reads its copy into memory and fills a new witness on any other disk. The bridge goes to that one, and one swap records it.
  The new copy starts where the bridge does, which may be past the last release, so that swap also drops the silent standby. Neither old folder changes, and both stay until a recorded witness works.
- **Tried:** on paper, a reserve on the witness's disk: a bridge may be as long as the workload's memory plus 2 GiB. And keeping the entries in the witness's memory: the record would name a disk that lacks replies.
- **Test:** `test_a_lapsed_witness_with_no_room_for_its_bridge_still_restores` fails without the fix. `Bridging.AWitnessWithNoRoomForItsBridgeIsCopiedToAnotherDisk` and `PowerMayFailAtAnyPointOfThatCopy` check the promises throughout.
- **Cost:** the image is read twice, and the bridge's host needs memory for it. Without that, or another disk, the workload still waits for room. Both hosts must run 0.4.
  The full witness cannot note the new record. With a full bridge too, that was [bug 260](bug-260-heir-unknown-to-recover.md).
