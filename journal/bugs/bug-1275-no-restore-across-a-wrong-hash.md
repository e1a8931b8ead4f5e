# Bug 1275: no restore from an archive passes a wrong hash

- **Found by:** reading, beside [bug 1271](bug-1271-failed-check-spoils-the-archive.md).
- **How it shows:** A bit flips on the primary. `create --from` refuses the moments between that page's check and the next base. `--until` reaches the earlier ones.
- **Cause:** A restore cannot tell whose page is wrong. A new base follows within seconds if a standby fails the check. With no standby, nobody reads it until a witness merges or is compared, and the lag looks well. So it does if no archiver runs until the dispute has ended and the witnesses have restarted.
- **Open:** No fix was tried. `create --from --force` could pass over such a check and name the page, which needs a new field in the request to the host.
- **Test:** `tests/open_bugs/bug_1275_no_restore_across_a_wrong_hash.py`, which is expected to fail.
