# Bug 703: a hand-over passed a damaged archive

- **Found by:** a tester's script, `archive-hand-over-passes-damaged-archive`.
- **How it showed:** With one log object gone, the hand-over exited 0. The manual's next step deleted the only good copy.
- **Cause:** It read only a manifest.
- **Fixed:** It reads all that a take-over needs, before the halt and again before the mark. Damage gets a new base first. A hand-over that is run again checks too.
- **Test:** `test_damage_gets_a_new_base_and_is_never_handed_over`.
