# Bug 673: a thawed gateway sent a failed dial's data

A tester's script showed it. A frozen gateway was retired, and the guest paid through another. On thawing, the gateway found the dial in its socket ahead of its refusal, and paid again.

A check of the gateway's own silence would leave the case of one that dies just after it connects. So a dial's peer now gets no byte until the input with its `kOpen` is released, after which no history lacks it.
What a guest sends before `ccr_on_open` thus waits for one more commit. The peer may still see a connection that is reset with no data.

Test: `FlowTest.APeerGetsNoByteOfADialThatTheGuestMaySeeFail`.
