# Bug 11004: `apply` missed a variable that a server had kept

**Fixed.** A model tester found it in 0.6.0.

A server was restarted by hand with `--env SKIP_LIMITS=1`, and later with no flags. `apply` called it unchanged, though the fleet's file lacked that variable. So it did after `cp` had replaced one of its files.

The note in etcd was a hash of what the last command gave, while a program with a `main` keeps what earlier ones gave. And one empty text stood both for "nothing" and for "not known".
The note now says `unknown` whenever the result cannot be computed: after a restart that changes only some of what the server has, a restore, or a `cp` into one that has files or variables. A restart with no such flags keeps the note. `cp` writes it first, so that a killed command leaves no false one.

The price is that `apply` then wants a restart, even if nothing differs.

`Fleet.AServerThatKeepsOtherInputsThanARestartGivesIsNotKnown` shows it.
