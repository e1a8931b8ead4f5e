# Bug 13105: a gateway held a close through an outage, behind a few KB of input

- **Found by:** a model tester.
- **Seen:** a client wrote 20 KB in an outage and closed. A request that reached the same gateway 2 s later ran first.
- **Cause:** its ration opened only with answers, so its socket was not read to the end, and the stream had no close for the successor to find.
- **Fix:** once a gateway has had no primary for 300 ms (longer while the standby answers: bug 15101), it reads its sockets ahead, up to 8 MiB of one and 24 MiB of all. It passes everything of a client whose end it finds.
- **Cost:** that client's backlog takes no turns. If it only shut down its sending side, and asked for more than `--client-buffer` allows, it may be reset as too slow.
- **What is left:** a program with a `main` is sent no more than it has given credit for, so it learns of an end only as it reads.
- **Test:** `ClientsTest.AClientThatLeavesInAnOutageEndsBeforeAnyAnswer`, and the script.
