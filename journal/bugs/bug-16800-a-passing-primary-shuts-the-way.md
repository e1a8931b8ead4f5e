# Bug 16800: one starved primary shut the way for all the others

| | |
|---|---|
| Found by | [A rack on separate machines](../the-racks-tail.md) |
| How it showed | Two primaries that lost a third of their CPU stayed for minutes, beside an idle spare, since the standby "takes no further primary". It had none |
| Cause | A starved primary leaves by way of its standby. If it still has a backlog there, that host sends it on as starved too, and marks itself as short of CPU for ten minutes. The mark refused every later one |
| Fix | A host that takes no primaries of its own is judged only by its cores at that moment |
| Test | None. The rack's last two runs had the fix, and several primaries left in each. But none of those marked the standby's host, so the fix itself is only argued |
