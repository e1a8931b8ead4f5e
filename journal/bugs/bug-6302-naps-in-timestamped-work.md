# Bug 6302: work that read the clock ran twenty to forty times as slowly

**Fixed.** It [passed for a spin](../spinning.md#work-that-looked-like-a-spin), so the guest napped in it.

Test: `WatchingTheClock.MayBeWorkAndSoGetsNoNaps`.
