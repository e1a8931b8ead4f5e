# Bug 692: a trader that reset its numbers never heard of its cancels

A tester's script showed it. The reports of `--cancel-on-disconnect` are kept only under the old numbers, so an engine with `ResetOnLogon=Y`, or one that stayed away over `--reset-at`, believed its orders live.

Keeping each report as fills are kept would take a slot for each of millions, perhaps in a full heap. So the session notes only that its cancels lack a receipt. If its numbers start again first, each Logon is followed by a News until one comes.

Test: `Disconnect.ATraderWhoseNumbersStartAgainGetsANewsUntilItHasReadOne`.
