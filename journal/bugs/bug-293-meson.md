# Bug 293: Meson could not link a guest

- **Found by:** a model tester with `dependency('ccr-guest')`. The link ended with "attempted static link of dynamic object".
- **Cause:** Meson, like CMake's `pkg_check_modules`, turns each `-l` into a path, and prefers shared libraries. So `-lstdc++` became `libstdc++.so`, beside `-static`.
- **Fix:** `ccr-guest.pc` names `-lccr-guest-needs` instead. That is a linker script with the two names, so only the linker resolves them.
- **Test:** `test_build_systems_that_find_libraries_themselves`, with Meson and CMake.

Hiding the name as `-Wl,-lstdc++` was not chosen, since CMake moves such flags before the objects, where an archive gives nothing.
