# Bug 1903: one lost ACK broke a dial to a listener with SYN cookies

**Fixed.** An address's dial ends its handshake with an ACK, and then probes the peer with one old byte. If the ACK is lost, a listener that uses SYN cookies has no state, and tests its cookie against the probe. Linux 7.3 answered with a reset, over IPv4 and IPv6, after the guest had been told that the connection was open.

It could be worse. Where a cookie only adds the sequence number to an index of the MSS, a number that is one too low passes for the next index. The probe's zero would then become the stream's first byte. That was reasoned, and not seen.

A dial's probes now acknowledge 64 bytes too few. A peer that has the connection answers as before, since it judges the sequence number first. To any other the cookie is wrong, and its reset lies outside the window. The filter also swallows the socket's own repeats of that byte. Each probe still follows a true ACK, which completes the handshake or draws a true reset.

Test: `test_a_dial_outlasts_a_lost_ack_to_a_listener_with_syn_cookies`.
