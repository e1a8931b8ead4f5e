# Bug 1301: a number such as `1e50` in JSON was cast to an integer

- **Found by:** `json_fuzz`, which was then changed to avoid such numbers.
- **Cause:** The library casts without a check, which is undefined.
- **Fix:** `base/json.h` refuses a fraction or an exponent for every integer type. The fuzzer takes all numbers again.
- **Tests:** `Json.AFractionIsNoInteger`.
