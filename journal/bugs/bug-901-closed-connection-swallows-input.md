# Bug 901: a closed connection takes input without end

**Fixed.** A tester found it. After a guest closes a client that has replies unread, the gateway read and dropped that client's input for as long as the replies waited. Linux would reset it.

For a server with a `main`, a client that is still writing 5 s after its first dropped input is reset. That costs it the replies that it has not read by then. `FlowTest.AClosedClientThatOnlyWritesIsReset` shows it.
