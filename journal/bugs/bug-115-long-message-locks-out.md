# Bug 115: one message over 4,096 bytes locked its session out for good

Found by a model tester of the shipped guests. A message just under the limit did it too, once a resend had added its two fields.

**Cause.** The Logout did not use up the message's number, so every Logon asked for it again.

**Fix.** Its header is read, it gets a Reject, and its bytes are skipped. A resent message may be 128 bytes longer.

**Tests.** `Terms.ALongerMessageIsRejectedAndSkippedHoweverItIsSplit` and `Terms.TheLongestMessageMayBeResent`. **Cost.** 128 bytes for each connection.
