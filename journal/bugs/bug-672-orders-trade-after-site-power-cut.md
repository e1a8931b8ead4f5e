# Bug 672: a restored guest took input before it heard of dead connections

A tester's script showed it. After a power cut of the site, orders traded for over four seconds though their connection had ended. The restored primary waited 5 s for the old gateways, and then served the new ones.
It retired the old ones later still, since it took that same wait for time in which it was cut off.

Now the guest stays paused until each inherited gateway has greeted or is retired, and the closes are fed first. The wait no longer counts as isolation while any gateway is heard, so clients wait about as long as before.
After a forced recovery from memory nothing says which primary is the generation's first. There the guest waits until one inherited gateway greets, which none can if the generation is new.

**Still open,** as a tester found: if the primary changes before the old gateways are retired, its successor does not know of the restore. Having every primary wait until one inherited gateway greets would close most of that, and is untried. `tests/open_bugs` shows it.

Test: `DeadConnections.CloseBeforeANewClientIsAnsweredAfterAPowerCut`.
