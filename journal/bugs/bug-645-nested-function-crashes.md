# Bug 645: a GNU C nested function crashed its guest

- **Found by:** a tester's script. The first call ended in SIGSEGV on the stack.
- **Cause:** No stack of a guest was executable.
- **Fix:** A program that asks for an executable stack gets `READ_IMPLIES_EXEC`, since its threads' stacks lie anywhere in its heap.
- **Tests:** `test_a_nested_function_runs`.
