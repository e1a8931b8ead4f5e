# Bug 1583: an archiver accepted a gap while a witness still had the log

- **Found by:** reading, and then shown by killing both witnesses' hosts in turn while no archiver ran.
- **Cause:** A new archiver asked once, and only hosts whose registration showed a spare. It took silence for "none". So it did with the primary's host, which has the entries that no witness got, and with a former witness's last entries.
  It gave up if those came to more than one batch of 8 MiB. And a successor's first archiver never looked for replaced witnesses.
- **Fixed:** `WitnessSearch` asks every host that keeps witnesses. A host that is absent or silent, a copy that does not open, and any of those failed requests are a doubt, and a gap is accepted only without one, or after 30 s of them.
  Only time spent asking counts, so a frozen archiver does not use its patience up.
- **Not chosen:** Waiting for ever keeps the whole trail if the host returns, but archives nothing meanwhile, and so loses more with the site.
- **Since:** [bug 6104](bug-6104-archive-gives-up-on-a-reboot.md) has removed the 30 s.
- **Tests:** `test_an_archiver_waits_for_the_hosts_of_replaced_witnesses` and `test_a_successors_first_archiver_reads_its_replaced_witnesses`.
