# Bug 10406: a handed-over workload took its address back

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** It announced the address, reset the new site's clients, and accepted others that it never answered.
- **Cause:** A hand-over paused only the guest. The primary kept its lease, and with it the address.
- **Fix:** A primary or standby that is handed over or claimed does not take the address up. One that has it serves only its open connections, and neither announces, answers, accepts nor resets. A take-back announces it again.
- **Cost:** Nobody answers a waiting client's ARP, so one with unacknowledged bytes may time out before a late take-back.
- **Test:** `Dormancy`, and the script.
