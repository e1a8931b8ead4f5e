# Bug 224: an engine that reset at each Logon never got through a long backlog of fills

- **Found by:** a model tester of the clients, with QuickFIX, ResetOnLogon and 500,000 kept fills. After 22 logons it had the first 24,500.
- **Cause:** a reset sent all kept fills at once, and asked for one receipt behind them. The gateway reset the client at its first pause, and the next Logon began again.
- **Fix:** fills that must come again wait without a number, and get one 4,096 at a time. Each batch follows the receipt for the last.
- **Tried:** on paper, TestRequests amid one long resend. That keeps some progress, but the gateway still resets the client again and again.
- **Tests:** `Delivery.ATraderThatResetsAtEachLogonGetsThroughALongBacklog` and `Delivery.ANewFillPassesThoseThatWaitForAReceipt`, seen to fail without the fix. The finder's engine now gets all 500,000 on one connection.
- **Cost:** a round trip for each batch. New reports can pass older fills that wait. The saved state has version 3, which an earlier matcher refuses.
