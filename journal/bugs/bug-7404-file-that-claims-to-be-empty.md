# Bug 7404: a file of `/proc` was copied as an empty one

**Fixed.** `ccr cp /proc/version NAME:X` and `--file` trusted the file's size, which is 0 there. Such a file is now read to its end. We had suspected pipes too, but those were refused already.

Test: `ReadFile.ReadsOneThatClaimsToBeEmpty`.
