# Bug 383: a link's first messages lost their new fields

- **Found by:** the black box's `stopgap-disk-works-again-stalled-and-the-guest-dies`. The simulator passes messages as objects, and its twin of that scenario held.
- **Cause:** a message is encoded as it is sent. Before the handshake a link has no version, so the message was written as for 0.4.0. Each new primary's first heartbeat thus told its standby to keep nothing for laggards.
- **Effect:** a stopgap log that had stalled could not catch up, and with no room for a witness on that disk, replies stayed on one. An acknowledgement that had to dial would have lacked its boot and its `outwait`, which was not seen.
- **Fix:** a copy whose record has notaries always sends those fields, since no daemon of 0.4.0 can be its peer.
- **Test:** `test_a_log_that_stalled_catches_up_in_the_next_term`.
