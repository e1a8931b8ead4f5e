# Bug 10602: hosts in containers with their own boot ids put both witnesses on one disk

- **Found by:** a model tester.
- **How it showed:** the state was `protected` and `doctor` was silent. After that disk's loss no copy was left.
- **Cause:** a device's name began with the boot id, which systemd-nspawn and LXC replace. With that file hidden a host named no device at all.
- **Fix:** each device has a second name, which begins with the nanosecond at which the kernel started. See [A disk says what it is](../disks-own-word.md).
- **Cost:** some 40 bytes for each device in a host's entry. Such containers now count as one disk, so replies wait if the cluster has no other.
- **Tests:** `Devices.ContainersWithTheirOwnBootIdsOrNoneShareADisk`.
