# Bug 697: the unit archived into a private /var/tmp

- **Found by:** a tester's script, `field-unit-archives-into-private-tmp`.
- **How it showed:** Given a folder under /var/tmp, `ccr-archive` showed a lag of 0.3 s. Once it had stopped, no file was left.
- **Cause:** `PrivateTmp=yes` gave the unit a /var/tmp of its own, which systemd deletes. A host's or a gateway's `data` there had the same trap.
- **Fixed:** No unit has `PrivateTmp`. The archiver writes to the real folder. For the other two, `ProtectSystem=strict` now makes it read-only, so they refuse to start.
- **Test:** `test_units_are_valid_and_unprivileged`.
