# Bug 702: an archive that was emptied under load looked healthy

- **Found by:** a tester's script, `archive-emptied-under-load-looks-healthy`.
- **How it showed:** 70 s after all objects were removed, the lag was 0.3 s and no restore worked.
- **Cause:** A conditional write succeeds in an empty store, and each write put the next listing off. The base was only remembered.
- **Fixed:** The shipper looks every 2 s, busy or not, and stops in an emptied store. An audit checks all that a restore needs. [The design](../archive-health.md) has the options.
- **Test:** `Health.ABusyShipperNoticesThatTheStoreWasEmptied`, `Health.AnAuditFindsAnyObjectThatIsLostOrAlteredLater`.
