# Bug 13903: a halt stranded released datagrams, with no event

- **Found by:** a model tester.
- **How it showed:** a crash halted a server, and 9,000 of its 10,000 datagrams were neither sent nor reported.
- **Cause:** a queue was given up only when the record named another primary. A halted one still names this copy.
- **Fix:** a halted record gives the queue up, with an event, so no later restart sends it as news.
- **Cost:** those datagrams are counted, but not sent. A stopped primary has at most 60 ms of its lease left, and to keep it going would delay the halt.
- **Test:** `test_a_halt_counts_those_that_it_drops`.
