# Bug 800: one error made a host say that it had lost a witness

- **Found by:** reading.
- **How it showed:** a restore takes that word in place of the witness's. It would then trust the other witness alone, though that had restarted and might have gone back.
- **Cause:** one failed open or write was enough, and `witness::is_damage` took every error for damage but a few known shortages, so EINVAL and EACCES too.
- **Fix:** damage is a failed check, a missing file, or an error of the device. The last counts as a loss only at the third time. A restore beside a dead disk waits about 2 s longer.
- **Test:** `Errors.OnlyThoseOfTheFilesOrTheDeviceAreDamage`. No test covers the count of errors.
