# Bug 10607: a rollback of input alone holds an address's clients for 125 s

- **Found by:** a model tester.
- **How it showed:** all disks went back to before half a request was acknowledged. Another client waited 127 s. The sender was neither reset nor reported, and its next request got no answer.
- **Cause:** a peer counted as ahead only by its acknowledgement. One whose input is ahead looks like one that will resend, but it has dropped those bytes.
- **Fixed:** the sender's hang. A TCP resends its oldest byte first, so one that sends the same later segment five times, while the hole stays, takes the hole for acknowledged. It is reset and reported, and nobody waits for it any more. A first version took minutes if that client had backed off in the outage, so the ICMP errors now quote that later segment too. `test_clients_expose_disks_that_have_all_gone_back` shows that.
- **Open:** while that client sends nothing, the others still wait 125 s. Its script stays in `tests/open_bugs`.

Such a client answers a probe exactly as an honest one does that has backed off and ignores ICMP ([bug 5901](bug-5901-a-client-holds-the-guest-after-an-outage.md)). These ways to tell them apart were judged by reading, and none was built:

| Attempt | Why it fails |
|---|---|
| Shut the window, and read the number of its next answer | Linux gives its oldest unacknowledged number only if the hole exceeds the unit of its window scale, often 128 bytes |
| Find that number by which old acknowledgements draw a challenge (RFC 5961) | The threshold lies a whole window behind it, and on a young connection at its first byte, whichever client it is |
| Duplicate or selective acknowledgements | A sender that has timed out does not resend its first segment for them |
| Wait only as long as the outage lasted | Its path may have failed long before the power did, and then a close is overtaken |
| Reset whoever does not resend after the ICMP errors | It resets live clients after every ordinary power cut, to shorten a wait that takes a rollback of all disks |
