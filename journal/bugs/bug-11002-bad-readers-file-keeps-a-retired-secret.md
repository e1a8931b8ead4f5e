# Bug 11002: a bad readers' file kept a retired secret's links open

**Fixed.** A model tester found it in 0.6.0.

With an emptied `secret.read-only`, a host that had only the retired secret stayed the standby, and was sent the guest's memory.

A secret's links end once no file has it, and a file that cannot be read was taken to have any secret. But the readers' file never has a full one, and to empty it is a way to shut a reader out. It now spares nobody. A reader whose link ends for a passing error dials again.
A bad `F`, `F.next` or `F.old` still holds a retirement back, since it may be amid a write, and the log now names it.

`Security.ALinkEndsOnceNoFileHasTheSecretThatOpenedIt` shows it.
