# Bug 16101: a gateway reset the readers of a large broadcast

| | |
|---|---|
| Found by | A reader of the fix of bug 11202, and then its script |
| How it showed | 1 MB went to 2,500 clients of one gateway, which all read at once. 1,389 were reset |
| Cause | That fix bounds what a turn writes. What it put off counted towards the 1 GiB that all slow clients may leave unread, though their sockets had room |
| Fix | Only clients whose sockets have refused output count, and only they are evicted |
| Test | `tests/fixed_bugs/bug_16101_gateway_resets_a_broadcasts_readers.py`. The gate has none, since it takes over a gigabyte |
