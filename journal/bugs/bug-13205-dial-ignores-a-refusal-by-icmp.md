# Bug 13205: a dial from an address ignores a refusal by ICMP (open)

- **Found by:** a model tester. It times out after 12 s, where Linux is refused within one.
- **Cause:** the filter hands the error to the kernel, where the dial has no socket yet.
- **Proposed, and not tried:** capture an error that quotes the dial's SYN, and abort with Linux's errno.
- **Test:** its script in `tests/open_bugs`.
