# 431. A replica's machine that stops receiving first costs 500 ms

Open. Nothing is lost, and 0.4.0 paused as long.

- **Found by:** destroying the standby's virtual machine under twenty matchers. Clients waited 560 ms at the median, where an earlier build took 113. With three matchers it took 540 to 550, and a frozen process 79 to 88.
- **Cause:** by the code, and not by a trace: such a machine loses its inbound path a moment before it stops. Its replicas then [repeat their acknowledgements](../link-sharing.md), as behind a collapsed link. One repeat sets `Follower::waits_for_delivery`, which turns the quick rule off until the entries arrive. A cut in that one direction does the same.
- **Proposed fix:** the replica repeats every 45 ms for as long as it hears nothing, and each repeat buys it 70 ms. Repeats must then not count as being heard, or a one-way cut would last longer. Nor may they move `Replica::answered_`, which would lengthen a takeover. Behind a jam only about ten leave before TCP's window shuts, which may be too few. It needs the black-box check's short links, which it has not had.
- **Test:** `SteppingAsideInARack.OpenBug431AMachineStopsReceivingFirst`.
