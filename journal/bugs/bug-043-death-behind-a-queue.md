# Bug 43: a primary that died just after a queue cost 2 s more

- **Found by:** runs on slow links.
- **Cause:** a standby whose path had been strained waited 2 s before it even asked the witness.
- **First fix:** it asks all the same, five times a second. The witness's "no" has already allowed for any queue that the witness saw, so the standby then takes over after 600 ms.
- **Test:** `Queue.OneThatOnlyTheStandbyHasSeenDelaysNoFailoverPastASecond`. `TheWitnessRestoresIfThatStandbyDiesToo` needed the standby to wait a second, and now kills it after 450 ms. `SoDoesOneThatFindsEtcdAgainAfterTheWitness` takes its place in showing that the standby goes first.
- **The rest:** if the queue was the primary's own, both replicas had seen it, and the witness too excused 2 s of silence. It now excuses 700 ms at most, since pulses come through a queue, and the standby asks every 50 ms.
  `Queue.NorDoesThePrimarysOwn` fails without that. All other scenarios passed on 200 seeds, as did 20,000 random runs, and 31 of 32 black-box runs on short links. The other showed [bug 47](bug-047-gateway-unheard-behind-a-jam.md).
- **Cost:** a strained queue that grows by 700 ms at a stroke now causes a needless failover ([45](bug-045-queue-at-one-stroke.md)). A standby that cannot ask its witness still waits 2 s.
