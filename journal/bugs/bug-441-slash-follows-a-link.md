# Bug 441: `rmdir("link/")` removed the link's target

**Fixed** before any release had it.

## What happened

A slash at a path's end makes `lstat` follow a symbolic link, and the layer applied that rule to every call. So `rmdir` and `rename` acted on the folder that the link led to, where Linux gives `ENOTDIR`.

## The fix

Calls that add or remove a name never follow the last link, and only a folder can be made under a name that ends with a slash. The case `odd_files` compares them with Linux.
