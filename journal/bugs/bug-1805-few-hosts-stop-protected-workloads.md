# Bug 1805: three dead hosts can stop a protected workload

**Fixed.** No reply was lost or wrong.

All five notaries were in the workload's rack. In a rack of twenty, 8% of the choices of three dead primaries cost some workload its quorum, and 54% of the choices of five.

No rack now holds over two, and a primary moves its notaries when it finds a better list. [Racks](../racks.md#notaries) has the design. `tests/system/test_racks.py` and the simulator's `LostRack` cover it.
