# Bug 638: a preemption overwrote the data below a small stack

- **Found by:** a tester's script. 392 of the 1,024 values below a coroutine's stack changed.
- **Cause:** The layer saved over 3 KiB of registers on the interrupted stack, and worked there. Trapped system calls did the same.
- **Fix:** Each thread has [a stack for the layer](../confinement.md#the-layers-stack).
- **Tests:** The cases `small_stack` and `nested_handlers` of `LikeLinux`.
