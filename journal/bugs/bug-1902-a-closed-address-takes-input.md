# Bug 1902: an address acknowledged input for two minutes after the guest's close

**Fixed.** A client that only writes, such as a publisher or a shipper of logs, learns of a close by a reset. Linux sends one at once, and a gateway after 5 s ([bug 901](bug-901-closed-connection-swallows-input.md)). An address acknowledged and dropped all that came for 120 s.

Now input draws a reset once the peer has had all its output for 5 s. One that leaves output unread still has the two minutes, since a reset would cost it those replies.

Test: `Scenario.APeerThatGoesOnWritingAfterTheCloseIsReset`.
