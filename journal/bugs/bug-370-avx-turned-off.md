# Bug 370: SIGILL where AVX is listed, but turned off

- **Found by:** a check of unusual machines.
- **Cause:** libipsec-mb chooses its code by what the CPU lists, and not by what the kernel saves.
- **Fix:** links use OpenSSL's cipher on such a machine.
- **Test:** `test_a_cpu_may_list_avx_that_is_turned_off`, on an emulated CPU. The same case for AVX-512 cannot be emulated, and has none.
- **Cost:** none elsewhere.
