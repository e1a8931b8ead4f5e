#!/usr/bin/env python3
"""G8: refused roots fall back to save and load.

The new program keeps the heap only between two batches, and a timer begins and ends one every 3 ms. It is
upgraded 20 times. In the control it always refuses."""

from lab import main


SOURCE = r"""
#include <ccr/guest.h>
#include <cstdlib>
bool in_batch = true;
void ccr_on_start(int, char**) { ccr_set_timer(3000000); }
void ccr_on_timer() { in_batch = !in_batch || !TOGGLES; ccr_set_timer(3000000); }
void ccr_on_data(ccr_conn, const void*, size_t) {}
void ccr_on_save() { ccr_save(&in_batch, 1); }
void ccr_on_load(int, char**) { ccr_load(&in_batch, 1); }
void ccr_on_save_roots() { ccr_on_save(); }
void ccr_on_load_roots(int, char**) { ccr_load(&in_batch, 1); if (in_batch) exit(1); }
"""


def scenario(lab, trigger):
    program = lab.guest(SOURCE, f"-DTOGGLES={int(trigger)}")
    lab.create("desk", memory="16MiB", program=(program,))
    failed = [
        text
        for _ in range(20)
        if lab.protected("desk")
        for code, text in [lab.ccr("upgrade", "desk", "--", program)]
        if code
    ]
    return failed and f"{len(failed)} of 20 upgrades failed instead of saving and loading: {failed[0]}"


main(scenario)
