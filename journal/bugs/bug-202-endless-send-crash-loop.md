# Bug 202: an endless `ccr_send` crashed its guest term after term

- **Found by:** a model tester of the fix for bug 90.
- **Cause:** the primary freed gigabytes of spilled output on the copy's thread, before it recorded the crash. A replica took that silence for a death,
  so no two crashes in a row reached the record, and nobody was blamed.
- **Fix:** another thread frees them.
- **Test:** `OpenEpochTest.WhatAnEndlessSenderLeftIsFreedOnAnotherThread`.
- **Cost:** that room is free a moment later.
