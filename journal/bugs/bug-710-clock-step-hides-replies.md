# Bug 710: a clock's step hid replies

- **Found by:** a tester's script, `field-clock-step-hides-replies`.
- **How it showed:** After all hosts had been a minute ahead, `--until` gave an older state and `replies` nothing, with exit code 0.
- **Cause:** Readers bisected the log by time, and stopped at the first entry past it.
- **Fixed:** Headers list where the time went back. The trail reads on past those, and a restore refuses a time that the clock showed twice, and names the choices. Objects of 0.5.0 have no such list.
- **Test:** `Times.ThatTheClockShowedTwiceHideNothing`.
