# Bug 672: a restored guest took input before it heard of dead connections

A tester's script showed it. After a power cut of the site, orders traded for over four seconds though their connection had ended. The restored primary waited 5 s for the old gateways, and then served the new ones.
It retired the old ones later still, since it took that same wait for time in which it was cut off.

Now the guest stays paused until each inherited gateway has greeted or is retired, and the closes are fed first. The wait no longer counts as isolation while any gateway is heard, so clients wait about as long as before.
After a forced recovery from memory nothing says which primary is the generation's first. There the guest waits until one inherited gateway greets, which none can if the generation is new.

## The rest of the kind

Testers then found two more ways. The primary changed before the old gateways were retired, and its successor knew of no restore. Or a standby took over after a long wait for etcd, in which the gateways had died.
Reading showed two more. A live gateway holds a client's close, and another gateway's input is fed first. And the timer ran ahead of the first close.

- **What counts.** An outage is a restore, or a takeover after 2 s in which the copy heard no sound primary or was stalled.
- **Who knows.** The primary adds a stream with the id `~0` to the checkpoint, and retires it once the guest has consumed the closes. So it reaches every successor, also through a crash or an upgrade, with no new field.
- **In what order.** Retired gateways' connections close first. Each live gateway's input follows, up to its last end of a connection that the guest knows. A new bit of the guest's pacing holds the timer until then.

| Option | Why it lost |
|---|---|
| Every primary waits for all gateways | A failover in which one dies too would take 5 s. |
| Every primary waits for one | The same if that was the only one in use, and a survivor would hide the dead. |
| A primary that was long cut off waits too, as it goes on | Built, and taken out. It failed `TwoGateways.ThatTimeOutlastsACrashOfTheGuest`, which has such a primary serve while one gateway is late. So it still notices a gateway's death only 5 s after its replicas are back. |
| A flag in the heartbeat or the record | 0.5.0 rejects the first, and drops the second. |
| Feed a connection's last data and its close out of turn | A checkpoint has one offset for each gateway, so a failover would feed that data twice. |

**Cost.** If a gateway died in an outage, the others' clients wait 5 s more.
**Limits.** Input that stands ahead of an end in its own gateway may still pass an end in another, if each has such input. A gateway gets 2 s to send what it has. A guest that was linked with 0.5.0 runs its timer regardless. [No fix exists](../where-no-fix-exists.md#672-an-order-passes-a-close) for the kind.

Tests: `DeadConnections.*`, and `GuestClock.ATimerThatIsHeldLetsAllInputGoFirst`.
