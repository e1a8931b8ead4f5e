# Bug 1580: a listing that failed hid every claim

- **Found by:** a tester's script on SeaweedFS 4.18, `field-seaweedfs-hides-claims`.
- **How it showed:** With etcd down and the archives `kv` and `kv-2`, both sites confirmed writes 25 s after a forced take-over, and the archiver said nothing.
- **Cause:** That server lists `kv/` before `kv-2/`, which is not byte order. The listing was refused, and the error dropped.
- **Fixed:** The archives' names come from a listing with a delimiter, in any order. Each failure to list them, to read a claim or to read the hosts' addresses is a warning. A failure to store those addresses shows in `ccr status`.
  Within an archive, names have fixed widths, so both orders agree. Any other order is refused. That was checked only within a page, and each page was asked for by the last name seen, so small pages in reverse order hid all but one object. Pages now follow the server's token.
- **Not chosen:** Reading a whole listing and sorting it would serve any order, but the archiver looks for the log's end every 2 s, and a month's log has ten million objects.
- **Tests:** `tests/ops/test_odd_stores.py`.
