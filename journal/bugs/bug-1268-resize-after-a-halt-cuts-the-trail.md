# Bug 1268: a resize after a halt cut the trail

- **Found by:** a tester's script.
- **How it showed:** About one such resize in four left a gap. After a further upgrade, the trail also lacked 118 to 436 replies that were still on disk.
- **Cause:** The new witnesses start at the halted primary's last entry, which no old one need have got. And after any gap, the archiver went on from the newest witnesses.
- **Fixed:** The host keeps a halted copy's last entries for the archive, as for any other fill. After a gap, the archiver goes on from the witness whose log begins next.
- **Test:** Only the script, since it takes a race.
