# Bug 674: a Logon amid a session needed no Password

A tester's script showed it. Only a connection's first message went through the check, and one with ResetSeqNumFlag was accepted with a withdrawn Password.

Such a Logon is now checked too, within the same share of time. It waits in the connection's arrears until its turn, and so does what follows it. A wrong one disconnects, and uses no number.
A tester then crashed it with a wrong one just after an upgrade, when the table of suspect addresses had not been made yet.
A trader that was taken off the list could also trade until the next tick. It is now logged out before anything else happens.

Tests: `Passwords.ALogonAmidASessionNeedsTheRightOneToo`, `Passwords.ATraderThatIsNoLongerListedEntersNoFurtherOrder`.
