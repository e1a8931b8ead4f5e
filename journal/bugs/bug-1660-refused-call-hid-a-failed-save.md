# Bug 1660: a refused call hid a failed save or load

**Fixed.** Reading the list of setbacks found it.

A server saved through a second mapping of its file, which ccr refuses. It logged that, and a restart exited with 0 and kept none of 30 confirmed writes. So did a save by `RENAME_EXCHANGE`, and a new program that loaded by `splice`.

Only a lack of room, a descriptor or a child was a setback. Now a refused call on files is one, in a child too, and so is a failed `dlopen` or `iconv_open`. [Dying servers](../dying-servers.md#a-denial-stands-for-life) says why other calls are not.

`SaveRecord.ARefusedCallIsASetbackIfASaveMayNeedIt` shows it.
