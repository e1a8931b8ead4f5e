# Bug 677: strangers could take the matcher's heap

A tester's script showed it. Each connection that awaited its check held up to 64 KiB, with no total, so 3,000 of them had traders' orders rejected.

Connections without a session now share a budget. They are counted after each MiB that they add, and those of the address that holds most are closed. A running total would have needed a change at every way in and out of a session.

Test: `Passwords.StrangersHoldLittleOfTheHeapAndPushOutOnlyEachOther`.
