# Bug 1267: a take-over that named a program dropped a server's memory

- **Found by:** a tester's script.
- **How it showed:** After a hand-over, `create --take-over -- ./server` exited 0 with a warning, and a count that the server saves at SIGTERM went from 3 to 0.
- **Cause:** The new program starts on the old one's files, as after a power cut. Only the moment decided whether a take-over needs force.
- **Fixed:** It needs `--force`, and is refused before its claim. The refusal names `upgrade --restart`, which can fail and leave the old program running.
- **Test:** `test_a_take_over_that_drops_a_servers_memory_needs_force`.
