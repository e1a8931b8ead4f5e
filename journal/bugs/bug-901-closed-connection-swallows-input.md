# Bug 901: a closed connection takes input without end

**Open.** A tester found it. After a guest closes a client that has replies unread, the gateway reads and drops that client's input for as long as the replies wait. Linux would reset it.

No fix has been tried. `tests/open_bugs` shows it.
