# Bug 142: a trader that was reading a long resend could not cancel

- **Found by:** a model tester of the clients. The orders traded 8 s after their cancels had reached the gateway, and the trader was logged out as silent.
- **Cause:** a client with 256 KiB unread got no turn for costly input, and output that it had not asked for made all its input look costly. The rule was new, and never
  released.
- **Fix:** only output that comes while its own input is under way counts against it, and whatever it reads pays that off.
- **Test:** `ClientTurnsTest.AClientIsHeardHoweverMuchWaitsThatItDidNotAskFor`.
- **Cost:** a guest that answers from its timer is held back only by `--client-buffer`, as in 0.3.2.
