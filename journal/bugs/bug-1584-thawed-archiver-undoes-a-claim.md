# Bug 1584: a thawed archiver undid a claim

- **Found by:** reading, and then shown in a unit test.
- **How it showed:** The store loses its last objects while an archiver is frozen. Another site's claim takes a number that the archiver has passed, so its next write succeeds, and the log's end names the old owner again. Both sites serve.
- **Cause:** Only the last object said who owns the archive, and an archiver listed claims only from its own place on.
- **Fixed:** The newest copy in `claims` overrules a later object that counts fewer claims, and an archiver reads the end again whenever that copy is new. The same listing finds it.
  A claim before the first base does not count: that is one that came where `--keep` had made room, and lost.
- **What is left:** The stray object still breaks the chain, which `create` and `replies` name, until a new base. A store that loses the claim itself halts nobody, so the manual asks for one that does not go back.
- **Tests:** `StoreThatWentBack.*`.
