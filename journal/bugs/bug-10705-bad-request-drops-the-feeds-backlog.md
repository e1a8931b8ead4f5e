# Bug 10705: a bad request or a switchover silently dropped the datagrams that waited for the link

- **Found by:** a model tester.
- **How it showed:** 18,800 of 20,001 never arrived, from 470 released epochs.
- **Cause:** the queue ended with its term.
- **Fix:** it belongs to the copy, and goes on in the next term if that is on this host. A switchover lets it drain. Events count whatever is dropped. See [Datagrams are output](../datagrams-are-output.md).
- **Cost:** a switchover can take 40 s longer to begin, and pause 2 s longer.
- **Tests:** `PublisherTest.TheNextTermSendsWhatHadEndedAndThenItsProgramsOpening`, and `WhatAnotherPrimaryHasOvertakenIsDroppedWithANote`.
