# Bug 666: a byte order mark locked out the first trader

A tester's script showed it. The mark's three bytes became part of the first name.

A mark at the start of a line is now skipped. A line with a control character, a no-break or zero-width space or a curly quote is refused by its number, and so is UTF-16.

Tests: `Passwords.AByteOrderMarkIsNoPartOfAName`, `Passwords.MistakesInTheFileAreNamed`.
