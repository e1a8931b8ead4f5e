# Bug 7502: an address was `protected` while its guest still waited after an outage

- **Found by:** the black box's `power-fails-in-a-takeover-*`, by address. It cuts the power again as soon as the state is `protected`. One request waited 16.6 s, through five such reports.
- **How it shows:** for up to 500 ms after each outage, `ccr status` said `protected`, and no reply came. A successor inherits that wait, so a primary's death then would have cost over a second. Nothing was lost.
- **Cause:** the guest waits until each client has resent its input, and then for the backlog behind that. Only the first wait had a reason, and so only that made the state `holding`.
- **Wrong guess:** that the guest was working through its backlog on crowded cores. But the clocks in its replies show that it had not begun.
- **Fixed:** the state is `holding` for as long as the guest is held.
- **Test:** `Successor.GivesAReasonForAsLongAsItHoldsTheGuest`.
