# Bug 688: two hosts that no gateway reaches swap roles for ever

**Open.** A tester found it. With three hosts, the gateways reached only the witness's. Nobody was served for 61 s, through 51 failovers.

A primary gives way once a gateway has come to any replica. The standby goes first, though no gateway reaches it either. It refills the old primary within a second, so the witness never gets its turn to invite a restore.

No fix has been tried. A heartbeat cannot say why its primary is stuck, and a witness that outwaits a sound standby acts after the gateways are retired. So the primary might drop a standby that no gateway has come to while one has come to the far witness, and fill no other until the witness has had its turn. `tests/open_bugs` shows it.
