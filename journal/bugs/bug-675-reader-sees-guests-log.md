# Bug 675: an event quoted a guest's log

A tester's script showed it. When a new program refused the old heap, the reason included the end of its log, and the command stored its whole outcome as an event, which the read-only secret shows.

That reason now goes only to the command's own output.

Test: `test_a_program_that_declines_or_touches_the_old_heap_has_it_converted`.
