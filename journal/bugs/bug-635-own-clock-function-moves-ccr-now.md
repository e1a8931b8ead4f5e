# Bug 635: the runtime read the time through a guest's own `clock_gettime`

- **Found by:** a tester's script. `ccr_now_ns` leapt 57 years, and the timer stalled.
- **Cause:** It called that and six other functions of libc by their public names.
- **Fix:** It uses libc's reserved names, and has its own `memcmp`, `memchr` and `strlen`.
- **Tests:** `test_the_runtime_calls_none_of_a_guests_own_functions` and `test_the_runtime_needs_no_function_by_a_public_name`.
