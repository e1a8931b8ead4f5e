# Bug 714: a reloaded host was killed at its stop

- **Found by:** a tester's script, `field-reloaded-unit-is-killed-at-stop`.
- **How it showed:** After `systemctl reload ccr-host`, a stop ended in SIGKILL and a failed unit.
- **Cause:** The new process names itself while it is the reload command's child. systemd then does not wait for it, and `KillMode=mixed` follows SIGTERM with SIGKILL at once.
- **Fixed:** An `ExecStop` signals it and waits. A second fork would have lost the exit code of a reload that fails.
- **Test:** `test_the_hosts_unit_waits_for_its_process` runs that line. The script runs it under a real systemd.
