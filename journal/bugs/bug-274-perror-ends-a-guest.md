# Bug 274: `perror`, or `readsome` on a `--file`, ended a guest

- **Found by:** a model tester of the clients.
- **Cause:** libc's `perror` tries `dup` if nothing has used `stderr` yet. libstdc++'s `readsome` tries `poll` if the `FIONREAD` ioctl fails. The sandbox ended the guest at both, though the manual allows the log and lent files.
- **Fix:** `dup` fails with `EPERM`, and libc then writes to `stderr` itself. A lent file answers `FIONREAD`.
- **Tried:** on paper, letting `poll` fail. `readsome` would then give nothing for ever, and a guest might take its file for empty.
- **Test:** `Crash.PerrorIsNone`, and `test_apply_upgrades_what_differs_and_lends_files`, whose guest now asks how much of its file is left. Both were seen to fail without the fix.
- **Cost:** none. A program must be linked again to get it.
