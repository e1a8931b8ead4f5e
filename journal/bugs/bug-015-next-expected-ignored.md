# Bug 15: a Logon with NextExpectedMsgSeqNum was not sent what it had missed

Found by earlier checks. The field was taken, and not acted on.

It was cured already by the commit "Keep the last copy, check what is read back, and add upgrades, backups and instrumented stores": `SessionRules::accept_logon` resends from that number.

**Tests.** `NextExpected.*` in `tests/matcher/next_expected_test.cpp`. **Cost.** None.
