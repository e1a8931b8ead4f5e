# Bug 10803: a restart lost the server's time zone

**Fixed.** A model tester found it in 0.6.0.

A server had `TZ=America/New_York`, and was restarted from a machine without tzdata. It kept the variable, and its local time became UTC with no word.

The command checked only a `TZ` that it was given itself. The guest now checks the one that it ends up with, under `TZDIR` too, and fails to start without that zone. That also covers a heap too small for the zones.
A program may also choose zones as it runs, so a restart carries those that were used, and newer ones replace them. Both need a program that is linked again.

`test_a_restart_never_moves_its_local_time` shows it.
