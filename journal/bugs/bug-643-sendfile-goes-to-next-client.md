# Bug 643: a waiting `sendfile` went on to the next client

**Fixed.** 0.5.0 has it. A tester's script found it.

## What happened

One thread waited in `sendfile`. Another closed that descriptor and accepted a client, who got the same number, and then 46 MB of the file.

The call looked its target up anew for each page.

## The fix

It holds the target, as every other call that transfers or waits does already. `poll` and `select` look up again, as Linux does, and a child has one thread and its own descriptors.
`Clients.AFileGoesOnToItsOwnThoughTheDescriptorIsReused` shows it.
