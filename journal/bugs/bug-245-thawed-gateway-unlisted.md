# Bug 245: `drain` overlooked a gateway that lost its name while frozen

- **Found by:** a model that followed a lead on gateways' names.
- **Cause:** after a freeze of 5 s a namesake may register. The first gateway then served unlisted, and `ccr drain` said "can be stopped" while it had clients. `create` and `delete` did not wait for it, and `--take-over` could not find it.
- **Fix:** a gateway that already serves lists itself under `gateways/NAME/ID` until the name is free. `drain` counts all of that name, `--take-over` picks the one on its machine and address, and `doctor` warns. `drain` no longer calls an unlisted gateway "not running", since it may be frozen or cut off from etcd.
- **Tried:** closing the first one's ports was not tried: it would drop clients to mend a name.
- **Test:** `test_a_gateway_that_lost_its_name_is_still_drained_and_patched`. With a pause in place of its wait for both entries, it was seen to get "can be stopped" without the fix. `DirectoryTest.AGatewayThatServesIsListedBesideItsNamesakeUntilTheNameIsFree` covers the keys.
- **Cost:** one more kind of key in etcd. `CcrEtcdUnreachable` no longer fires for such a gateway. For 5 s after its takeover, `drain` counts its clients twice.
